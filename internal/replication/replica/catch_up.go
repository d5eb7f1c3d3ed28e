package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/flowcontrol"
	"github.com/lemonfield-pay/parakv/internal/replication/memorylog"
)

// The library sends a returning follower up to maxInflightBytes at once, which stalls
// both loops and the link. So while the group can commit without that follower, the
// library stays paused and does not see its responses. The leader instead sends one append
// per round trip, with as many bytes as the log grew meanwhile plus a Window. The lag
// therefore shrinks at any load and distance.

const (
	// maxCatchUpWindowBytes bounds the follower's next pass of ApplyEntries to about 1 ms.
	maxCatchUpWindowBytes = 256 << 10
	// maxCaughtUpBacklogBytes is the backlog from which a follower reports wire.LagApply.
	maxCaughtUpBacklogBytes = 256 << 10
)

// logCatchUp is the paced replication to one follower.
type logCatchUp struct {
	window flowcontrol.Window
	// The latest append was sent at sentAt and ends at sentIndex. The log then ended at logEndIndex.
	sentIndex, logEndIndex uint64
	sentAt                 time.Duration
	// unusedBytes of that append's allowance did not hold the next entry, and pass to the next append.
	unusedBytes int
}

func (r *Replica) hasLargeBacklog() bool { return r.backlog.byteCount >= maxCaughtUpBacklogBytes }

// getLag is what a follower reports with each response.
func (r *Replica) getLag() wire.ReplicaLag {
	switch {
	case r.hasRowGaps() || !r.isInitialized():
		return wire.LagRows
	case r.hasLargeBacklog() || !r.host.config.Store.HasFilters():
		return wire.LagApply
	default:
		return wire.LagNone
	}
}

// observeLag follows the update of f.matchIndex.
func (r *Replica) observeLag(f *follower, lag wire.ReplicaLag) {
	if f.lag = lag; lag == wire.LagRows {
		f.isCurrent = false
	} else {
		f.completeIndex = f.matchIndex
	}
	if lag != wire.LagNone {
		r.activate() // Only a probe shows the end of the lag in an idle group.
	}
}

// isCaughtUp reports whether the follower has and has applied nearly all that is committed,
// so that it serves at once after a lease transfer.
func (r *Replica) isCaughtUp(f *follower) bool {
	return r.isReadyToLead(f) && f.lag == wire.LagNone && f.catchUp == nil
}

// tryCatchUpStep reports whether it has handled the message in place of the library.
func (r *Replica) tryCatchUpStep(message *wire.Raft) bool {
	isAppendResponse := message.GetType() == raftpb.MsgAppResp
	if r.leadership == nil || message.Term != r.term || (!isAppendResponse && message.GetType() != raftpb.MsgHeartbeatResp) {
		return false
	}
	f := r.findFollower(message.From)
	if f == nil || (f.catchUp == nil && (f.isCurrent || !isAppendResponse || message.Reject)) || message.Index > r.log.GetLastIndex() {
		return false
	}
	matchIndex := f.matchIndex
	if isAppendResponse && !message.Reject {
		matchIndex = max(matchIndex, message.Index)
	}
	c := f.catchUp
	switch {
	case !r.shouldPace(f, matchIndex) || (message.Reject && message.Index == matchIndex):
		if f.catchUp = nil; c != nil {
			r.step(makeAppendResponse(f.id, r.id, logEnd{term: r.term, index: matchIndex}))
		}
		return false
	case c == nil && !r.isPausedInLibrary(f):
		return false
	case c == nil:
		r.context.Metrics.Count(metrics.CatchUpPaced)
		f.catchUp = &logCatchUp{logEndIndex: r.log.GetLastIndex()}
		r.sendCatchUpEntries(f, matchIndex)
	case matchIndex >= c.sentIndex:
		c.window.ObserveDelay(r.host.delayMeter.MeasureQueueDelay(f.id.Node(), r.context.Now-c.sentAt, r.context.Now), flowcontrol.TargetQueueDelay, getMaxCatchUpWindow(message.Lag))
		r.sendCatchUpEntries(f, matchIndex)
	case !isAppendResponse:
		r.sendAppend(f, c.sentIndex, nil) // The follower rejects it if the latest append was lost.
	case message.Reject && message.Index == c.sentIndex:
		r.sendCatchUpEntries(f, matchIndex)
	}
	return true
}

// isReadForPacedFollower reports whether the library reads the entries after previousIndex for a returning
// follower. It probes that follower's log with up to maxAppendBytes, for each response to a heartbeat.
// The copies would take new memory, whose page faults stall the leader's loop.
func (r *Replica) isReadForPacedFollower(previousIndex uint64) bool {
	return r.leadership != nil && slices.ContainsFunc(r.leadership.followers, func(f *follower) bool {
		return !f.isCurrent && r.shouldPace(f, previousIndex)
	})
}

// getMaxCatchUpWindow lets a follower's apply set the pace. Entries that it cannot apply
// yet would only take new memory, whose page faults cost more than the apply.
func getMaxCatchUpWindow(lag wire.ReplicaLag) int {
	if lag == wire.LagApply {
		return flowcontrol.MinWindowBytes
	}
	return maxCatchUpWindowBytes
}

// shouldPace reports whether the follower lacks many committed entries that the log has, and no commit waits for it.
func (r *Replica) shouldPace(f *follower, matchIndex uint64) bool {
	if matchIndex < r.log.GetCompactedIndex() || matchIndex >= r.commitIndex || r.membership.isJoint() || r.leadership.transferDeadline != 0 {
		return false
	}
	maxBytes := r.limitCatchUpBytes(maxCatchUpWindowBytes)
	return matchIndex+uint64(countEntriesWithin(r.log.GetEntriesAfter(matchIndex), maxBytes)) < r.commitIndex &&
		slices.ContainsFunc(r.leadership.followers, func(other *follower) bool {
			return other.matchIndex >= r.commitIndex && r.membership.hasVote(other.id) && r.isReachablePeer(other.id) && other != f
		})
}

func (r *Replica) limitCatchUpBytes(byteCount int) int {
	return min(byteCount, r.host.config.SnapshotChunkBytes)
}

func (r *Replica) isPausedInLibrary(f *follower) (isPaused bool) {
	r.replayAndGetRaft().WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isPaused = isPaused || (id == uint64(f.id) && progress.State != tracker.StateReplicate && progress.IsPaused())
	})
	return isPaused
}

// countEntriesWithin returns the length of the longest prefix of at most maxBytes, but at least 1.
func countEntriesWithin(entries []wire.RaftEntry, maxBytes int) int {
	for index := range entries {
		if maxBytes -= len(entries[index].Data) + memorylog.EntryOverheadBytes; maxBytes < 0 {
			return max(index, 1)
		}
	}
	return len(entries)
}

func (r *Replica) sendCatchUpEntries(f *follower, matchIndex uint64) {
	c, entries := f.catchUp, r.log.GetEntriesAfter(matchIndex)
	byteCount := r.limitCatchUpBytes(c.window.GetByteCount()) + c.unusedBytes
	for _, entry := range r.log.GetEntriesAfter(max(c.logEndIndex, matchIndex)) {
		byteCount += len(entry.Data) + memorylog.EntryOverheadBytes
	}
	byteCount = min(byteCount, maxInflightBytes)
	entries = entries[:countEntriesWithin(entries, byteCount)]
	for index := range entries {
		byteCount -= len(entries[index].Data) + memorylog.EntryOverheadBytes
	}
	c.unusedBytes = r.limitCatchUpBytes(min(max(byteCount, 0), maxCatchUpWindowBytes))
	c.sentIndex, c.logEndIndex, c.sentAt = matchIndex+uint64(len(entries)), r.log.GetLastIndex(), r.context.Now
	r.sendAppend(f, matchIndex, entries)
}

func (r *Replica) sendAppend(f *follower, previousIndex uint64, entries []wire.RaftEntry) {
	r.host.outgoing = wire.Raft{
		Type: uint8(raftpb.MsgApp), From: r.id, To: f.id, Term: r.term,
		LogTerm: r.getEntryTerm(previousIndex), Index: previousIndex, Commit: r.commitIndex, Entries: entries,
	}
	r.sendOutgoing()
}
