package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// Rows go straight to the store. They are committed facts, so a stream that stops
// halfway leaves nothing wrong, and the next one may come from another replica.

const (
	// maxRowFetchCount limits the streams of rows that one event loop receives at a time.
	maxRowFetchCount = 8
	// rowFetchInterval separates the streams of one replica.
	rowFetchInterval = 50 * time.Millisecond
	// stateHeadStart keeps rows out of the write buffer while other states may still need a flush.
	stateHeadStart = 100 * time.Millisecond
	// pacingBurst covers the time between two ticks.
	pacingBurst = 20 * time.Millisecond
)

func (h *Host) pauseRows() { h.snapshots.rowsPausedUntil = h.context.Now + stateHeadStart }

// isRepair reports whether the group has fewer than three usable copies until this replica has its rows.
func (r *Replica) isRepair() bool {
	return r.membership.hasVote(r.id) || slices.ContainsFunc(r.membership.Voters, func(id kv.ReplicaID) bool { return !r.isReachablePeer(id) })
}

// mayRequestRows gives precedence to states, and limits the rate of a move.
func (r *Replica) mayRequestRows() bool {
	scheduler, now := &r.host.snapshots, r.context.Now
	return now >= scheduler.rowsPausedUntil && !r.host.config.Store.IsFlushPacingSuspended() && !r.lacksSpaceForRows() &&
		!r.host.config.Store.IsNearBacklog() &&
		(now+pacingBurst >= scheduler.rateLimitedUntil || r.isRepair())
}

// listRowSources prefers the replica's own zone, and then a follower, which has less load than the leader.
func (r *Replica) listRowSources() []kv.ReplicaID {
	getCost := func(id kv.ReplicaID) int {
		switch {
		case r.context.Directory.AreInOneZone(id.Node(), r.id.Node()):
			return 0
		case id != r.support.leader && !r.context.Liveness.IsSlow(id.Node()):
			return 1
		case id == r.support.leader:
			return 2
		default:
			return 3
		}
	}
	sources := slices.DeleteFunc(r.listAllVoters(), func(id kv.ReplicaID) bool { return !r.isReachablePeer(id) })
	slices.SortStableFunc(sources, func(left, right kv.ReplicaID) int { return cmp.Compare(getCost(left), getCost(right)) })
	return sources
}

// hasRowFetchSlot lets a repair pass the moves, whose rate limit can keep their slots for long.
func (r *Replica) hasRowFetchSlot() bool {
	fetchCount := len(r.host.snapshots.fetches)
	if fetchCount >= maxRowFetchCount && r.isRepair() {
		for _, f := range r.host.snapshots.fetches {
			if f.isThrottled && !f.replica.isRepair() {
				fetchCount--
			}
		}
	}
	return fetchCount < maxRowFetchCount
}

// startRowFetchIfDue asks the sources in turn, until one provides a whole stream.
func (r *Replica) startRowFetchIfDue() {
	s, ownership := &r.receiver, r.state.GetOwnership()
	if !r.hasRowFetchSlot() || s.rowFetch.isActive() || s.isImporting || s.isInstalling ||
		r.context.Now < s.nextRowFetchAt || r.hasLargeBacklog() || !r.mayRequestRows() || !r.hasAppliedKnownHandovers() {
		return
	}
	s.nextRowFetchAt = r.context.Now + rowFetchInterval
	sources := r.listRowSources()
	if len(sources) == 0 {
		return
	}
	rows := &wire.RowRequest{Gaps: r.rowGaps.gaps, Generation: ownership.GetGeneration()}
	if ownership.GainID == r.rowGaps.gainID {
		rows.Since = r.rowGaps.complete // It says nothing about keys that were gained later.
	}
	index := slices.IndexFunc(sources, func(id kv.ReplicaID) bool { return !slices.Contains(s.askedSources, id) })
	if index < 0 {
		index, s.askedSources = 0, nil
	}
	s.rowFetch = r.startFetch(wire.SnapshotRequest{To: sources[index], StreamID: uint64(r.context.Clock.Now())}, rows)
	s.askedSources, s.rowGeneration = append(s.askedSources, sources[index]), rows.Generation
}

// cancelRowFetch also discards a finished stream, and makes a running import write nothing more.
func (r *Replica) cancelRowFetch() {
	s := &r.receiver
	if s.rowFetch.endStream(false); s.isImporting {
		r.host.session.InterruptCollection(r.state.GetOwnership().ListStoredSpans())
	}
	s.rowFetch, s.askedSources, s.stalledFetchCount, s.importedIndex = nil, nil, 0, 0
}

// importRows requests the next chunk once the store has taken this one, so a stream
// slows down to the pace of the flushes and never blocks the loop.
func (r *Replica) importRows(chunk *wire.SnapshotChunk) {
	s, f, scheduler := &r.receiver, r.receiver.rowFetch, &r.host.snapshots
	// A pending ClearSpans must precede the rows, and a later one ends the import.
	r.host.session.Commit()
	rows := r.host.config.Store.NewImport(chunk.Data, r.rowGaps.complete)
	if !r.hasAppliedKnownHandovers() {
		f.endStream(false)
		return
	}
	if f.rows.Since == 0 {
		rows.IncompleteSpans = r.getGainedSpans()
	}
	if !r.isRepair() {
		duration := time.Duration(len(chunk.Data)) * time.Second / time.Duration(r.context.Directory.Settings.CopyBytesPerSecond)
		scheduler.rateLimitedUntil = max(scheduler.rateLimitedUntil, r.context.Now) + duration
	}
	s.isImporting = true
	var err error
	r.context.RunInBackground(func() { err = rows.Run() }, func() {
		s.isImporting = false
		if failure, hasFailed := errors.AsType[*mvcc.StorageError](err); hasFailed {
			panic(failure)
		}
		switch {
		case s.rowFetch != f:
		case errors.Is(err, mvcc.ErrSpansCleared):
			r.importRows(chunk)
		case err != nil:
			r.refuseStream(f, err)
		case chunk.Type == wire.ChunkLastRows:
			s.importedIndex = chunk.AppliedIndex
			f.endStream(true)
		case f.isActive():
			f.requestNextChunk()
		}
	})
}
