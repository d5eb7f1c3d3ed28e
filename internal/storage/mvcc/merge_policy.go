package mvcc

import (
	"math"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/sstwriter"
)

// journal/storage/rolling-merges.md and journal/storage/middle-tiers-and-partitions.md derive and measure this policy.
const (
	// A steady state merges a key range once it has minRunsPerTier sorted runs in the upper tier, or in the
	// lower tier of a small store. The lower tier of a large store can have up to maxRunsPerTier.
	minRunsPerTier = 16
	maxRunsPerTier = 32
	// runsPerMiddleTier is that depth for a middle tier, and usually for the lower tier below one.
	runsPerMiddleTier = 5
	// runsPerOtherSection is that depth for the metadata, the outcomes and the changes.
	runsPerOtherSection = 8
	// maxLowerRewriteFactor limits the bytes of the lower tier that are rewritten for each byte that it receives.
	maxLowerRewriteFactor = 2
	// minMergeHeight leaves a store with few tables alone.
	minMergeHeight = 4
	// minMergeBytesPerSecond finishes the merges of a store that is written slowly or no more.
	minMergeBytesPerSecond = 1 << 20
	// minLoadedMergeBytesPerSecond replaces it while flushes continue. A rate above their demand would
	// merge each key range far below its target depth, and so rewrite its rows more often.
	minLoadedMergeBytesPerSecond = 32 << 10
	maxMergeBytesPerSecond       = 1 << 30
	// Imports pause importMarginRunCount runs before a section has a backlog.
	importMarginRunCount = 8
	// maxUpperRatio is the largest tier, relative to the upper one, that receives it, and maxMiddleRatio is
	// that for a middle tier. Small runs would make the lower tier rewrite many bytes for each new one.
	maxUpperRatio  = 256
	maxMiddleRatio = 64
)

// section is the tables that are merged with each other.
type section struct {
	keys rowcodec.Bounds
	tier tier
}

const (
	metadataSection = iota
	outcomeSection
	// The versions have one section for each tier, from upperSection to lowerSection.
	upperSection
	lowerSection  = upperSection + int(lowerTier)
	changeSection = lowerSection + 1
	sectionCount  = changeSection + 1
)

var sections = func() (all [sectionCount]section) {
	all[metadataSection] = section{rowcodec.AllMetadata, lowerTier}
	all[outcomeSection] = section{rowcodec.AllOutcomes, lowerTier}
	all[changeSection] = section{rowcodec.AllChanges, lowerTier}
	for source := range tierCount {
		all[getVersionSection(source)] = section{rowcodec.AllVersions, source}
	}
	return all
}()

func getVersionSection(source tier) int { return upperSection + int(source) }

func isVersionSection(index int) bool { return index >= upperSection && index <= lowerSection }

// tierPlan is the tiers that a store of some size uses. Each middle tier costs one more write of every
// row, and makes the runs that the lower tier receives runsPerMiddleTier times as large.
type tierPlan struct {
	// lastMiddleTier is upperTier in a small store. The middle tiers below it only pass on what they still have.
	lastMiddleTier tier
	// lowerDepth is the depth at which a steady state merges a key range of the lower tier.
	lowerDepth float64
}

func (s *Store) planTiers(l *tableLayout) tierPlan {
	lowerBytes, largeBytes := l.sections[lowerSection].byteCount, float64(s.options.LargeStoreBytes)
	if lowerBytes < largeBytes {
		return tierPlan{lastMiddleTier: upperTier, lowerDepth: minRunsPerTier}
	}
	// A store becomes large at minRunsPerTier of the runs that the upper tier writes.
	last, runBytes := firstMiddleTier, largeBytes/minRunsPerTier*runsPerMiddleTier
	for last+1 < lowerTier && lowerBytes > maxLowerRewriteFactor*runsPerMiddleTier*runBytes {
		last, runBytes = last+1, runBytes*runsPerMiddleTier
	}
	return tierPlan{lastMiddleTier: last, lowerDepth: min(max(lowerBytes/runBytes/maxLowerRewriteFactor, runsPerMiddleTier), maxRunsPerTier)}
}

func (p tierPlan) isLarge() bool { return p.lastMiddleTier > upperTier }

// getTargetDepth returns the depth at which a steady state merges a key range of a section.
func (p tierPlan) getTargetDepth(index int) float64 {
	switch {
	case index == upperSection:
		return minRunsPerTier
	case index == lowerSection:
		return p.lowerDepth
	case isVersionSection(index):
		return runsPerMiddleTier
	}
	return runsPerOtherSection
}

// getFlushesPerRun returns how often a section gains a run: with each pass over the tier above it.
func (p tierPlan) getFlushesPerRun(index int) float64 {
	flushCount := 1.0
	for above := upperSection; isVersionSection(index) && above < index && sections[above].tier <= p.lastMiddleTier; above++ {
		flushCount *= p.getTargetDepth(above)
	}
	return flushCount
}

// getMergeTarget returns the tier that receives the merges of a section.
func (s *Store) getMergeTarget(l *tableLayout, index int) tier {
	source, last := sections[index].tier, s.planTiers(l).lastMiddleTier
	if source > last {
		return lowerTier
	}
	target, maxRatio := source+1, float64(maxMiddleRatio)
	if source == last {
		target = lowerTier
	}
	if source == upperTier {
		maxRatio = maxUpperRatio
	}
	if l.sections[index].byteCount*maxRatio < l.sections[getVersionSection(target)].byteCount {
		return source
	}
	return target
}

func (s *Store) movesRows(l *tableLayout, index int) bool {
	return s.getMergeTarget(l, index) != sections[index].tier
}

// isMoveDue takes a section that moves its rows.
func (s *Store) isMoveDue(l *tableLayout, index int) bool {
	measured := l.sections[index]
	isUnused := sections[index].tier > s.planTiers(l).lastMiddleTier
	return measured.height >= minMergeHeight || isUnused || index == upperSection && measured.byteCount >= float64(s.options.MemtableBytes)
}

// getMergeDebt returns the bytes of a section, each weighted by how near its merge is.
// It is zero if the section needs no merge.
func (s *Store) getMergeDebt(l *tableLayout, index int) float64 {
	switch measured := l.sections[index]; {
	case measured.depth == 0, s.lacksSpaceForPass(l, index):
	case s.movesRows(l, index) && s.isMoveDue(l, index):
		return measured.byteCount
	case measured.height >= minMergeHeight, index == metadataSection && measured.height > 1 && s.isSpaceUrgent.Load():
		return measured.overlapBytes / s.planTiers(l).getTargetDepth(index)
	}
	return 0
}

// getMergeBytesPerFlush returns the input of a section's merges. A cursor that passes all
// keys once in the target depth of runs leaves a debt of half of what it merges in a pass. This is
// the inverse of that relation, so the depth converges to its target and the work is even.
func (s *Store) getMergeBytesPerFlush(l *tableLayout, index int) float64 {
	plan := s.planTiers(l)
	bytesPerRun := 2 * s.getMergeDebt(l, index) / plan.getTargetDepth(index)
	// The work doubles with each quarter of minRunsPerTier by which a section is far too deep.
	bytesPerRun *= math.Exp2(4 * min(max(l.sections[index].getReadCost()/max(plan.getTargetDepth(index), minRunsPerTier)-1.5, 0), 2))
	return bytesPerRun / plan.getFlushesPerRun(index)
}

// getMergeRate returns bytes per second, or zero if the section needs no merge.
func (s *Store) getMergeRate(l *tableLayout, index int) float64 {
	switch bytesPerFlush := s.getMergeBytesPerFlush(l, index); {
	case bytesPerFlush == 0:
		return 0
	case s.options.MergesSynchronously:
		return minMergeBytesPerSecond // The frequency of flushes depends on the clock.
	case s.isSectionNearBacklog(l, index):
		return maxMergeBytesPerSecond // Imports or flushes may be waiting.
	default:
		return max(bytesPerFlush*s.pace.getFlushesPerSecond(), s.getMinMergeRate())
	}
}

func (s *Store) getMinMergeRate() float64 {
	if s.pace.haveFlushesStopped() {
		return minMergeBytesPerSecond
	}
	return minLoadedMergeBytesPerSecond
}

// getMergeBacklog is the part of GetBacklog that merges cause. Flushes wait while it is 1.
func (s *Store) getMergeBacklog() (backlog float64) {
	layout := s.getLayout()
	for index := range sectionCount {
		backlog = max(backlog, s.getSectionBacklog(layout, index))
	}
	return backlog
}

// getBacklogDepth returns the read cost above which a section has a backlog.
func (s *Store) getBacklogDepth(l *tableLayout, index int) float64 {
	if index == lowerSection {
		return 2*max(s.planTiers(l).lowerDepth, minRunsPerTier) + minRunsPerTier
	}
	return 3 * minRunsPerTier
}

func (s *Store) getSectionBacklog(l *tableLayout, index int) float64 {
	backlogDepth := s.getBacklogDepth(l, index)
	return scaleToUnitInterval(l.sections[index].getReadCost(), backlogDepth, backlogDepth+3*minRunsPerTier)
}

func (s *Store) isSectionNearBacklog(l *tableLayout, index int) bool {
	return l.sections[index].getReadCost() > s.getBacklogDepth(l, index)-importMarginRunCount
}

// IsNearBacklog reports that imports must wait for the merges. A backlog would make the leaders suspend the
// node's replicas, and a replica that falls behind the log starts its copy again. It only loads atomics.
func (s *Store) IsNearBacklog() bool {
	layout := s.getLayout()
	for index := range sectionCount {
		if s.isSectionNearBacklog(layout, index) {
			return true
		}
	}
	return false
}

// selectMergeBounds returns the next keys from the section's cursor on. A merge of them ends after one table.
// A move writes each row once whatever the depth, so it skips no keys: each skip would split every table that
// it passes. A merge in place takes the keys that are nearly as deep as any, or continues the previous one.
func (s *Store) selectMergeBounds(l *tableLayout, index int) (rowcodec.Bounds, error) {
	p, measured, cursor := sections[index], l.sections[index], s.merger.cursors[index]
	minDepth, cursorIndex := (3*measured.depth+3)/4, measured.start
	if cursor != nil {
		cursorIndex = l.findInterval(keyBoundary{key: cursor})
	}
	selected := cursorIndex
	if s.movesRows(l, index) || cursor != nil && selected < measured.end && l.shouldContinuePass(index, selected) {
		minDepth = 1
	}
	for ; selected >= measured.end || l.intervals[selected].tiers[p.tier].depth < minDepth; selected++ {
		if selected >= measured.end {
			selected, cursor = measured.start-1, nil
		}
	}
	lower, err := s.extendToGap(l, p, selected, cursor)
	return rowcodec.Bounds{Lower: lower, Upper: l.intervals[l.findGapAfter(p.tier, selected, measured.end)].lower.roundUp()}, err
}

// shouldContinuePass takes the interval at the cursor of a section. A cursor that merged only the deepest
// keys would leave most files partly excised, and those take their whole size on the disk.
func (l *tableLayout) shouldContinuePass(index, intervalIndex int) bool {
	depth := l.intervals[intervalIndex].tiers[sections[index].tier].depth
	return isVersionSection(index) && depth >= max((l.sections[index].depth+1)/2, 2)
}

// extendToGap returns where a merge of the interval at index starts. It goes back to the
// nearer of cursor and a gap between tables, unless that is far. Otherwise the merge would
// leave the first few rows of each table, and with them its whole file.
func (s *Store) extendToGap(l *tableLayout, p section, index int, cursor []byte) ([]byte, error) {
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
