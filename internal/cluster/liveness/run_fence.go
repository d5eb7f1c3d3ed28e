package liveness

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// After a discontinuity, a node cannot tell what its forgotten runs did. A peer that has durably
// accepted a later run rejects their frames from then on. If its directory lacked a group at that
// time, it has never exchanged a message of that group with them, and never will.

// RunFence records that Node had durably accepted a run since the latest discontinuity while it had DirectoryVersion.
type RunFence struct {
	Node             kv.NodeID
	DirectoryVersion uint64
}

// runFenceRequests belongs to the control loop.
type runFenceRequests struct {
	needsRunFences     bool
	nextFenceRequestAt time.Duration
}

// CollectRunFences makes the Tracker get a RunFence from each node of the directory. It precedes the first Tick.
func (t *Tracker) CollectRunFences() { t.needsRunFences = true }

// HasRunFenceBefore reports whether node has a RunFence below directoryVersion. It is safe for any goroutine after Start.
func (t *Tracker) HasRunFenceBefore(node kv.NodeID, directoryVersion uint64) bool {
	fenceVersion := t.getOrCreatePeer(node).runFenceVersion.Load()
	return fenceVersion != 0 && fenceVersion < directoryVersion
}

// restoreRunFences drops the fences that precede the latest discontinuity.
func (t *Tracker) restoreRunFences(persisted *State) {
	if persisted.FencedDiscontinuityID != t.run.DiscontinuityID {
		return
	}
	for _, fence := range persisted.RunFences {
		t.getOrCreatePeer(fence.Node).runFenceVersion.Store(fence.DirectoryVersion)
	}
}

// requestRunFences sends heartbeats to the nodes without a fence that get none otherwise. A silent one gets one per reportInterval.
func (t *Tracker) requestRunFences(now time.Duration) {
	if !t.needsRunFences {
		return
	}
	isDue := now >= t.nextFenceRequestAt
	if isDue {
		t.nextFenceRequestAt = now + reportInterval
	}
	for index := range t.directory.Nodes {
		node := &t.directory.Nodes[index]
		if node.ID == t.config.NodeID || !node.HasAddress() {
			continue
		}
		if p := t.getOrCreatePeer(node.ID); p.runFenceVersion.Load() == 0 && !p.isMonitored(now) && (isDue || p.hasReplied(now, suspicionTimeout)) {
			t.sendHeartbeat(p, now)
		}
	}
}

// recordRunFence takes a reply of the accepted run of p, whose KnownRun is this run.
func (t *Tracker) recordRunFence(p *peer, reply *wire.HeartbeatReply) {
	if t.needsRunFences && reply.IsKnownRunDurable && p.runFenceVersion.CompareAndSwap(0, reply.DirectoryVersion) {
		t.config.Persist(t.GetState())
	}
}
