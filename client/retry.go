package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

const (
	// A retry after a conflict keeps its priority and waits in the key's lock
	// queue, so the first few need no backoff.
	immediateConflictRetryCount = 3
	// Above maxConflictKeyCount, every key counts as lost. A conflict names one key, so a
	// transaction would otherwise need an attempt for each key that has writers.
	maxConflictKeyCount = 2
	// The backoffs of maxOverloadRetryCount retries add up to about 1.4 s, in which a backlog drains.
	maxOverloadRetryCount = 12
	// Among the attempts that follow ErrUnavailable, one in fallbackAttemptInterval ignores the
	// preference for nodes. Two preferred nodes that refuse would otherwise get them all.
	fallbackAttemptInterval = 3
	// minRetryTimeout is the remaining time in which no attempt could succeed.
	minRetryTimeout = 5 * time.Millisecond

	// One retry after ErrOverloaded costs overloadRetryCost, and one success
	// repays 1. Sustained overload therefore adds at most 10% to the requests.
	overloadRetryCost = 10
	maxOverloadDebt   = 16_384 * overloadRetryCost
)

var (
	conflictBackoff    = backoff{initial: time.Millisecond, maximum: 20 * time.Millisecond}
	unavailableBackoff = backoff{initial: 2 * time.Millisecond, maximum: 200 * time.Millisecond}
	overloadBackoff    = backoff{initial: 20 * time.Millisecond, maximum: 200 * time.Millisecond}
)

// backoff is an exponential delay with jitter.
type backoff struct{ initial, maximum time.Duration }

func (b backoff) computeDelay(previousRetryCount int) time.Duration {
	ceiling := min(b.initial<<min(previousRetryCount, 16), b.maximum)
	return ceiling/2 + rand.N(ceiling/2)
}

// sleepFor returns early, with the context's error, if ctx ends.
func sleepFor(ctx context.Context, delay time.Duration) error {
	if delay > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	return ctx.Err()
}

// overloadBudget limits the retries after ErrOverloaded across all calls of a DB.
type overloadBudget struct{ debt atomic.Int64 }

func (b *overloadBudget) allowRetry() bool {
	if b.debt.Load() >= maxOverloadDebt {
		return false
	}
	b.debt.Add(overloadRetryCost)
	return true
}

func (b *overloadBudget) recordSuccess() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

// attemptState is what the attempts of one call pass on to each other.
type attemptState struct {
	// deadline is the time after which no attempt starts or runs on a node.
	deadline time.Time
	// persistent lifts the limits on retries after ErrOverloaded.
	persistent bool
	// uploadTimeout extends each attempt of a large batch. It is zero for any other call.
	uploadTimeout time.Duration
	priority      uint64
	// conflictKeys have aborted earlier attempts.
	conflictKeys map[string]struct{}
	// node got the latest attempt. The next attempt prefers another node.
	node *node
	// unavailableNode got the latest attempt that failed with ErrUnavailable.
	unavailableNode *node
	// earlierFailure is the latest that the deadline cannot have caused.
	earlierFailure error
	// stepFailure is the latest attempt's error before the body of RunTransaction wrapped it.
	stepFailure error

	attemptCount, conflictCount, unavailableCount, overloadCount int
}

func (s *attemptState) pickConnection(ctx context.Context, pool *pool) (*connection, error) {
	connection, err := pool.pickConnection(ctx, s.node)
	if err != nil {
		return nil, err
	}
	if (s.unavailableCount+1)%fallbackAttemptInterval == 0 {
		connection = cmp.Or(pool.pickFallback(s.node), connection)
	}
	s.node = connection.node
	switch activeCallCount := connection.activeCallCount.Load(); {
	case s.persistent:
	case connection.callLimit.isReached(activeCallCount):
		return nil, errQueueFull
	case connection.checkBacklog(activeCallCount, time.Until(s.deadline)):
		return nil, errBacklog
	}
	return connection, nil
}

func (s *attemptState) limitDeadline(timeout time.Duration) time.Time {
	return pickEarlier(s.deadline, time.Now().Add(timeout))
}

func (s *attemptState) hasLostKey(key []byte) bool {
	_, hasLost := s.conflictKeys[string(key)]
	return hasLost || len(s.conflictKeys) > maxConflictKeyCount
}

// hasLostSpan tolerates one conflict, because a lock on a span delays all its writers.
func (s *attemptState) hasLostSpan(span Span) bool {
	for key := range s.conflictKeys {
		if s.conflictCount > 1 && span.containsKey([]byte(key)) {
			return true
		}
	}
	return len(s.conflictKeys) > maxConflictKeyCount
}

func (s *attemptState) observeFailure(response *parakvv1.Response) {
	if failure := response.GetError(); failure.GetReason() == parakvv1.ErrorReason_ERROR_REASON_CONFLICT && len(failure.Key) > 0 {
		if s.conflictKeys == nil {
			s.conflictKeys = map[string]struct{}{}
		}
		s.conflictKeys[string(failure.Key)] = struct{}{}
	}
	s.priority = cmp.Or(response.GetError().GetPriority(), s.priority)
}

// waitForRetry shortens delay to half of the remaining time, so that attempts go on
// until s.deadline. It returns an error only once s.deadline has passed or ctx has ended.
func (s *attemptState) waitForRetry(ctx context.Context, delay time.Duration) error {
	remaining := time.Until(s.deadline)
	if remaining > minRetryTimeout {
		return sleepFor(ctx, min(delay, remaining/2))
	}
	if deadline, found := ctx.Deadline(); found && !deadline.After(s.deadline) {
		<-ctx.Done()
		return ctx.Err()
	}
	return cmp.Or(sleepFor(ctx, remaining), context.DeadlineExceeded)
}

// runAttempts calls attempt until it succeeds, fails permanently or runs out of
// time. An *AmbiguousCommitError matches no retryable error, so it is permanent.
func (db *DB) runAttempts(ctx context.Context, state *attemptState, attempt func() error) error {
	defer db.activeCallCount.Add(-1)
	if db.activeCallCount.Add(1) > int64(db.config.MaxConcurrentCalls) && !state.persistent {
		return db.explainRejection(db.errTooManyCalls)
	}
	defer db.outage.finishCall(state)
	for {
		state.attemptCount++
		err := attempt()
		if err == nil {
			db.overloadBudget.recordSuccess()
			if state.unavailableNode != nil && state.unavailableNode != state.node {
				state.unavailableNode.demote()
			}
			return nil
		}
		delay, retryable := db.planRetry(state, err)
		if retryable {
			err = state.explainTimeout(err)
		}
		if !retryable || (ctx.Err() != nil && errors.Is(err, ctx.Err())) {
			return err
		}
		if stopCause := state.waitForRetry(ctx, delay); stopCause != nil {
			return fmt.Errorf("%w (attempt_count=%d: %w)", err, state.attemptCount, stopCause)
		}
	}
}

func (db *DB) planRetry(state *attemptState, err error) (delay time.Duration, retryable bool) {
	switch {
	case errors.Is(err, ErrClosed):
		return 0, false
	case errors.Is(err, ErrConflict):
		state.node = nil
		if state.conflictCount++; state.conflictCount <= immediateConflictRetryCount {
			return 0, true
		}
		return conflictBackoff.computeDelay(state.conflictCount - immediateConflictRetryCount - 1), true
	case errors.Is(err, ErrUnavailable):
		state.unavailableCount++
		state.unavailableNode = state.node
		db.outage.recordFailure(state, err)
		return unavailableBackoff.computeDelay(state.unavailableCount - 1), true
	case errors.Is(err, ErrOverloaded):
		state.overloadCount++
		return overloadBackoff.computeDelay(state.overloadCount - 1),
			state.persistent || (state.overloadCount <= maxOverloadRetryCount && db.overloadBudget.allowRetry())
	}
	return 0, false
}

// firstReadAttemptTimeout makes a read leave a node that responds to pings but is cut
// off from its peers. Later attempts have no limit of their own, because each one
// waits anew for the locks that are present when it arrives.
const firstReadAttemptTimeout = 2 * time.Second

// sendIdempotent sends a request that is safe to repeat on any node. ctx must
// have a deadline.
func (db *DB) sendIdempotent(ctx context.Context, state attemptState, request *parakvv1.Request) (response *parakvv1.Response, err error) {
	state.deadline, _ = ctx.Deadline()
	request.IsBackground = isBackground(ctx)
	err = db.runAttempts(ctx, &state, func() error {
		connection, err := state.pickConnection(ctx, db.pool)
		if err != nil {
			return err
		}
		deadline := state.deadline
		if state.attemptCount == 1 {
			deadline = state.limitDeadline(firstReadAttemptTimeout)
		}
		request.TimeoutMicroseconds = countMicrosecondsUntil(deadline)
		response, err = connection.roundTrip(ctx, request)
		if err != nil {
			return err
		}
		return checkReadResponse(request, response)
	})
	return response, err
}
