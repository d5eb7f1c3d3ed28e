package mvcc

import (
	"bytes"
	"slices"
	"sort"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// CompleteSpans is spans that have all their versions below Complete, and whose
// replica neither reads nor writes below it when it applies or replays its log.
type CompleteSpans struct {
	Spans    []kv.Span
	Complete hlc.Timestamp
}

// spanLimit is the highest timestamp at which the keys of a span may be collected.
type spanLimit struct {
	kv.Span
	limit hlc.Timestamp
}

// collectionPlan says what merges may drop. It is immutable once it is published.
type collectionPlan struct {
	horizons Horizons
	// limits are sorted and disjoint.
	limits []spanLimit
	// lastRevocation is the latest that limits reflect.
	lastRevocation *revocation
}

// Collection is one round of garbage collection. It lets the merges drop the versions
// that no read at or above the history horizon selects, and the expired outcomes.
type Collection struct {
	store *Store
	plan  collectionPlan
}

// StartCollection raises the horizons and does not block. The caller then gets
// the CompleteSpans, flushes the store, and calls PublishSpans.
func (s *Store) StartCollection(history, outcome hlc.Timestamp) *Collection {
	s.raiseHorizons(Horizons{History: history, Outcome: rowcodec.RoundDownToPeriod(outcome, s.options.OutcomePeriod)})
	s.horizons.retention.Store(max(s.horizons.retention.Load(), uint64(history)))
	horizons := s.GetHorizons()
	horizons.History = s.getGarbageHorizon(horizons)
	return &Collection{store: s, plan: collectionPlan{horizons: horizons, lastRevocation: s.revocations.getLastRevocation()}}
}

// PublishSpans says which keys may be collected, until the next round or a call of
// ClearSpans or InterruptCollection for them. Where spans overlap, the lowest timestamp counts.
// Any other key keeps its garbage. It may block, and an error is the store's failure.
func (c *Collection) PublishSpans(owners []CompleteSpans) error {
	c.plan.setLimits(owners)
	if err := c.store.commitHorizons(c.plan.horizons); err != nil {
		return err
	}
	if err := c.store.updatePartitions(c.plan.limits); err != nil {
		return c.store.latch.RecordError(err)
	}
	c.store.collectionPlan.Store(&c.plan)
	c.store.requestMerges()
	return c.store.latch.GetError()
}

// TakeCollectedCount returns the versions that merges have dropped since its last call.
// It counts at most maxVisitedGarbageRows per key and merge.
func (s *Store) TakeCollectedCount() uint64 { return s.counters.collectedCount.Swap(0) }

// getCollectionPlan returns nil before the first round.
func (s *Store) getCollectionPlan() *collectionPlan {
	published := s.collectionPlan.Load()
	if published == nil {
		return nil
	}
	plan := published.applyRevocations()
	s.collectionPlan.CompareAndSwap(published, plan)
	return plan
}

func (p *collectionPlan) setLimits(owners []CompleteSpans) {
	var limits []spanLimit
	for _, owner := range owners {
		for _, span := range owner.Spans {
			limits = append(limits, spanLimit{span, min(max(owner.Complete, 1)-1, p.horizons.History)})
		}
	}
	p.limits = mergeLimits(limits)
}

// mergeLimits sorts limits in place. Spans that overlap become one, with their lowest limit.
func mergeLimits(limits []spanLimit) (merged []spanLimit) {
	slices.SortFunc(limits, func(left, right spanLimit) int { return bytes.Compare(left.Start, right.Start) })
	for _, next := range limits {
		if len(merged) == 0 || !merged[len(merged)-1].Contains(next.Start) {
			merged = append(merged, next)
			continue
		}
		last := &merged[len(merged)-1]
		*last = spanLimit{kv.MergeSpans([]kv.Span{last.Span, next.Span})[0], min(last.limit, next.limit)}
	}
	return merged
}

func (p *collectionPlan) findLimit(key []byte) hlc.Timestamp {
	index := sort.Search(len(p.limits), func(index int) bool { return bytes.Compare(p.limits[index].Start, key) > 0 }) - 1
	if index < 0 || !p.limits[index].Contains(key) {
		return 0
	}
	return p.limits[index].limit
}

// findExpiredBounds returns keys that have tables but no readable row, or empty bounds.
func (s *Store) findExpiredBounds(layout *tableLayout) rowcodec.Bounds {
	if layout.hasTables(lowerTier, rowcodec.AllMarkers) {
		return rowcodec.AllMarkers
	}
	if replaced := (rowcodec.Bounds{Lower: rowcodec.AllKeyLogRows.Lower, Upper: makeKeyLogKey(s.keyLog.durableStart.Load())}); layout.hasTables(lowerTier, replaced) {
		return replaced
	}
	if plan := s.collectionPlan.Load(); plan != nil {
		if expired := (rowcodec.Bounds{Lower: rowcodec.AllOutcomes.Lower, Upper: rowcodec.AppendOutcomePrefix(nil, s.getOutcomePeriod(plan.horizons.Outcome), nil)}); layout.hasTables(lowerTier, expired) {
			return expired
		}
		if expired := plan.getExpiredChanges(); layout.hasTables(lowerTier, expired) {
			return expired
		}
	}
	return rowcodec.Bounds{}
}

func (s *Store) removeExpiredRows(expired rowcodec.Bounds) error {
	lock := s.ingestionLocks.selectLock(lowerTier, expired)
	lock.lock()
	defer lock.unlock()
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	tables, err := s.appendHorizonsTable(nil)
	if err != nil {
		return err
	}
	s.merger.sweep.hasDroppedRows.Store(true)
	return s.ingestTables(tables, expired)
}
