package groupstate

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// A deleted key stays in the store for the history retention, so a scan from the start of a queue, or of
// an expiring log, would pass all of them each time. A State therefore remembers the runs of deleted
// keys that its scans have passed, and later scans start behind them. This is a cache, and no replicated state.

const (
	maxDeletedSpanCount = 512
	// minDeletedKeyCount keys take about as long as one seek.
	minDeletedKeyCount = 32
	// Adjacent spans are joined if both are older than settledAge, or were deleted within one joinInterval. Otherwise
	// each new deletion would keep all concurrent scans at earlier timestamps from skipping the whole run.
	settledAge   = 10 * time.Second
	joinInterval = time.Second
)

// deletedSpan says that the newest stored version of each key in Span is a deletion, at or below newest.
type deletedSpan struct {
	kv.Span
	newest hlc.Timestamp
}

// deletedSpans is valid for one deletedSpansEpoch.
type deletedSpans struct {
	// spans are sorted and disjoint.
	spans []deletedSpan
	epoch deletedSpansEpoch
}

// deletedSpansEpoch changes whenever rows may have reached the group's keys by another way than this State.
// A snapshot replaces the State.
type deletedSpansEpoch struct {
	handoverID  kv.HandoverID
	repairCount uint64
}

// getDeletedSpans precedes each scan of the store.
func (s *State) getDeletedSpans() *deletedSpans {
	if epoch := (deletedSpansEpoch{s.ownership.LastID, s.session.CountRepairs()}); epoch != s.deleted.epoch {
		s.deleted = deletedSpans{epoch: epoch}
	}
	return &s.deleted
}

// SkipDeletedKeys returns span without those of its first keys, in scan order, that are known to be deleted in the
// store at a timestamp and to have no later version there. If that holds for all keys, hasKeys is false.
func (s *State) SkipDeletedKeys(span kv.Span, at hlc.Timestamp, reverse bool) (remaining kv.Span, hasKeys bool) {
	for d := s.getDeletedSpans(); ; {
		index := d.findFirstSpan(span, reverse)
		if index < 0 || d.spans[index].newest > at {
			return span, true
		}
		s.metrics.Count(metrics.DeletedSpanSkipped)
		switch skipped := d.spans[index]; {
		case skipped.Covers(span):
			return kv.Span{}, false
		case reverse:
			span.End = skipped.Start
		default:
			span.Start = skipped.End
		}
	}
}

// scanStore is mvcc.Session.ScanPiece. It skips the known runs of deleted keys, and records a new one.
func (s *State) scanStore(piece *mvcc.Piece, span kv.Span, at hlc.Timestamp, reverse bool, visit func(key []byte, version kv.Version) bool) {
	span, hasKeys := s.SkipDeletedKeys(span, at, reverse)
	if !hasKeys {
		return
	}
	hadNewerVersion, initialKeyCount, hasRows := piece.HasNewerVersion, piece.RemainingKeyCount, false
	piece.HasNewerVersion, piece.NewestDeletion = false, 0
	s.session.ScanPiece(piece, span, at, reverse, func(key []byte, version kv.Version) bool {
		hasRows = true
		return visit(key, version)
	})
	if !hasRows && !piece.HasNewerVersion && (piece.LastKey != nil || initialKeyCount-piece.RemainingKeyCount >= minDeletedKeyCount) {
		if piece.LastKey != nil {
			span, _ = span.SplitAfter(piece.LastKey, reverse)
		}
		s.deleted.addSpan(deletedSpan{span.Clone(), piece.NewestDeletion}, s.threshold.Add(-settledAge), s.GetHorizons().History)
	}
	piece.HasNewerVersion = piece.HasNewerVersion || hadNewerVersion
}

// findSpanFrom returns the index of the first span that ends above key.
func (d *deletedSpans) findSpanFrom(key []byte) int {
	return sort.Search(len(d.spans), func(index int) bool {
		return len(d.spans[index].End) == 0 || bytes.Compare(d.spans[index].End, key) > 0
	})
}

// findFirstSpan returns the index of the span that has the first keys of scanned, in scan order, or -1.
func (d *deletedSpans) findFirstSpan(scanned kv.Span, reverse bool) int {
	index := d.findSpanFrom(scanned.Start)
	if !reverse && index < len(d.spans) && d.spans[index].Contains(scanned.Start) {
		return index
	} else if !reverse {
		return -1
	}
	index = sort.Search(len(d.spans), func(index int) bool {
		return len(scanned.End) > 0 && bytes.Compare(d.spans[index].Start, scanned.End) >= 0
	}) - 1
	if index >= 0 && d.spans[index].Covers(kv.Span{Start: d.spans[index].Start, End: scanned.End}) {
		return index
	}
	return -1
}

// addSpan replaces the spans that added overlaps, except for their parts outside it.
func (d *deletedSpans) addSpan(added deletedSpan, settled, historyHorizon hlc.Timestamp) {
	d.removeSpan(added.Span)
	d.spans = slices.Insert(d.spans, d.findSpanFrom(added.Start), added)
	joined := d.spans[:1]
	for _, next := range d.spans[1:] {
		last := &joined[len(joined)-1]
		isJoinable := max(last.newest, next.newest) <= settled || last.newest.Sub(0)/joinInterval == next.newest.Sub(0)/joinInterval
		if bytes.Equal(last.End, next.Start) && (isJoinable || len(d.spans) > maxDeletedSpanCount) {
			last.End, last.newest = next.End, max(last.newest, next.newest)
		} else {
			joined = append(joined, next)
		}
	}
	d.spans = joined
	if len(d.spans) > maxDeletedSpanCount {
		// The store may have collected the keys of an old span.
		d.spans = slices.DeleteFunc(d.spans, func(span deletedSpan) bool { return span.newest <= historyHorizon })
		d.spans = d.spans[:min(len(d.spans), maxDeletedSpanCount)]
	}
}

// removeSpan may keep the bounds of removed, and may add one span.
func (d *deletedSpans) removeSpan(removed kv.Span) {
	first := d.findSpanFrom(removed.Start)
	end := first
	var remainders []deletedSpan
	for ; end < len(d.spans) && !d.spans[end].Intersect(removed).IsEmpty(); end++ {
		_, outside := kv.MakeSpanSet([]kv.Span{removed}).Partition([]kv.Span{d.spans[end].Span})
		for _, part := range outside {
			remainders = append(remainders, deletedSpan{part, d.spans[end].newest})
		}
	}
	d.spans = slices.Replace(d.spans, first, end, remainders...)
}

// observeWrite follows each version that the State stores.
func (d *deletedSpans) observeWrite(key []byte) {
	if len(d.spans) > 0 {
		d.removeKey(key)
	}
}

func (d *deletedSpans) removeKey(key []byte) {
	if index := d.findSpanFrom(key); index < len(d.spans) && d.spans[index].Contains(key) {
		d.removeSpan(kv.MakePointSpan(bytes.Clone(key)))
		if len(d.spans) > maxDeletedSpanCount {
			d.spans = slices.Delete(d.spans, index, index+1)
		}
	}
}
