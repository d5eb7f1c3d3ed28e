package coordinator

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// awaitingGroup is a leaseholder at which a read waits for the transaction's outcome.
type awaitingGroup struct {
	// node is a relay to the leaseholder on origin, if that is set.
	node, origin kv.NodeID
	group        kv.GroupID
}

func (c *Coordinator) sendToGroup(to awaitingGroup, message wire.Message) {
	c.context.Send(to.node, wire.Envelope{Origin: to.origin, Group: to.group, Body: message})
}

// HandlePush responds to a leaseholder at which a transaction holds locks.
func (c *Coordinator) HandlePush(envelope *wire.Envelope, push *wire.Push) {
	sender := awaitingGroup{node: envelope.From, origin: envelope.Origin, group: envelope.Group}
	t := c.transactions[push.ID]
	if t != nil && !push.IsAwaited && !t.machine.IsReleased() && t.isCommitCutOff() {
		c.sendToGroup(sender, &wire.Stale{ID: push.ID})
	}
	switch {
	case push.BlockedKey != nil:
		if t != nil && push.IsLimitStatusRequested() {
			t.addBlockedGroup(sender)
		}
		if t != nil {
			t.handleBlockingReport(push.BlockedKey, push.GetIdleLimit())
		}
	case push.IsAwaited:
		if t != nil && push.WoundKey != nil {
			t.abortStalledCommit(push.WoundKey)
		} else if t != nil {
			t.reportProgress(sender, push)
		}
	case t == nil || t.machine.IsReleased():
		c.sendToGroup(sender, &wire.Stale{ID: push.ID})
	case push.WoundsOnlyIfStaged && t.getState().CanRaiseTimestamp():
	case push.WoundKey != nil && t.woundKey == nil:
		t.woundKey, t.woundedAt = push.WoundKey, c.context.Now
		t.requestTick()
		t.checkWound()
	}
	if sender.origin != 0 {
		c.sendToGroup(sender, &wire.Progress{ID: push.ID}) // No heartbeat shows the leaseholder that this node is live.
	}
}

// isCommitCutOff reports whether the commit needs a group that this node cannot reach. A recovery may reach it, and is safe beside the coordinator.
func (t *transaction) isCommitCutOff() bool {
	if t.getState() == commitstate.Open {
		return false
	}
	for call := range t.calls.IterateOutstanding() {
		if t.router.IsCutOff(call.Group) {
			return true
		}
	}
	return t.router.IsCutOff(t.recordGroup)
}

// checkCutOffCalls aborts an open transaction that holds locks while it waits for a group that this node
// cannot reach. Its call would otherwise fail only once the router takes that group for unavailable.
func (t *transaction) checkCutOffCalls() {
	// With the suspicion before it, and a check within maxCheckInterval, the locks are released within a second.
	const maxCutOffWait = 400 * time.Millisecond
	if t.getState() != commitstate.Open || len(t.lockedGroups) == 0 {
		return
	}
	for call := range t.calls.IterateOutstanding() {
		if t.router.HasBeenCutOff(call.Group, maxCutOffWait) {
			t.hasUnreachableGroup = true
			t.abort(newUnavailableError(t.router, call.Group))
			return
		}
	}
}

// abortStalledCommit ends a staged transaction that has long waited for a lock. A read cannot pass
// it, and would otherwise wait through it for an open or undecidable transaction on another key.
func (t *transaction) abortStalledCommit(key []byte) {
	// A lock that is not stalled ends within normalWaitRoundCount rounds of consensus.
	const normalWaitRoundCount = 8
	maxWait := max(locktable.StalledLockAge, normalWaitRoundCount*t.context.Liveness.GetRoundTime())
	if t.getState() == commitstate.Staged && t.calls.IsWaiting() && t.context.Now-t.stageStartedAt >= maxWait {
		t.context.Metrics.Count(metrics.TransactionWounded)
		t.abort(newConflictError(key, "the commit waited for a lock while it blocked a read of"))
	}
}

// reportProgress lets a read pass the transaction's locks. An abort needs no report, because
// its locks are free as soon as their resolution is proposed.
func (t *transaction) reportProgress(to awaitingGroup, push *wire.Push) {
	t.isResolutionUrgent = t.isResolutionUrgent || push.NeedsResolution
	if push.ReadTimestamp != 0 && t.getState().CanRaiseTimestamp() {
		t.context.Metrics.Count(metrics.TimestampRaised)
		t.context.Clock.Observe(push.ReadTimestamp)
		t.applyEvent(commitstate.Event{Kind: commitstate.TimestampRaised, Timestamp: t.context.Clock.Now()})
		t.sendProgress(to, wire.Progress{Timestamp: push.ReadTimestamp})
		return
	}
	if !slices.Contains(t.awaitingGroups, to) {
		t.awaitingGroups = append(t.awaitingGroups, to)
	}
	if t.getState() == commitstate.Committed {
		t.reportCommit()
	} else if push.BlocksAdds {
		t.scheduleStampWaiver(t.meta.ID, to)
	}
}

// reportToSuccessors sends new leaseholders the commits of the locks that they inherit, while their elections run.
// Each would otherwise ask for those before it accepts an add on the same key, which takes another round trip.
func (c *Coordinator) reportToSuccessors(successors map[kv.GroupID]kv.NodeID) {
	for _, t := range c.transactionOrder {
		for _, group := range t.lockedGroups {
			if node := successors[group]; node != 0 && !t.machine.IsReleased() {
				t.reportProgress(awaitingGroup{node: node, group: group}, &wire.Push{})
			}
		}
	}
}

func (t *transaction) reportCommit() {
	for _, to := range t.awaitingGroups {
		t.sendProgress(to, wire.Progress{IsCommitted: true, Timestamp: t.machine.GetTimestamp()})
	}
	t.awaitingGroups = nil
}

func (t *transaction) sendProgress(to awaitingGroup, progress wire.Progress) {
	t.progress, t.progress.ID = progress, t.meta.ID
	t.sendToGroup(to, &t.progress)
}
