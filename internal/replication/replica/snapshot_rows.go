package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/replication/copyprogress"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// A replica copies its rows in streams (row_stream.go), each of which completes an interval of keys
// (copy_progress.go). Rows are committed facts, so a stream that stops halfway leaves nothing wrong, and
// the next one may come from another replica. This file selects the sources and their keys.

const (
	// maxRowFetchCount limits the streams of rows that one event loop receives at a time.
	maxRowFetchCount = 8
	// rowFetchInterval separates the requests of one replica to new sources.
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
		case r.isKnownIncomplete(id):
			return 4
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

// startRowFetchIfDue asks the voters in turn, until one provides streams. A copy that needs several adds a second one.
func (r *Replica) startRowFetchIfDue() {
	s := &r.receiver
	index := slices.Index(s.sources[:], nil)
	other := r.getOtherSource(nil)
	if index < 0 || other != nil && !r.canShareCopy(other) || !r.hasRowFetchSlot() || s.isInstalling ||
		r.context.Now < s.nextRowFetchAt || r.hasLargeBacklog() || !r.mayRequestRows() || !r.hasAppliedKnownHandovers() {
		return
	}
	s.nextRowFetchAt = r.context.Now + rowFetchInterval
	voters := slices.DeleteFunc(r.listRowSources(), func(id kv.ReplicaID) bool { return other != nil && id == other.fetch.request.To })
	if len(voters) == 0 {
		return
	}
	voterIndex := slices.IndexFunc(voters, func(id kv.ReplicaID) bool { return !slices.Contains(s.askedSources, id) })
	if voterIndex < 0 {
		voterIndex, s.askedSources = 0, nil
	}
	source := &rowSource{fetch: r.newFetch(voters[voterIndex]), streamBytes: r.host.config.SnapshotChunkBytes}
	if pending, found := r.selectPendingPart(source); found {
		s.sources[index], s.askedSources = source, append(s.askedSources, voters[voterIndex])
		r.startRowStream(source, pending, false)
	}
}

// canShareCopy reports whether a second source should work beside first. A move stays within its zone.
func (r *Replica) canShareCopy(first *rowSource) bool {
	return r.receiver.progress.HasParts() && !first.isCancelled && !r.context.Directory.AreInOneZone(first.fetch.request.To.Node(), r.id.Node())
}

// getOtherSource returns nil if the replica has no source but own.
func (r *Replica) getOtherSource(own *rowSource) *rowSource {
	for _, source := range r.receiver.sources {
		if source != nil && source != own {
			return source
		}
	}
	return nil
}

// selectPendingPart returns keys that no other source is sending. A single source leaves half of them to a second one,
// and two work on the first and the last part.
func (r *Replica) selectPendingPart(source *rowSource) (pending copyprogress.Part, found bool) {
	other := r.getOtherSource(source)
	var excluded []rowcodec.Bounds
	if other != nil {
		excluded = append(excluded, other.part.Keys)
	}
	parts := r.listPendingParts(excluded...)
	switch {
	case len(parts) == 0:
		return pending, false
	case other != nil && rowcodec.CompareKeys(other.part.Keys.Lower, parts[len(parts)-1].Keys.Lower) < 0:
		return parts[len(parts)-1], true
	case other == nil && len(parts) == 1 && r.canShareCopy(source) && len(r.listRowSources()) > 1:
		parts[0].Keys = halveKeys(parts[0].Keys, r.state.GetOwnership().ListStoredSpans())
	}
	return parts[0], true
}

// halveKeys returns the start of keys that has half of their spans, or all of keys if they have fewer than two.
func halveKeys(keys rowcodec.Bounds, spans []kv.Span) rowcodec.Bounds {
	within := slices.DeleteFunc(rowcodec.MakeVersionBounds(spans), func(span rowcodec.Bounds) bool { return !span.Overlaps(keys) })
	if len(within) > 1 {
		keys.Upper = within[len(within)/2].Lower
	}
	return keys
}

// removeEndedSources keeps a source while its import runs, so that no other one gets its keys.
func (r *Replica) removeEndedSources() {
	for index, source := range r.receiver.sources {
		if source == nil || source.fetch.isActive() || source.isImporting {
			continue
		}
		r.receiver.sources[index] = nil
		if source.importer != nil {
			r.context.RunInBackground(source.importer.Discard, func() {})
		}
	}
}

// cancelRowFetch also makes the running imports write nothing more.
func (r *Replica) cancelRowFetch() {
	s := &r.receiver
	for _, source := range s.sources {
		if source == nil {
			continue
		}
		source.fetch.endStream(false)
		source.isCancelled = true
		if source.isImporting {
			r.host.session.InterruptCollection(r.state.GetOwnership().ListStoredSpans())
		}
	}
	r.removeEndedSources()
	s.askedSources, s.stalledFetchCount = nil, 0
}

// discardImports follows the end of all background tasks.
func (r *Replica) discardImports() {
	for _, source := range r.receiver.sources {
		if source != nil && source.importer != nil {
			source.importer.Discard()
		}
	}
}
