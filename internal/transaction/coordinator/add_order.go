package coordinator

import (
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// An add does not wait for the pending adds on its key. If its leaseholder's clock lags the commit timestamp of an
// acknowledged one, it commits below that one. So a commit holds its response until it has one of these proofs
// that each later add on its keys is stamped above it. Its record and its resolution do not wait.
//
//  1. The clock that stamped the add has passed the commit timestamp, which is within locktable.AddOrderWindow of the
//     stamp. A later leaseholder, whose clock is unknown, stamps no add in that window without knowing the outcome,
//     or that the coordinator has waived this proof.
//  2. The leaseholder has responded to a request that carried the commit timestamp. Its successors start above that.
//  3. The clocks of a majority of the group passed the commit timestamp over a lease ago. A leaseholder has heard from one since.
//
// Only the second needs a message. The others assume that monotonic clocks keep running.

// maxCommitWait, or a round of consensus if that is longer, is the longest wait that is preferred to raiseClocks.
const maxCommitWait = 10 * time.Millisecond

// addStamp is the lock timestamp of a Prepare with an add.
type addStamp struct {
	timestamp  hlc.Timestamp
	receivedAt time.Duration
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

// renewOldAdds makes the commit of a small transaction send its adds again if a stamp may become too old for proof 1.
// They get new stamps in the round of the commit, whereas proof 2 would follow it.
func (t *transaction) renewOldAdds() {
	if len(t.addStamps) == 0 || len(t.keys) > bufferedKeyCount || t.context.Now-t.addStamps[0].receivedAt < locktable.AddOrderWindow/2 {
		return
	}
	t.addStamps = t.addStamps[:0]
	for index := range t.keys {
		entry := &t.keys[index]
		entry.isUnsent = entry.isUnsent || entry.write.IsCommutative()
	}
}

// scheduleStampWaiver lets a new leaseholder pass the adds of a transaction that is still undecided after one more round.
// That commit then takes two round trips longer, instead of stopping all adds on its keys for locktable.AddOrderWindow.
func (c *Coordinator) scheduleStampWaiver(id kv.TransactionID, to awaitingGroup) {
	c.runAt(c.context.Now+c.context.Liveness.GetRoundTime(), func() {
		if t := c.transactions[id]; t != nil && t.getState() != commitstate.Committed {
			t.hasWaivedStamps = true
			t.sendProgress(to, wire.Progress{HasWaivedStamps: true})
		}
	})
}

// getResponseTime returns the monotonic time from which proof 1 holds for all adds, or noDeadline if it never does.
func (t *transaction) getResponseTime() (dueAt time.Duration) {
	if t.hasWaivedStamps {
		return noDeadline
	}
	if t.machine.CountUnreplicated() > 0 {
		return noDeadline // A recovery has committed the transaction, and a stamp is unknown.
	}
	commitTimestamp := t.machine.GetTimestamp()
	for _, stamp := range t.addStamps {
		if commitTimestamp > stamp.timestamp.Add(locktable.AddOrderWindow) {
			return noDeadline
		}
		if stamp.timestamp < commitTimestamp {
			dueAt = max(dueAt, t.context.Liveness.GetClockBound(stamp.timestamp, stamp.receivedAt).GetTimeAbove(commitTimestamp))
		}
	}
	return dueAt
}

// respondAfterAddClocks responds to the commit once no later add on its keys can be stamped below it.
func (t *transaction) respondAfterAddClocks() {
	t.isResponseHeld = true
	dueAt := t.getResponseTime()
	switch wait := dueAt - t.context.ReadMonotonic(); {
	case wait > max(maxCommitWait, t.context.Liveness.GetRoundTime()):
		deadline := min(dueAt, t.context.Now+parakvv1.MaxCommitOverrun)
		t.raiseClocks(t.machine.GetTimestamp(), t.listAddGroups, deadline, func(isRaised bool) {
			if isRaised || t.context.Now >= dueAt {
				t.releaseResponse()
			} else {
				t.failHeldResponse()
			}
		})
	case wait > 0:
		t.runAt(dueAt, t.buffers.releaseResponse)
	default:
		t.releaseResponse()
	}
}

// releaseResponse requires a proof. If the balances are still being read, finishBalanceRead calls it again.
func (t *transaction) releaseResponse() {
	if t.balanceReader != nil {
		t.isAddOrderProven = true
		return
	}
	t.isResponseHeld = false
	t.responses.respondCommitted(t.takeStep(), t.machine.GetTimestamp(), t.balances)
	t.runSteps()
}

// failHeldResponse is for a commit without a proof, which must not be acknowledged.
func (t *transaction) failHeldResponse() {
	t.context.Metrics.Count(metrics.TransactionAmbiguous)
	t.isResponseHeld = false
	t.cancelBalanceRead()
	failure := parakvv1.NewError(reasonAmbiguous, "the outcome of transaction %v is not confirmed: a group in which it adds did not respond in time", t.meta.ID)
	failure.TransactionId = t.encodedID
	t.takeStep().fail(failure)
	t.runSteps()
}

func (t *transaction) listAddGroups() (groups []kv.GroupID) {
	for index := range t.keys {
		if write := &t.keys[index].write; write.IsCommutative() {
			groups = append(groups, t.context.Directory.FindGroup(write.Key))
		}
	}
	return groups
}

// clockRaise is the state of one raiseClocks.
type clockRaise struct {
	*Coordinator
	listGroups func() []kv.GroupID
	// provenAt is the monotonic time from which proof 3 holds for all groups. deadline is at most that.
	provenAt, deadline time.Duration
	done               func(isRaised bool)
}

// raiseClocks calls done once proof 2 or 3 holds for timestamp in all of listGroups, or else at deadline. A handover repeats listGroups.
func (c *Coordinator) raiseClocks(timestamp hlc.Timestamp, listGroups func() []kv.GroupID, deadline time.Duration, done func(isRaised bool)) {
	c.context.Clock.Observe(timestamp) // Each frame's header carries the clock.
	r := &clockRaise{Coordinator: c, listGroups: listGroups, done: done}
	for _, group := range listGroups() {
		r.provenAt = max(r.provenAt, c.context.Liveness.GetLeaseTimeAbove(c.context.Directory.Groups[group].Replicas, timestamp))
	}
	r.deadline = min(deadline, r.provenAt)
	r.sendRequests()
}

func (r *clockRaise) sendRequests() {
	if r.context.Now >= r.deadline {
		r.done(r.context.Now >= r.provenAt)
		return
	}
	groups := slices.Compact(slices.Sorted(slices.Values(r.listGroups())))
	pendingCount := len(groups)
	var calls router.CallSet
	handle := func(response wire.Message) {
		switch response.(type) {
		case *wire.ClockResult:
			pendingCount--
			if pendingCount == 0 {
				r.done(true)
			}
		case *router.Moved:
			calls.Cancel(r.router)
			r.sendRequests()
		default:
			calls.Cancel(r.router)
			r.runAfter(min(outcomeRetryInterval, r.deadline-r.context.Now), r.sendRequests)
		}
	}
	for _, group := range groups {
		request := &wire.ReadClock{Generation: r.context.Directory.Groups[group].Generation}
		calls.Start(r.router, &router.Call{Group: group, Request: request, Deadline: r.deadline, Handle: handle})
	}
}
