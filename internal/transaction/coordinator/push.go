package coordinator

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
)

// awaitingGroup is a leaseholder at which a read waits for the transaction's outcome.
type awaitingGroup struct {
	node  kv.NodeID
	group kv.GroupID
}

// HandlePush responds to a leaseholder at which a transaction holds locks.
func (c *Coordinator) HandlePush(envelope *wire.Envelope, push *wire.Push) {
	switch t := c.transactions[push.ID]; {
	case push.IsAwaited:
		if t != nil {
			t.reportProgress(awaitingGroup{node: envelope.From, group: envelope.Group}, push)
		}
	case t == nil || t.machine.IsReleased():
		c.context.Send(envelope.From, wire.Envelope{Group: envelope.Group, Body: &wire.Stale{ID: push.ID}})
	case push.WoundKey != nil && t.woundKey == nil:
		t.woundKey, t.woundedAt = push.WoundKey, c.context.Now
		t.requestTick()
		t.checkWound()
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
	t.context.Send(to.node, wire.Envelope{Group: to.group, Body: &t.progress})
}
