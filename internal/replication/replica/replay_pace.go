package replica

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// A restarted node has its own log and the entries that it missed to apply. On a core of its own it
// applies them at once. If other threads compete for that core, as when a zone restarts on shared
// machines, it pauses for a multiple of the time for which they have preempted it.
const (
	// minReplayWait exceeds an interrupt and the reads of the clocks.
	minReplayWait     = 50 * time.Microsecond
	replayPauseFactor = 16
	maxReplayPause    = 30 * time.Millisecond
)

// isReplaying reports whether the backlog has entries of the previous run, or of a time for which the node was absent.
func (h *Host) isReplaying() bool {
	return h.replayBytes > 0 || slices.ContainsFunc(h.backlogged, (*Replica).isCatchingUp)
}

// isReplayPaused never holds while a commit or an election may wait for the replay.
func (h *Host) isReplayPaused() bool {
	return h.context.Now < h.replayPausedUntil && h.isReplaying() && !slices.ContainsFunc(h.backlogged, (*Replica).isReplayUrgent)
}

func (r *Replica) isReplayUrgent() bool {
	return r.leadership != nil || r.receiver.stateFetch.isActive() ||
		slices.ContainsFunc(r.membership.Voters, func(id kv.ReplicaID) bool { return id != r.id && !r.isReachablePeer(id) })
}

// runReplayPass calls applyPass, and starts a pause if its thread had to wait for a core.
func (h *Host) runReplayPass(applyPass func()) {
	startedAt, startThreadTime := h.context.ReadMonotonic(), h.config.ReadThreadTime()
	applyPass()
	busyTime, finishedAt := h.config.ReadThreadTime()-startThreadTime, h.context.ReadMonotonic()
	// A goroutine that changes its thread gets an arbitrary busyTime, which costs at most one pause.
	if wait := finishedAt - startedAt - busyTime; wait >= minReplayWait {
		h.replayPausedUntil = finishedAt + min(replayPauseFactor*min(wait, maxReplayPause), maxReplayPause)
	}
}
