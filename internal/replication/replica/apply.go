package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
)

const (
	// followerApplyDelay lets a steady follower apply many entries while the group's
	// state is in the cache. No response waits for them.
	followerApplyDelay = 4 * time.Millisecond
	// applyBytesPerPass takes about 250 µs.
	applyBytesPerPass = 12 << 10
	// applyBytesPerSum bytes of an entry take as long as storing one sum of a counter.
	applyBytesPerSum = 24
	// A pass also applies at least 1/backlogDivisor of the backlog, which therefore stays
	// below backlogDivisor times what one batch of events can commit.
	backlogDivisor = 4
	// replayBytesPerPass is added for the log of a restart, which is not part of that fraction:
	// a quarter of it would stall the loop for hundreds of milliseconds.
	replayBytesPerPass = 48 << 10
)

// backlog is the entries that are committed and durable here, but not applied.
type backlog struct {
	lastIndex uint64
	byteCount int
	// since is when the replica entered Host.backlogged, or zero.
	since time.Duration
}

func (b *backlog) reset(appliedIndex uint64) { b.lastIndex, b.byteCount = appliedIndex, 0 }

// markApplicable extends the backlog through index. It applies a membership change at
// once, because the library takes the backlog for applied, and may start an election.
func (r *Replica) markApplicable(index uint64) {
	for b := &r.backlog; b.lastIndex < index; {
		entry := &r.log.GetEntriesAfter(b.lastIndex)[0]
		b.lastIndex, b.byteCount = entry.Index, b.byteCount+len(entry.Data)
		if entry.Type != raftpb.EntryNormal {
			r.applyBacklog()
		} else if b.since == 0 {
			b.since, r.host.backlogged = max(r.context.Now, 1), append(r.host.backlogged, r)
		}
	}
}

// mayDelayApply holds only for a steady follower, so a heartbeat or an election ends the delay.
func (r *Replica) mayDelayApply() bool {
	return r.isSteady() && r.leadership == nil && r.group != kv.SystemGroupID &&
		r.backlog.byteCount < applyBytesPerPass && r.context.Now < r.backlog.since+followerApplyDelay
}

// ApplyEntries applies a part of the backlog, the leaders' first. The loop calls it after
// it has sent its messages and requested the sync, so that no acknowledgement waits for it.
func (h *Host) ApplyEntries() {
	switch {
	case h.config.ReadThreadTime == nil || !h.isReplaying():
		h.applyPass()
	case !h.isReplayPaused():
		h.runReplayPass(h.applyPass)
	}
}

func (h *Host) applyPass() {
	backlogBytes := 0
	for _, r := range h.backlogged {
		backlogBytes += r.backlog.byteCount
	}
	remainingBytes := h.takePassBytes(backlogBytes)
	for _, isLeader := range [...]bool{true, false} {
		for _, r := range h.backlogged {
			if remainingBytes > 0 && (r.leadership != nil) == isLeader && !r.mayDelayApply() && !r.isDestroyed {
				remainingBytes -= r.applyEntries(remainingBytes, true)
				if r.compactLog(); isLeader {
					r.ScheduleFlush() // Released locks let waiting requests proceed.
				}
			}
		}
	}
	h.backlogged = slices.DeleteFunc(h.backlogged, func(r *Replica) bool {
		if r.appliedIndex == r.backlog.lastIndex {
			r.backlog.since = 0
		}
		return r.backlog.since == 0
	})
}

// takePassBytes returns how much of backlogBytes the next pass applies.
func (h *Host) takePassBytes(backlogBytes int) int {
	replayBytes := min(h.replayBytes, backlogBytes)
	replayedBytes := min(replayBytes, replayBytesPerPass)
	h.replayBytes = replayBytes - replayedBytes
	return max(applyBytesPerPass, (backlogBytes-replayBytes)/backlogDivisor) + replayedBytes
}

// LimitToApplyTime returns deadline, or the earlier time at which ApplyEntries has work.
func (h *Host) LimitToApplyTime(deadline time.Duration) time.Duration {
	if h.isReplayPaused() {
		return min(deadline, h.replayPausedUntil)
	}
	for _, r := range h.backlogged {
		if !r.mayDelayApply() {
			return h.context.Now
		}
		// A busy loop runs before this timer, and so needs no further wakeup.
		deadline = min(deadline, r.backlog.since+2*followerApplyDelay)
	}
	return deadline
}

// applyBacklog applies the whole backlog at once.
func (r *Replica) applyBacklog() { r.applyEntries(r.backlog.byteCount, false) }

// applyEntries stops once it has exceeded maxBytes, and returns the bytes that it applied.
// A piece of a large commit counts as maxBytes.
func (r *Replica) applyEntries(maxBytes int, mayStorePiece bool) (byteCount int) {
	hasStoredPiece, sumBytes := false, 0
	for r.appliedIndex < r.backlog.lastIndex && byteCount+sumBytes <= maxBytes {
		entries := r.log.GetEntriesAfter(r.appliedIndex)
		if hasStoredPiece = mayStorePiece && entries[0].Type == raftpb.EntryNormal && r.state.StorePiece(entries[0].Data); hasStoredPiece {
			break
		}
		if byteCount == 0 {
			prefetch.LoadBytes(entries[0].Data)
		}
		if entries[0].Index < r.backlog.lastIndex {
			prefetch.LoadBytes(entries[1].Data)
		}
		byteCount += len(entries[0].Data)
		r.applyEntry(entries[0])
		if r.state.HasSumBacklog() && mayStorePiece {
			sumBytes += r.state.CountStoredSums() * applyBytesPerSum
		}
	}
	r.backlog.byteCount -= byteCount
	r.publishDirectory()
	if hasStoredPiece {
		return maxBytes
	}
	return byteCount + sumBytes
}

func (r *Replica) compactLog() { r.log.CompactThrough(min(r.matchedIndex, r.appliedIndex)) }

func (r *Replica) applyEntry(entry wire.RaftEntry) {
	r.appliedIndex, r.appliedTerm, r.needsCheckpoint = entry.Index, entry.Term, true
	switch {
	case entry.Type == raftpb.EntryConfChangeV2:
		r.applyMembershipChange(entry.Data)
	case len(entry.Data) == 0:
		r.recordTermBoundary()
		r.startLeaseholderIfReady()
	default:
		if err := r.state.Apply(entry.Data); err != nil {
			r.stopForMalformedEntry(err)
		}
		if r.rowGaps != nil && r.state.TakeOmittedSum() {
			r.rowGaps.addGap(entry.Index, entry.Index, entry.Term)
			r.rowGaps.excludeTimestamps(0, r.state.GetThreshold())
		}
		if r.leaseholder != nil {
			r.leaseholder.ObserveApplied()
		}
		if event := r.state.TakeHandoverEvent(); event != nil {
			r.observeHandover(event)
		}
	}
}

// startLeaseholderIfReady requires a leader that has all rows, and has applied the entry that began its term.
func (r *Replica) startLeaseholderIfReady() {
	if r.leadership != nil && r.leaseholder == nil && r.appliedTerm == r.term && !r.lacksRows() {
		r.context.Clock.Observe(r.state.GetThreshold())
		r.leadership.lastIndex = r.appliedIndex
		r.leaseholder = leaseholder.New(r.host.config.Services, r.group, r, r.state)
		r.announceLease()
		r.activate()
	}
}

// stopForMalformedEntry ends the node with an error, and keeps its data. Skipping a
// committed entry would give wrong responses, and the other replicas may have it too.
func (r *Replica) stopForMalformedEntry(cause error) {
	panic(&mvcc.StorageError{Cause: fmt.Errorf("group=%d cannot apply the committed entry at index=%d: %w", r.group, r.appliedIndex, cause)})
}

func (r *Replica) publishDirectory() {
	if changes := r.state.ListDirectoryChanges(r.context.Directory.Version); len(changes) > 0 {
		r.host.config.OnDirectory(changes)
	}
}
