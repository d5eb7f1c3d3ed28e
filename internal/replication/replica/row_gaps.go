package replica

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
)

// A snapshot installs the state first, so that the replica acknowledges entries while
// the rows stream. The entries that it has skipped are a row gap. The package
// documentation has the invariants, G1 to G7.

// maxRowGapCount bounds the gaps of one replica. Further ones extend the last.
const maxRowGapCount = 256

// rowGaps describes the rows that a replica may lack. Its slices are never modified.
type rowGaps struct {
	gaps []wire.RowGap
	// Before the first gap, the replica had every version of spans below complete, and
	// gainID was its latest gain.
	spans    kv.SpanSet
	complete hlc.Timestamp
	gainID   kv.HandoverID
	// appliedBounds are as in mvcc.ExportRequest, and have an odd length. They are not stored, so a restart keeps only the last interval.
	appliedBounds []hlc.Timestamp
}

func (g *rowGaps) Code(c *codec.Codec) {
	if codec.Slice(c, &g.gaps, (*wire.RowGap).Code); len(g.gaps) == 0 {
		c.Fail("row gaps have gap_count=0")
	}
	g.spans.Code(c)
	codec.Fixed(c, &g.complete)
	codec.Uint(c, &g.gainID)
}

func (g *rowGaps) getLastIndex() uint64 { return g.gaps[len(g.gaps)-1].Last.Index }

func (g *rowGaps) addGap(firstIndex, lastIndex, lastTerm uint64) {
	kept := g.gaps
	if count := len(kept); count > 0 && (g.getLastIndex()+1 == firstIndex || count == maxRowGapCount) {
		kept, firstIndex = kept[:count-1], kept[count-1].FirstIndex
	}
	g.gaps = append(slices.Clip(kept), wire.RowGap{FirstIndex: firstIndex, Last: wire.EntryID{Term: lastTerm, Index: lastIndex}})
}

// excludeTimestamps accompanies addGap, whose rows have timestamps from complete through threshold.
func (g *rowGaps) excludeTimestamps(complete, threshold hlc.Timestamp) {
	kept := g.appliedBounds
	if count := len(kept); count > 0 && count < maxRowGapCount && kept[count-1]+1 < complete {
		kept = append(slices.Clip(kept), complete-1)
	} else if count > 0 {
		kept = kept[:count-1]
	}
	g.appliedBounds = append(slices.Clip(kept), threshold)
}

func (g *rowGaps) overlaps(other wire.RowGap) bool {
	return slices.ContainsFunc(g.gaps, func(gap wire.RowGap) bool {
		return gap.FirstIndex <= other.Last.Index && other.FirstIndex <= gap.Last.Index
	})
}

// hasRowGaps holds until the rows that fill the gaps are durable.
func (r *Replica) hasRowGaps() bool { return r.rowGaps != nil || r.receiver.isFlushingRows }

// lacksRows reports whether the replica must not serve.
func (r *Replica) lacksRows() bool { return r.hasRowGaps() || r.isLogOnly() }

// makeRowGaps returns the gaps that remain after the installation of next, or nil.
func (r *Replica) makeRowGaps(next *appliedState) *rowGaps {
	gaps, own := r.rowGaps, r.state.GetOwnership()
	if len(next.state.GetOwnership().ListStoredSpans()) == 0 {
		return gaps
	}
	if gaps == nil {
		gaps = &rowGaps{spans: kv.MakeSpanSet(own.ListStoredSpans()), complete: r.state.GetCompleteTimestamp(), gainID: own.GainID}
	}
	gaps.addGap(r.appliedIndex+1, next.appliedIndex, next.appliedTerm)
	gaps.excludeTimestamps(r.state.GetCompleteTimestamp(), next.state.GetThreshold())
	return gaps
}

// setRowGaps follows restoreAppliedState. A log-only replica keeps no rows, so it requests none.
func (r *Replica) setRowGaps(gaps *rowGaps, bases groupstate.Bases) {
	if r.rowGaps = nil; gaps != nil && !r.isLogOnly() {
		r.rowGaps = gaps
		if gaps.appliedBounds == nil {
			gaps.appliedBounds = []hlc.Timestamp{r.state.GetThreshold()}
		}
		r.state.MarkRowsMissing(bases)
		r.host.config.Store.ExpectOlderVersions()
	}
}

// getGainedSpans returns the stored spans to which rowGaps.complete does not apply.
func (r *Replica) getGainedSpans() kv.SpanSet {
	return kv.MakeSpanSet(r.state.GetOwnership().ListStoredSpans()).RemoveSpans(r.rowGaps.spans)
}

// hasAppliedKnownHandovers reports whether the node still keeps the rows of all spans
// that the replica stores. It clears those that the directory assigns elsewhere.
func (r *Replica) hasAppliedKnownHandovers() bool {
	return r.host.config.Registry.getDirectory().Groups[r.group].Generation <= r.state.GetOwnership().GetGeneration()
}

// observeGeneration follows a handover command. A stream of rows is for the spans of one generation.
func (r *Replica) observeGeneration() {
	if r.rowGaps != nil && r.receiver.rowGeneration != r.state.GetOwnership().GetGeneration() {
		r.receiver.rowGeneration = r.state.GetOwnership().GetGeneration()
		r.cancelRowFetch()
		// A running round may collect gained keys as far as their previous group allows.
		r.host.session.InterruptCollection(r.state.GetOwnership().ListStoredSpans())
	}
}

// tickRowGaps reports whether the replica has row gaps, and so needs another tick.
func (r *Replica) tickRowGaps() bool {
	if r.rowGaps == nil || r.isDestroyed {
		return false
	}
	if r.leadership != nil {
		r.transferLogOnlyLeadership()
	}
	r.host.config.Store.ExpectOlderVersions()
	r.removeEndedSources()
	if len(r.listPendingParts()) > 0 {
		r.startRowFetchIfDue()
	} else {
		r.advanceCopyCheck()
	}
	return true
}

func (r *Replica) closeRowGaps() {
	r.deleteCopyProgress()
	r.receiver.checker = copyChecker{}
	r.rowGaps, r.receiver.isFlushingRows = nil, true
	r.state.MarkRowsComplete()
	r.writeCheckpoint()
	r.host.runAfterFlush(func() {
		if r.receiver.isFlushingRows = false; r.rowGaps != nil || r.isDestroyed {
			return
		}
		r.context.Metrics.Count(metrics.SnapshotInstalled)
		// The record exposes a later rollback of the store to before the rows.
		r.appendMarkedRecord(nil, true)
		r.startLeaseholderIfReady()
	})
}

// hasSecondCompleteVoter reports whether a follower among the new voters of a joint
// configuration has all rows of the entries that the previous voters committed.
func (r *Replica) hasSecondCompleteVoter() bool {
	return slices.ContainsFunc(r.leadership.followers, func(f *follower) bool {
		return slices.Contains(r.membership.Voters, f.id) && f.completeIndex >= r.leadership.membershipIndex && !r.isKnownLogOnly(f.id)
	})
}

// canGainSecondCompleteVoter is false if every follower among the new voters is log-only, or placement has
// given it up. Only a membership change can then add a copy, and none starts within a joint configuration.
func (r *Replica) canGainSecondCompleteVoter() bool {
	return slices.ContainsFunc(r.membership.Voters, func(id kv.ReplicaID) bool {
		return id != r.id && !r.isKnownLogOnly(id) && (r.isReachablePeer(id) || !isDelisted(r.context.Directory, r.group, id))
	})
}
