package coordinator

import (
	"cmp"
	"math"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// An add does not wait for the pending adds on its key. If its leaseholder's clock lags the commit timestamp of an
// acknowledged one, it commits below that one. So a commit holds its response until those clocks have passed its
// timestamp. Its record and its resolution do not wait for that.

const (
	// maxCommitWait, or a round of consensus if that is longer, is the longest wait that is preferred to raiseClocks.
	maxCommitWait = 10 * time.Millisecond
	// clockRaiseTimeout exceeds a failover, and the step of cluster time at a restart.
	clockRaiseTimeout = time.Second
)

// addStamp is the lock timestamp of a Prepare with an add.
type addStamp struct {
	timestamp  hlc.Timestamp
	receivedAt time.Duration
}

// getResponseTime returns the monotonic time from which the clocks of all addStamps issue stamps above the commit timestamp.
func (t *transaction) getResponseTime() (dueAt time.Duration) {
	commitTimestamp := t.machine.GetTimestamp()
	for _, stamp := range t.addStamps {
		if stamp.timestamp < commitTimestamp {
			dueAt = max(dueAt, t.context.Liveness.GetClockBound(stamp.timestamp, stamp.receivedAt).GetTimeAbove(commitTimestamp))
		}
	}
	return dueAt
}

// commitWait is a committed transaction that responds at dueAt.
type commitWait struct {
	transaction *transaction
	dueAt       time.Duration
}

func (t *transaction) selectPrepareHandler(prepare *wire.Prepare) router.Handler {
	for index := range prepare.Writes {
		if prepare.Writes[index].IsCommutative() {
			return t.buffers.handleAddResult
		}
	}
	return t.buffers.handlePrepareResult
}

// handleAddResult is handlePrepareResult for a Prepare with an add.
func (t *transaction) handleAddResult(response wire.Message) {
	if result, hasResponse := response.(*wire.PrepareResult); hasResponse && result.Status == wire.PrepareReplicated {
		t.addStamps = append(t.addStamps, addStamp{result.LockTimestamp, t.context.ReadMonotonic()})
	}
	t.handlePrepareResult(response)
}

// respondAfterAddClocks responds to the commit once no later add on its keys can be stamped below it.
func (t *transaction) respondAfterAddClocks() {
	t.isResponseHeld = true
	dueAt := t.getResponseTime()
	switch wait := dueAt - t.context.ReadMonotonic(); {
	// A stamp is unknown if a recovery has committed the transaction.
	case t.machine.CountUnreplicated() > 0 || wait > max(maxCommitWait, t.context.Liveness.GetRoundTime()):
		t.raiseClocks(t.machine.GetTimestamp(), t.listAddGroups, t.commitDeadline-parakvv1.MinCommitTimeout, t.releaseResponse)
	case wait > 0:
		index, _ := slices.BinarySearchFunc(t.commitWaits, dueAt, func(other commitWait, dueAt time.Duration) int { return cmp.Compare(other.dueAt, dueAt) })
		t.commitWaits = slices.Insert(t.commitWaits, index, commitWait{t, dueAt})
	default:
		t.releaseResponse()
	}
}

func (t *transaction) releaseResponse() {
	t.isResponseHeld = false
	t.responses.respondCommitted(t.takeStep(), t.machine.GetTimestamp())
	t.runSteps()
}

// GetNextResponseTime returns when SendDueResponses has work.
func (c *Coordinator) GetNextResponseTime() time.Duration {
	if len(c.commitWaits) == 0 {
		return math.MaxInt64
	}
	return c.commitWaits[0].dueAt
}

// SendDueResponses must run in each batch of events.
func (c *Coordinator) SendDueResponses() {
	count := 0
	for ; count < len(c.commitWaits) && c.commitWaits[count].dueAt <= c.context.Now; count++ {
		c.commitWaits[count].transaction.releaseResponse()
	}
	c.commitWaits = slices.Delete(c.commitWaits, 0, count)
}

func (t *transaction) listAddGroups() (groups []kv.GroupID) {
	for index := range t.keys {
		if write := &t.keys[index].write; write.IsCommutative() {
			groups = append(groups, t.context.Directory.FindGroup(write.Key))
		}
	}
	return groups
}

// raiseClocks calls done once the leaseholders of listGroups have received a clock of at least timestamp, or
// are unavailable, and at the latest at deadline or after clockRaiseTimeout. A handover repeats listGroups.
func (c *Coordinator) raiseClocks(timestamp hlc.Timestamp, listGroups func() []kv.GroupID, deadline time.Duration, done func()) {
	groups := slices.Compact(slices.Sorted(slices.Values(listGroups())))
	pendingCount := len(groups)
	if pendingCount == 0 || c.context.Now >= deadline {
		done()
		return
	}
	deadline = min(deadline, c.context.Now+clockRaiseTimeout)
	c.context.Clock.Observe(timestamp) // Each frame's header carries the clock.
	var calls router.CallSet
	handle := func(response wire.Message) {
		if _, isMoved := response.(*router.Moved); isMoved {
			calls.Cancel(c.router)
			c.raiseClocks(timestamp, listGroups, deadline, done)
		} else if pendingCount--; pendingCount == 0 {
			done()
		}
	}
	for _, group := range groups {
		request := &wire.ReadClock{Generation: c.context.Directory.Groups[group].Generation}
		calls.Start(c.router, &router.Call{Group: group, Request: request, Deadline: deadline, Handle: handle})
	}
}
