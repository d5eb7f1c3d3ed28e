package liveness

import (
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// acceptedRun is the latest run of a peer that has all that was seen of its earlier runs.
type acceptedRun struct {
	incarnation                         atomic.Uint32
	runID, logPosition, discontinuityID atomic.Uint64
	// durableRunID is the value that runID would have after a restart of this node.
	durableRunID atomic.Uint64
}

// acceptRun stores runID before incarnation, so that IsSuperseded never holds for run.
func (p *peer) acceptRun(run wire.Run) {
	p.logPosition.Store(run.LogPosition)
	p.discontinuityID.Store(run.DiscontinuityID)
	p.runID.Store(run.ID)
	p.incarnation.Store(run.Incarnation)
}

func (p *peer) getRun() wire.Run {
	return wire.Run{Incarnation: p.incarnation.Load(), ID: p.runID.Load(), LogPosition: p.logPosition.Load(), DiscontinuityID: p.discontinuityID.Load()}
}

// admitRun reports whether start is the accepted run of p, or replaces it. Only the node itself
// knows its ancestors, so it names the one that it continues (ancestry.go).
func (t *Tracker) admitRun(p *peer, start, continued wire.Run) bool {
	seen := p.getRun()
	if start.ID == seen.ID {
		return true
	}
	if seen.ID != 0 && (continued.ID != seen.ID || continued.LogPosition < seen.LogPosition) {
		return false
	}
	p.acceptRun(start)
	if p.promisedEpoch.Load() != 0 {
		t.withdrawPromise(p)
	}
	t.config.Persist(t.GetState())
	t.config.OnChange()
	return true
}

func (t *Tracker) markRunsDurable(state *State) {
	for _, known := range state.Peers {
		t.getOrCreatePeer(known.Node).durableRunID.Store(known.Run.ID)
	}
}

// IsSuperseded reports whether the frame with header is from a run of node that can
// no longer be accepted: an earlier one, or a copy's. It is safe for any goroutine.
func (t *Tracker) IsSuperseded(node kv.NodeID, header *wire.FrameHeader) bool {
	p := t.getOrCreatePeer(node)
	return header.Incarnation <= uint64(p.incarnation.Load()) && header.RunID != p.runID.Load()
}

// IsRunDurable reports whether the runs of node before runID stay superseded after a
// restart of this node. It is safe for any goroutine.
func (t *Tracker) IsRunDurable(node kv.NodeID, runID uint64) bool {
	return t.getOrCreatePeer(node).durableRunID.Load() == runID
}

// GetRunID returns the ID of this node's run. It is safe for any goroutine after Start.
func (t *Tracker) GetRunID() uint64 { return t.run.ID }

// GetPeerRunID returns the ID of the accepted run of node, or zero. It is safe for any goroutine.
func (t *Tracker) GetPeerRunID(node kv.NodeID) uint64 { return t.getOrCreatePeer(node).runID.Load() }
