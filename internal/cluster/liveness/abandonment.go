package liveness

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// An abandoned node may hold commits that its groups have continued without, and proof
// that a surviving disk was rolled back. Either would cost those groups their majority.
//
//  1. An abandonment is final. Every heartbeat and reply lists all that the sender knows.
//  2. A node that knows of one exchanges only that list with the abandoned node.
//  3. A replica stops waiting for the abandoned node only once its own node has the
//     abandonment on disk, so no restart lets the two meet.
//  4. A voter also needs the operator's own call since its node's discontinuity. Without that,
//     a peer's proof of a rollback would quarantine a store that its group relies on.

// abandonment is what this node knows of a peer's abandonment.
type abandonment struct {
	// isFenced is set while the peer is abandoned, or until preparedUntil.
	isFenced             atomic.Bool
	isAbandonmentDurable atomic.Bool
	preparedUntil        time.Duration // control loop only
	// abandonedAt is when this run had first both learned of the abandonment and set its clock. Control loop only.
	abandonedAt hlc.Timestamp
	// isAcceptanceRequested is set once RequestAcceptance has returned true for the peer.
	isAcceptanceRequested atomic.Bool
}

// PrepareAbandonment fences node for limits.AbandonmentPreparationDuration, unless it is in
// contact. Once all running nodes have done so, it cannot return to some of them
// while the others abandon it.
func (t *Tracker) PrepareAbandonment(node kv.NodeID, now time.Duration) error {
	p := t.getOrCreatePeer(node)
	timeout := suspicionTimeout
	if p.replicaCount.Load() == 0 {
		timeout += reportInterval
	}
	if contactAt := max(time.Duration(p.heartbeatAt.Load()), p.repliedAt); contactAt != 0 && now-contactAt < timeout {
		return fmt.Errorf("node_id=%d is running and sends heartbeats to node_id=%d", node, t.config.NodeID)
	}
	p.preparedUntil = now + limits.AbandonmentPreparationDuration
	p.isFenced.Store(true)
	return nil
}

func (t *Tracker) expirePreparations(now time.Duration) {
	for p := range t.iteratePeers() {
		if p.preparedUntil != 0 && now >= p.preparedUntil {
			p.preparedUntil = 0
			p.isFenced.Store(slices.Contains(t.abandonedNodes, p.id))
		}
	}
}

// AddAbandonment fences node permanently, and reports whether the abandonment is new.
// The caller then stores it and calls ConfirmAbandonment.
func (t *Tracker) AddAbandonment(node kv.NodeID) bool {
	if slices.Contains(t.abandonedNodes, node) {
		return false
	}
	t.abandonedNodes = append(slices.Clip(t.abandonedNodes), node)
	t.getOrCreatePeer(node).isFenced.Store(true)
	if t.synchronized.Load() {
		t.updateAbandonmentHorizon()
	}
	return true
}

// GetAbandonmentHorizon is directory.Directory.GetAbandonmentTime.
// Unlike the directory, it includes the abandonments that are not recorded yet, or without a time. It is safe for any goroutine.
func (t *Tracker) GetAbandonmentHorizon() hlc.Timestamp {
	return hlc.Timestamp(t.abandonmentHorizon.Load())
}

// updateAbandonmentHorizon requires a clock that is set.
func (t *Tracker) updateAbandonmentHorizon() {
	horizon := t.directory.GetAbandonmentTime()
	for _, node := range slices.Concat(t.abandonedNodes, t.directory.ListAbandonedNodes()) {
		if !t.directory.HasAbandonmentTime(node) {
			p := t.getOrCreatePeer(node)
			p.abandonedAt = cmp.Or(p.abandonedAt, t.config.Clock.Peek())
			horizon = max(horizon, p.abandonedAt)
		}
	}
	t.abandonmentHorizon.Store(uint64(horizon))
}

// ConfirmAbandonment reports that the abandonment of node is durable.
func (t *Tracker) ConfirmAbandonment(node kv.NodeID) {
	t.getOrCreatePeer(node).isAbandonmentDurable.Store(true)
}

// ListAbandonedNodes returns the arguments of AddAbandonment. The slice is never modified.
func (t *Tracker) ListAbandonedNodes() []kv.NodeID { return t.abandonedNodes }

// IsFenced reports whether all messages from and to node are to be dropped, except
// for the list of abandoned nodes. It is safe for any goroutine.
func (t *Tracker) IsFenced(node kv.NodeID) bool { return t.getOrCreatePeer(node).isFenced.Load() }

// IsAbandoned reports whether restarted replicas need not wait for node, because its
// abandonment is durable or it has quarantined its store. It is safe for any goroutine.
func (t *Tracker) IsAbandoned(node kv.NodeID, now time.Duration) bool {
	p := t.getOrCreatePeer(node)
	return p.isAbandonmentDurable.Load() || now < time.Duration(p.quarantinedUntil.Load())
}

// RequestAcceptance reports whether a voter must wait for the abandoned node until an operator's
// call accepts this run's discontinuity. It is safe for any goroutine after Start.
func (t *Tracker) RequestAcceptance(node kv.NodeID) bool {
	if t.IsDiscontinuityAccepted() || !t.IsFenced(node) {
		return false
	}
	t.getOrCreatePeer(node).isAcceptanceRequested.Store(true)
	return true
}

// DeferRollback takes the arguments of Config.OnRollback, and reports whether an operator who repeats an
// abandonment could still accept this run. The node is then not ready, and trusts no contact.
func (t *Tracker) DeferRollback(witness kv.NodeID, seen wire.Run) bool {
	sharesGroup := func(node kv.NodeID) bool { return t.getOrCreatePeer(node).replicaCount.Load() > 0 }
	// A node that has just started may not have heard of an abandonment yet.
	if seen.DiscontinuityID >= t.run.DiscontinuityID || (t.IsReady() && !slices.ContainsFunc(t.abandonedNodes, sharesGroup)) {
		return false
	}
	if !t.hasDeferredRollback.Swap(true) {
		t.dropContacts()
	}
	// The witness is reachable, so no report is to name it as a missing voter.
	p := t.getOrCreatePeer(witness)
	p.awaitingResponseSince = 0
	p.suspected.Store(false)
	return true
}

// IsAwaitingAcceptance holds from DeferRollback until the operator's call is durable. It is safe for any goroutine.
func (t *Tracker) IsAwaitingAcceptance() bool {
	return t.hasDeferredRollback.Load() && !t.IsDiscontinuityAccepted()
}
