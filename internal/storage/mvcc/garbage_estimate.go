package mvcc

import (
	"bytes"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

const (
	// Tables are dense if denseGarbageFraction of them is garbage, so the bytes that their
	// merge writes are a small multiple of those that it frees. They are merged within
	// denseMergeSeconds, but at a rate within the limits below. Other old versions wait for the merges
	// that new rows cause, or for the sweep. Sparse cleared spans are freed at minMergeBytesPerSecond.
	denseGarbageFraction   = 0.25
	denseMergeSeconds      = 120
	minDenseBytesPerSecond = 8 << 20
	maxDenseBytesPerSecond = 32 << 20
	// A garbage row counts as at least minGarbageRowWeight of a mean one, because a small value may overwrite a large one.
	minGarbageRowWeight = 0.6
	// maxUnusedFraction of the store may be the excised parts of files that are still in use.
	maxUnusedFraction = 0.0625
	// unusedPriority exceeds every fraction of garbage.
	unusedPriority = 2
)

// garbageEstimate is the versions that merges could drop now.
type garbageEstimate struct {
	byteCount float64
	// denseBytes is the size of the dense intervals, with their live rows.
	denseBytes float64
	// hasRemovedRows is set if byteCount includes cleared spans or excised parts of files.
	hasRemovedRows bool
	// densestIndex is an interval of the layout, if byteCount is positive.
	densestIndex int
	// firstTier is firstMiddleTier if the estimate omits the upper tier.
	firstTier tier
	// storedRowCount covers all tables.
	storedRowCount float64
}

func (g garbageEstimate) getMergeRate(isSpaceUrgent bool) float64 {
	if g.denseBytes > 0 {
		return min(max(g.denseBytes/denseMergeSeconds, minDenseBytesPerSecond), maxDenseBytesPerSecond)
	} else if g.hasRemovedRows || isSpaceUrgent && g.byteCount > 0 {
		return minMergeBytesPerSecond
	}
	return 0
}

// estimateGarbage leaves sparse garbage in a busy upper tier to its cursor. plan may be nil.
func (s *Store) estimateGarbage(layout *tableLayout, plan *collectionPlan) (garbageEstimate, error) {
	summaries, err := s.loadSummaries(layout)
	if err != nil {
		return garbageEstimate{}, err
	}
	clearedBytes, err := s.estimateClearedBytes(layout, summaries)
	if err != nil {
		return garbageEstimate{}, err
	}
	estimate := s.estimateGarbageFrom(upperTier, layout, summaries, plan, clearedBytes)
	if estimate.denseBytes == 0 && s.isUpperTierBusy(layout) {
		estimate = s.estimateGarbageFrom(firstMiddleTier, layout, summaries, plan, clearedBytes)
	}
	return estimate, nil
}

func (s *Store) isUpperTierBusy(layout *tableLayout) bool {
	return s.movesRows(layout, upperSection) && s.getMergeDebt(layout, upperSection) > 0
}

// intervalGarbage is the rows of one interval. Their bytes are counted before compression.
type intervalGarbage struct {
	rowCount, rowBytes float64
	// dueRowCount rows are garbage. Of those, sizedRowCount are known to have sizedRowBytes.
	dueRowCount, sizedRowCount, sizedRowBytes float64
	// unusedBytes is the stored size of the excised parts of files.
	unusedBytes float64
}

func (g *intervalGarbage) addDueRows(summary *garbageSummary, rowCount float64) {
	share := rowCount / float64(max(summary.rowCount, summary.overwrites.rowCount, 1))
	g.dueRowCount += rowCount
	g.sizedRowCount += share * float64(summary.overwrites.rowCount)
	g.sizedRowBytes += share * float64(summary.overwrites.rowBytes)
}

// getDueFraction gives a row of unknown size the mean size.
func (g *intervalGarbage) getDueFraction() float64 {
	rowCount := max(g.rowCount, 1)
	fraction := g.sizedRowBytes/max(g.rowBytes, 1) + (g.dueRowCount-g.sizedRowCount)/rowCount
	return max(fraction, minGarbageRowWeight*g.dueRowCount/rowCount)
}

// estimateGarbageFrom assumes that a table has equal parts in all its intervals.
func (s *Store) estimateGarbageFrom(firstTier tier, layout *tableLayout, summaries tableSummaries, plan *collectionPlan, clearedBytes []float64) garbageEstimate {
	estimate := garbageEstimate{firstTier: firstTier}
	var horizon hlc.Timestamp
	if plan != nil {
		horizon = plan.horizons.History
	}
	intervals := make([]intervalGarbage, len(layout.intervals))
	unusedBytes := s.measureUnusedBytes(layout, summaries)
	for _, table := range layout.tables {
		summary, intervalCount := summaries[table.fileName], float64(table.end-table.start)
		share := min(float64(table.byteCount)/float64(summary.fileBytes), 1) / intervalCount
		estimate.storedRowCount += share * intervalCount * float64(summary.rowCount)
		dueRowCount, unusedShare := summary.garbage.estimateDueRowCount(horizon), unusedBytes[table.fileName]/intervalCount
		for index := table.start; index < table.end; index++ {
			intervals[index].rowCount += share * float64(summary.rowCount)
			intervals[index].rowBytes += share * float64(summary.rowBytes)
			if table.tier >= firstTier {
				intervals[index].addDueRows(&summary.garbage, share*dueRowCount)
				intervals[index].unusedBytes += unusedShare
			}
		}
	}
	highestFraction, versions, oversized := 0.0, layout.sections[lowerSection], s.merger.oversized.listKeys()
	for index := versions.start; index < versions.end; index++ {
		interval := intervals[index]
		if byteCount := layout.intervals[index].countBytes(); byteCount > 0 && !layout.isWithinOversizedKey(oversized, index, index+1) {
			fraction := min(interval.getDueFraction()+(interval.unusedBytes+clearedBytes[index])/byteCount, 1)
			if estimate.byteCount += fraction * byteCount; fraction >= denseGarbageFraction {
				estimate.denseBytes += byteCount
			}
			estimate.hasRemovedRows = estimate.hasRemovedRows || interval.unusedBytes+clearedBytes[index] > 0
			if interval.unusedBytes > 0 {
				// Only merges in key order finish the files. Any other would split more of them.
				fraction, estimate.denseBytes = unusedPriority, max(estimate.denseBytes, byteCount)
			}
			if fraction > highestFraction {
				highestFraction, estimate.densestIndex = fraction, index
			}
		}
	}
	return estimate
}

// measureUnusedBytes returns the excised bytes of each file with versions, if their sum exceeds maxUnusedFraction
// beyond what the cursors account for: a tier with merges due has partly passed one table of each sorted run.
func (s *Store) measureUnusedBytes(layout *tableLayout, summaries tableSummaries) map[string]float64 {
	excessBytes, versions := -maxUnusedFraction*float64(layout.byteCount), layout.sections[lowerSection]
	for source := range tierCount {
		if index := getVersionSection(source); s.getMergeDebt(layout, index) > 0 {
			excessBytes -= float64(layout.sections[index].depth * s.tableBytes)
		}
	}
	unusedBytes := map[string]float64{}
	for _, table := range layout.tables {
		if table.isVirtual && table.end > versions.start && table.start < versions.end {
			if _, isKnown := unusedBytes[table.fileName]; !isKnown {
				unusedBytes[table.fileName] = float64(summaries[table.fileName].fileBytes)
				excessBytes += unusedBytes[table.fileName]
			}
			unusedBytes[table.fileName] -= float64(table.byteCount)
			excessBytes -= float64(table.byteCount)
		}
	}
	if excessBytes <= 0 {
		return nil
	}
	maps.DeleteFunc(unusedBytes, func(_ string, byteCount float64) bool { return byteCount <= 0 })
	return unusedBytes
}

// mergeGarbage merges the tiers around the densest interval.
func (s *Store) mergeGarbage(layout *tableLayout, garbage garbageEstimate) (readBytes int, err error) {
	return s.mergeAllTiers(layout, garbage.densestIndex, garbage.firstTier)
}

// mergeAllTiers merges the tiers from firstTier on, around the interval at index.
func (s *Store) mergeAllTiers(layout *tableLayout, index int, firstTier tier) (readBytes int, err error) {
	keys, err := s.selectGarbageBounds(layout, index)
	// Going upwards lets each tier pass the ones below it, which are empty by then.
	var sources []tier
	for source := lowerTier - 1; source >= firstTier; source-- {
		sources = append(sources, source)
	}
	for _, source := range append(sources, lowerTier) {
		// Ending early would leave the rest of a table, which would then be the densest.
		for rest := keys; err == nil && !rest.IsEmpty() && s.getLayout().hasTables(source, rest); {
			step, start := s.newMergeStep(source, lowerTier), rest.Lower
			if rest.Lower, err = step.mergeBounds(rest); bytes.Equal(rest.Lower, start) {
				return readBytes, err
			}
			readBytes += int(step.readBytes)
		}
	}
	s.merger.garbageCursor = keys.Upper
	return readBytes, err
}

// selectGarbageBounds returns about one table's keys from the interval at index on. They
// end between two tables of the lower tier, unless that is far.
func (s *Store) selectGarbageBounds(layout *tableLayout, index int) (keys rowcodec.Bounds, err error) {
	keys.Lower, err = s.extendToGap(layout, sections[lowerSection], index, s.merger.garbageCursor)
	end, maxEnd := index+1, layout.sections[lowerSection].end
	estimateBytesBefore := func(end int) (byteCount uint64) {
		if err == nil {
			byteCount, err = s.estimateVersionBytes(rowcodec.Bounds{Lower: layout.intervals[index].lower.roundDown(), Upper: layout.intervals[end].lower.roundUp()})
		}
		return byteCount
	}
	for stepCount := 1; end < maxEnd && estimateBytesBefore(end) < uint64(s.tableBytes)/2; stepCount += 1 + stepCount/4 {
		end = min(end+stepCount, maxEnd)
	}
	if gap := layout.findGapAfter(lowerTier, end-1, maxEnd); estimateBytesBefore(gap) <= 3*uint64(s.tableBytes) {
		end = gap
	}
	keys.Upper = layout.intervals[end].lower.roundUp()
	return keys.Intersect(s.findPartition(layout.intervals[index].lower.roundDown())), err
}

// inheritGarbage adds to the summary of a merge within keys what its inputs
// overwrite in the tiers below them, which the merge does not read.
func (m *mergeStep) inheritGarbage(summary *garbageSummary, keys rowcodec.Bounds) error {
	if m.inputs.layout.limitTarget(m.source, tierCount, keys) == tierCount {
		return nil
	}
	stored := m.source.makeStoredBounds(keys)
	levels, err := m.db.SSTables(pebble.WithKeyRangeFilter(stored.Lower, stored.Upper), pebble.WithApproximateSpanBytes())
	if err != nil {
		return err
	}
	var inherited garbageSummary
	var inputRowCount float64
	for _, tables := range levels {
		for _, table := range tables {
			input := m.inputSummaries[formatFileName(table)]
			// ApproximateSpanBytes is the size of the whole file, or of the data blocks within keys.
			share := min(float64(table.ApproximateSpanBytes)/float64(max(input.fileBytes, 1)), 1)
			inputRowCount += share * float64(input.rowCount)
			if input.garbage.rowCount > 0 {
				rowCount := 1 + uint64(share*float64(input.garbage.rowCount))
				inherited.addRows(rowCount, input.garbage.oldest, input.garbage.newest)
				inherited.overwrites.addShare(input.garbage.overwrites, float64(rowCount)/float64(input.garbage.rowCount))
			}
		}
	}
	if inherited.rowCount > 0 {
		// Whole blocks can have far more rows than the merge has read, and each tier would multiply that error.
		readShare := min(float64(uint64(m.table.rowCount)+m.droppedCount)/max(inputRowCount, 1), 1)
		rowCount := max(uint64(readShare*float64(inherited.rowCount)), 1)
		rowCount -= min(summary.rowCount+m.droppedCount, rowCount-1)
		summary.addRows(rowCount, inherited.oldest, inherited.newest)
		summary.overwrites.addShare(inherited.overwrites, float64(rowCount)/float64(inherited.rowCount))
	}
	return nil
}
