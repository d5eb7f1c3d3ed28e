package mvcc

import "math"

// journal/rolling-merges.md derives and measures this policy.
const (
	// runsPerTier is the depth at which a key range of a tier is merged in a steady state.
	runsPerTier = 16
	// minMergeHeight leaves a store with few tables alone.
	minMergeHeight = 4
	// A partition has a backlog from backlogDepth, and flushes wait at twice that.
	backlogDepth = 3 * runsPerTier
	// minMergeBytesPerSecond finishes the merges of a store that is written slowly or no more.
	minMergeBytesPerSecond = 1 << 20
	maxMergeBytesPerSecond = 1 << 30
	// maxTierRatio is the largest lower tier, relative to the upper one, that receives it.
	// Small runs would make the lower tier rewrite many bytes for each new one.
	maxTierRatio = 256
)

// partition is the tables that are merged with each other.
type partition struct {
	keys bounds
	tier tier
	// targetDepth is the depth at which a steady state merges a key range.
	targetDepth float64
	// flushesPerRun is the number of flushes in which the partition gains a sorted run.
	flushesPerRun float64
}

const (
	metadataPartition = iota
	outcomePartition
	upperPartition
	lowerPartition
	partitionCount
)

var defaultPartitions = [partitionCount]partition{
	metadataPartition: {keys: bounds{formatVersionKey, allOutcomes.lower}, tier: lowerTier, targetDepth: runsPerTier / 2, flushesPerRun: 1},
	outcomePartition:  {keys: allOutcomes, tier: lowerTier, targetDepth: runsPerTier / 2, flushesPerRun: 1},
	upperPartition:    {keys: allVersions, tier: upperTier, targetDepth: runsPerTier, flushesPerRun: 1},
	lowerPartition:    {keys: allVersions, tier: lowerTier, targetDepth: runsPerTier, flushesPerRun: runsPerTier},
}

// getMergeTarget returns the tier that receives the merges of a partition.
func (l *tableLayout) getMergeTarget(index int) tier {
	if index == upperPartition && l.partitions[upperPartition].byteCount*maxTierRatio < l.partitions[lowerPartition].byteCount {
		return upperTier
	}
	return lowerTier
}

func (l *tableLayout) movesRows(index int) bool {
	return index == upperPartition && l.getMergeTarget(index) == lowerTier
}

// getMergeDebt returns the bytes of a partition, each weighted by how near its merge is.
// It is zero if the partition needs no merge.
func (s *Store) getMergeDebt(l *tableLayout, index int) float64 {
	switch measured := l.partitions[index]; {
	case l.movesRows(index) && (measured.height >= minMergeHeight || measured.byteCount >= float64(s.options.MemtableBytes)):
		return measured.byteCount
	case measured.height >= minMergeHeight:
		return measured.overlapBytes / s.merger.partitions[index].targetDepth
	}
	return 0
}

// getMergeBytesPerFlush returns the input of a partition's merges. A cursor that passes all
// keys once in targetDepth runs leaves a debt of half of what it merges in a pass. This is
// the inverse of that relation, so the depth converges to targetDepth and the work is even.
func (s *Store) getMergeBytesPerFlush(l *tableLayout, index int) float64 {
	p := s.merger.partitions[index]
	// The work doubles with each quarter of the depth by which a partition is far too high.
	excess := l.partitions[index].getReadCost()/max(p.targetDepth, runsPerTier) - 1.5
	return 2 * s.getMergeDebt(l, index) / p.targetDepth / p.flushesPerRun * math.Exp2(4*min(max(excess, 0), 2))
}

// getMergeRate returns bytes per second, or zero if the partition needs no merge.
func (s *Store) getMergeRate(l *tableLayout, index int) float64 {
	switch bytesPerFlush := s.getMergeBytesPerFlush(l, index); {
	case bytesPerFlush == 0:
		return 0
	case s.options.MergesSynchronously:
		return minMergeBytesPerSecond // The frequency of flushes depends on the clock.
	case l.partitions[index].getReadCost() >= s.merger.backlogDepth:
		return maxMergeBytesPerSecond // The flushes may be waiting.
	default:
		return max(bytesPerFlush*s.pace.getFlushesPerSecond(), minMergeBytesPerSecond)
	}
}

// getMergeBacklog is the part of GetBacklog that merges cause.
func (s *Store) getMergeBacklog() (backlog float64) {
	if !s.hasLostRows {
		for _, measured := range s.getLayout().partitions {
			backlog = max(backlog, scaleToUnitInterval(measured.getReadCost(), s.merger.backlogDepth, 2*s.merger.backlogDepth))
		}
	}
	return backlog
}

// selectMergeBounds returns the next keys from the partition's cursor on that are nearly as
// deep as any. A merge of them ends after one table.
func (s *Store) selectMergeBounds(l *tableLayout, index int) (bounds, error) {
	p, measured, cursor := s.merger.partitions[index], l.partitions[index], s.merger.cursors[index]
	minDepth, cursorIndex := (3*measured.depth+3)/4, measured.start
	if cursor != nil {
		cursorIndex = l.findInterval(keyBoundary{key: cursor})
	}
	selected := cursorIndex
	for ; selected >= measured.end || l.intervals[selected].tiers[p.tier].depth < minDepth; selected++ {
		if selected >= measured.end {
			selected, cursor = measured.start-1, nil
		}
	}
	lower, err := s.extendToGap(l, p, selected, cursor)
	return bounds{lower, l.intervals[l.findGapAfter(p.tier, selected, measured.end)].lower.roundUp()}, err
}

// extendToGap returns where a merge of the interval at index starts. It goes back to the
// nearer of cursor and a gap between tables, unless that is far. Otherwise the merge would
// leave the first few rows of each table, and with them its whole file.
func (s *Store) extendToGap(l *tableLayout, p partition, index int, cursor []byte) ([]byte, error) {
	start := l.intervals[index].lower.roundDown()
	gap := l.intervals[l.findGapBefore(p.tier, index, l.findInterval(keyBoundary{key: p.keys.lower}))].lower.roundDown()
	extension := bounds{gap, start}
	if compareKeys(cursor, start) <= 0 {
		extension.lower = chooseHigherKey(gap, cursor)
	}
	if extension.isEmpty() {
		return start, nil
	}
	byteCount, err := s.estimateTierBytes(p.tier, extension)
	if byteCount > uint64(s.tableBytes)/2+uint64(l.intervals[index].tiers[p.tier].depth)*2*dataBlockBytes {
		return start, err
	}
	return extension.lower, err
}
