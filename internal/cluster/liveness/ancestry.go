package liveness

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// The runs of a node form a tree, which branches where a copy or a snapshot of its disk starts.
// A peer follows one branch. Incarnations and log positions cannot tell branches apart, because
// an isolated node raises both, so the node looks up the ID of the peer's run among its ancestors.

// ancestry belongs to the control loop.
type ancestry struct {
	// ancestors are in order, each with the log position at which it started. A store of an
	// earlier format lacks the runs before its upgrade.
	ancestors []wire.Run
	// acceptedDiscontinuityID is as in State.
	acceptedDiscontinuityID uint64
	// durableAcceptedID is its synced value, which any goroutine may read.
	durableAcceptedID atomic.Uint64
}

// continuation is what this node has told a peer about the run that the peer knew.
type continuation struct {
	continuedRun      wire.Run // control loop only
	hasProvenRollback atomic.Bool
}

// getContinuedRun assumes the previous run until p has reported another, which saves a round trip.
func (t *Tracker) getContinuedRun(p *peer) wire.Run {
	previous := wire.Run{LogPosition: t.run.LogPosition}
	if count := len(t.ancestors); count > 0 {
		previous.ID = t.ancestors[count-1].ID
	}
	return cmp.Or(p.continuedRun, previous)
}

// isDescendantOf reports whether seen is an ancestor, and no start since has lacked a part of its log.
func (t *Tracker) isDescendantOf(seen wire.Run) bool {
	contradicts := func(run wire.Run) bool {
		return (run.Incarnation == seen.Incarnation && run.ID != seen.ID) || (run.Incarnation > seen.Incarnation && run.LogPosition < seen.LogPosition)
	}
	return seen.Incarnation < t.run.Incarnation && !contradicts(t.run) && !slices.ContainsFunc(t.ancestors, contradicts)
}

// handleUnacceptedRun handles the reply of a peer that has accepted seen instead of this run.
//
// A peer whose run precedes a discontinuity has not taken part in any run since. Every replica has
// needed confirmation since then, so the node may keep a store that an abandonment has made essential.
func (t *Tracker) handleUnacceptedRun(p *peer, seen wire.Run, now time.Duration) {
	if p.continuedRun == seen {
		return
	}
	if !t.isDescendantOf(seen) {
		if seen.DiscontinuityID >= t.acceptedDiscontinuityID {
			t.config.OnRollback(p.id, seen)
			return
		}
		p.hasProvenRollback.Store(true)
		t.dropContacts()
	}
	p.continuedRun = seen
	t.sendHeartbeat(p, now)
}

// AcceptDiscontinuity records that an operator makes the groups of abandoned rely on this run's store. Only the
// operator's own call may cause it: any outdated store shares groups with a node that was abandoned later.
// The caller persists the state.
func (t *Tracker) AcceptDiscontinuity(abandoned kv.NodeID) {
	// An outdated replica may know abandoned only from the configuration that another voter has reported.
	if p := t.getOrCreatePeer(abandoned); p.replicaCount.Load() > 0 || p.isAcceptanceRequested.Load() {
		t.acceptedDiscontinuityID = t.run.DiscontinuityID
	}
}

// IsDiscontinuityAccepted reports whether a durable AcceptDiscontinuity follows the node's latest
// discontinuity, if it has had one. It is safe for any goroutine after Start.
func (t *Tracker) IsDiscontinuityAccepted() bool {
	return t.durableAcceptedID.Load() == t.run.DiscontinuityID
}

// HasProvenRollback reports whether node may hold acknowledgements that this node's disk has lost,
// although it accepts this run. It is safe for any goroutine.
func (t *Tracker) HasProvenRollback(node kv.NodeID) bool {
	return t.getOrCreatePeer(node).hasProvenRollback.Load()
}
