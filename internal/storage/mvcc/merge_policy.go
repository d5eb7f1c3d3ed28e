package mvcc

import (
	"math"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/sstwriter"
)

// journal/rolling-merges.md derives and measures this policy.
const (
	// A steady state merges a key range of a tier once it has getRunsPerTier sorted runs.
	minRunsPerTier = 16
	maxRunsPerTier = 32
	// runsPerOtherPartition is that depth for the metadata, the outcomes and the changes.
	runsPerOtherPartition = 8
	// minMergeHeight leaves a store with few tables alone.
	minMergeHeight = 4
	// minMergeBytesPerSecond finishes the merges of a store that is written slowly or no more.
	minMergeBytesPerSecond = 1 << 20
	maxMergeBytesPerSecond = 1 << 30
	// maxTierRatio is the largest lower tier, relative to the upper one, that receives it.
	// Small runs would make the lower tier rewrite many bytes for each new one.
	maxTierRatio = 256
)

// partition is the tables that are merged with each other.
type partition struct {
	keys rowcodec.Bounds
	tier tier
}

const (
	metadataPartition = iota
	outcomePartition
	upperPartition
	lowerPartition
	changePartition
	partitionCount
)

var partitions = [partitionCount]partition{
	metadataPartition: {rowcodec.AllMetadata, lowerTier},
	outcomePartition:  {rowcodec.AllOutcomes, lowerTier},
	upperPartition:    {rowcodec.AllVersions, upperTier},
	lowerPartition:    {rowcodec.AllVersions, lowerTier},
	changePartition:   {rowcodec.AllChanges, lowerTier},
}

// getRunsPerTier grows with the store. With N runs per tier, the lower tier is rewritten once in
// N*N flushes, each of about half a buffer. This N rewrites 2 bytes of it for each flushed byte.
func (s *Store) getRunsPerTier(l *tableLayout) float64 {
	return min(max(math.Sqrt(l.partitions[lowerPartition].byteCount/float64(s.options.MemtableBytes)), minRunsPerTier), maxRunsPerTier)
}

// getTargetDepth returns the depth at which a steady state merges a key range of a partition.
func (s *Store) getTargetDepth(l *tableLayout, index int) float64 {
	if index == upperPartition || index == lowerPartition {
		return s.getRunsPerTier(l)
	}
	return runsPerOtherPartition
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
	case s.lacksSpaceForPass(l, index):
	case l.movesRows(index) && (measured.height >= minMergeHeight || measured.byteCount >= float64(s.options.MemtableBytes)):
		return measured.byteCount
	case measured.height >= minMergeHeight, index == metadataPartition && measured.height > 1 && s.isSpaceUrgent.Load():
		return measured.overlapBytes / s.getTargetDepth(l, index)
	}
	return 0
}

// getMergeBytesPerFlush returns the input of a partition's merges. A cursor that passes all
// keys once in the target depth of runs leaves a debt of half of what it merges in a pass. This is
// the inverse of that relation, so the depth converges to its target and the work is even.
func (s *Store) getMergeBytesPerFlush(l *tableLayout, index int) float64 {
	runsPerTier := s.getRunsPerTier(l)
	bytesPerRun := 2 * s.getMergeDebt(l, index) / s.getTargetDepth(l, index)
	// The work doubles with each quarter of runsPerTier by which a partition is far too deep.
	bytesPerRun *= math.Exp2(4 * min(max(l.partitions[index].getReadCost()/runsPerTier-1.5, 0), 2))
	if index == lowerPartition {
		return bytesPerRun / runsPerTier // It gains a run with each pass over the upper tier.
	}
	return bytesPerRun
}

// getMergeRate returns bytes per second, or zero if the partition needs no merge.
func (s *Store) getMergeRate(l *tableLayout, index int) float64 {
	switch bytesPerFlush := s.getMergeBytesPerFlush(l, index); {
	case bytesPerFlush == 0:
		return 0
	case s.options.MergesSynchronously:
		return minMergeBytesPerSecond // The frequency of flushes depends on the clock.
	case s.getPartitionBacklog(l, index) > 0:
		return maxMergeBytesPerSecond // The flushes may be waiting.
	default:
		return max(bytesPerFlush*s.pace.getFlushesPerSecond(), minMergeBytesPerSecond)
	}
}

// getMergeBacklog is the part of GetBacklog that merges cause. Flushes wait while it is 1.
func (s *Store) getMergeBacklog() (backlog float64) {
	layout := s.getLayout()
	for index := range partitionCount {
		backlog = max(backlog, s.getPartitionBacklog(layout, index))
	}
	return backlog
}

func (s *Store) getPartitionBacklog(l *tableLayout, index int) float64 {
	backlogDepth := 2*s.getRunsPerTier(l) + minRunsPerTier
	return scaleToUnitInterval(l.partitions[index].getReadCost(), backlogDepth, backlogDepth+3*minRunsPerTier)
}

// selectMergeBounds returns the next keys from the partition's cursor on that are nearly as
// deep as any. A merge of them ends after one table.
func (s *Store) selectMergeBounds(l *tableLayout, index int) (rowcodec.Bounds, error) {
	p, measured, cursor := partitions[index], l.partitions[index], s.merger.cursors[index]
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
	return rowcodec.Bounds{Lower: lower, Upper: l.intervals[l.findGapAfter(p.tier, selected, measured.end)].lower.roundUp()}, err
}

// extendToGap returns where a merge of the interval at index starts. It goes back to the
// nearer of cursor and a gap between tables, unless that is far. Otherwise the merge would
// leave the first few rows of each table, and with them its whole file.
func (s *Store) extendToGap(l *tableLayout, p partition, index int, cursor []byte) ([]byte, error) {
	start := l.intervals[index].lower.roundDown()
	gap := l.intervals[l.findGapBefore(p.tier, index, l.findInterval(keyBoundary{key: p.keys.Lower}))].lower.roundDown()
	extension := rowcodec.Bounds{Lower: gap, Upper: start}
	if rowcodec.CompareKeys(cursor, start) <= 0 {
		extension.Lower = rowcodec.ChooseHigherKey(gap, cursor)
	}
	if extension.IsEmpty() {
		return start, nil
	}
	byteCount, err := s.estimateTierBytes(p.tier, extension)
	if byteCount > uint64(s.tableBytes)/2+uint64(l.intervals[index].tiers[p.tier].depth)*2*sstwriter.DataBlockBytes {
		return start, err
	}
	return extension.Lower, err
}
