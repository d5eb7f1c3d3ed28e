package liveness

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
)

// Two signals reveal a failure long before a promise expires: a refused dial, and silence that two zones
// report (silence.go). Either can occur for a live node too, so they only shorten waits. A promise may end
// at any time: withdrawPromise moves the clock past its ceiling, and a fresh read needs a lease query (spec/lease).
//
// All leases have about the same ceiling, so one step of the clock to that ceiling would make them all lapse. The
// clock therefore takes two steps, and every node renews its promises in between (renewal.go).

const (
	// withdrawalDelay separates the two steps. It covers the spread of the first, and a heartbeat's round trip.
	withdrawalDelay = heartbeatInterval / 2
	// maxWallLead bounds the sum of the steps, which a flapping proxy could otherwise repeat without end.
	// While small steps have put cluster time further ahead of wall time, promises last until they expire.
	maxWallLead = 2 * time.Second
)

// DeclareFailed suspects node until it responds to a heartbeat. If node leads a group, it also ends the promise
// to it within withdrawalDelay, unless a heartbeat renews that first. The caller must then call Tick.
func (t *Tracker) DeclareFailed(node kv.NodeID, now time.Duration) {
	t.ReportConnectionLost(node, now)
	p := t.getOrCreatePeer(node)
	if !p.hasFailed.Swap(true) {
		t.config.OnChange()
	}
	// If the peer has missed two heartbeats, the other leases are that far ahead already, and one step suffices.
	withdrawAt := max(now, min(now+withdrawalDelay, time.Duration(p.heartbeatAt.Load())+overdueTimeout))
	if p.promisedEpoch.Load() == 0 || !p.isLeader || p.promiseExpiry <= withdrawAt || t.smallStepLead > maxWallLead {
		return
	}
	t.config.Metrics.Count(metrics.PromiseShortened)
	p.promiseExpiry = withdrawAt
	t.config.Clock.Observe(p.grantedCeiling.Add(-ceilingLead / 2))
}

// HasFailed reports whether node has responded to no heartbeat since DeclareFailed. Any goroutine may call it.
func (t *Tracker) HasFailed(node kv.NodeID) bool {
	return t.getOrCreatePeer(node).hasFailed.Load()
}

// CountLeader adds delta to the number of local replicas that are leaders. Any goroutine may call it.
func (t *Tracker) CountLeader(delta int32) { t.leaderCount.Add(delta) }
