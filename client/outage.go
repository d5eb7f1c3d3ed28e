package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"
)

// outageTracker counts the calls that are retrying after ErrUnavailable. During an outage
// they fill the client's limits, and ErrOverloaded would name the wrong cause.
type outageTracker struct {
	retryingCallCount atomic.Int64
	// latestFailure is only text, because its error chain belongs to another call.
	latestFailure atomic.Pointer[string]
}

// recordFailure takes the ErrUnavailable of an attempt, after state has counted it.
func (o *outageTracker) recordFailure(state *attemptState, failure error) {
	o.latestFailure.Store(new(strings.TrimPrefix(cmp.Or(state.stepFailure, failure).Error(), ErrUnavailable.Error()+": ")))
	if state.unavailableCount == 1 {
		o.retryingCallCount.Add(1)
	}
}

func (o *outageTracker) finishCall(state *attemptState) {
	if state.unavailableCount > 0 {
		o.retryingCallCount.Add(-1)
	}
}

// explainTimeout adds to the timeout of an attempt the cause that an earlier attempt had time to learn.
func (s *attemptState) explainTimeout(failure error) error {
	switch isTimeout := errors.Is(failure, context.DeadlineExceeded); {
	case isTimeout && s.earlierFailure != nil:
		return fmt.Errorf("%w; an earlier attempt failed with: %s", failure, s.earlierFailure.Error())
	case !isTimeout && (s.earlierFailure == nil || time.Until(s.deadline) > unavailableBackoff.maximum):
		s.earlierFailure = failure
	}
	return failure
}

// explainRejection returns rejection, unless most calls in progress wait for the end of an outage.
func (db *DB) explainRejection(rejection error) error {
	retryingCallCount := db.outage.retryingCallCount.Load()
	if 2*retryingCallCount < max(db.activeCallCount.Load(), 1) {
		return rejection
	}
	return fmt.Errorf("%w: not sent, because retrying_call_count=%d calls already wait: %s", ErrUnavailable, retryingCallCount, *db.outage.latestFailure.Load())
}
