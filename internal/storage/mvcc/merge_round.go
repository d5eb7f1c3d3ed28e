package mvcc

import (
	"errors"
	"slices"
	"sync"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

const (
	// A round has one merge for each bytesPerSecondPerMerge of the total rate, which is about half of what a thread can do.
	bytesPerSecondPerMerge  = 64 << 20
	maxConcurrentMergeCount = 4
	// maxStepTableCount bounds the keys of a merge in a large store, by their estimated bytes in its source.
	maxStepTableCount = 4
)

// plannedMerge is the next merge of a section.
type plannedMerge struct {
	sectionIndex int
	// The merge may end before the end of keys.
	keys rowcodec.Bounds
	step *mergeStep
}

// planMerge bounds the keys of a large store's merge, so that others can run beside it.
func (s *Store) planMerge(l *tableLayout, index int) (plannedMerge, error) {
	keys, err := s.selectMergeBounds(l, index)
	source, target := sections[index].tier, s.getMergeTarget(l, index)
	if err == nil && isVersionSection(index) && s.planTiers(l).isLarge() {
		var outweighsLowerTier bool
		keys, outweighsLowerTier = l.limitBounds(source, keys, float64(maxStepTableCount*s.tableBytes))
		// Ascending keys and imports have nothing to be merged with, so they need no middle tier.
		if outweighsLowerTier && target != source {
			target = lowerTier
		}
		if l.limitTarget(source, target, keys) == lowerTier {
			keys = keys.Intersect(s.findPartition(keys.Lower))
		}
	}
	return plannedMerge{sectionIndex: index, keys: keys, step: s.newMergeStep(source, target)}, err
}

// limitBounds returns the start of keys in which source has about maxBytes, and whether the lower tier has fewer there.
func (l *tableLayout) limitBounds(source tier, keys rowcodec.Bounds, maxBytes float64) (limited rowcodec.Bounds, outweighsLowerTier bool) {
	var sourceBytes, lowerBytes float64
	index, end := l.findIntervals(keys)
	for ; index < end && sourceBytes < maxBytes; index++ {
		sourceBytes += l.intervals[index].tiers[source].byteCount
		lowerBytes += l.intervals[index].tiers[lowerTier].byteCount
	}
	// Within one key's long history, the next boundary may be its own prefix.
	if upper := l.intervals[index].lower.roundUp(); rowcodec.CompareKeys(upper, keys.Lower) > 0 {
		keys = keys.Intersect(rowcodec.Bounds{Lower: keys.Lower, Upper: upper})
	}
	return keys, sourceBytes > lowerBytes
}

// conflictsWith is also true for equal keys in different tiers, because one merge may write to the other's source.
// Any merge may write the row of the horizons, which a merge of the metadata would excise without having read it.
func (p plannedMerge) conflictsWith(other plannedMerge) bool {
	if p.sectionIndex == metadataSection || other.sectionIndex == metadataSection {
		return true
	}
	locks := &p.step.ingestionLocks
	return locks.selectLock(p.step.source, p.keys) == locks.selectLock(other.step.source, other.keys) || !p.keys.Intersect(other.keys).IsEmpty()
}

// runMerge requires the merger's mutex, which the goroutine of the round may hold for it.
func (p plannedMerge) runMerge() (readBytes int, err error) {
	p.step.merger.cursors[p.sectionIndex], err = p.step.mergeBounds(p.keys)
	return int(p.step.readBytes), err
}

// getMaxMergeCount is 1 on a nearly full disk, which has room for only one output.
func (s *Store) getMaxMergeCount(totalRate float64) int {
	if s.options.MergesSynchronously || s.isSpaceUrgent.Load() {
		return 1
	}
	return min(1+int(totalRate/bytesPerSecondPerMerge), maxConcurrentMergeCount)
}

// planRound takes the first of sources, which is a section, and those of the others that conflict with no earlier one.
// It omits a section that is a table ahead of its share, because early merges write small runs.
func (s *Store) planRound(l *tableLayout, sources []int, maxCount int) (round []plannedMerge, err error) {
	for _, source := range sources {
		isAhead := s.merger.credits[source] < s.merger.credits[sources[0]]-float64(s.tableBytes)
		if len(round) == maxCount || source >= sectionCount || isAhead {
			continue
		}
		planned, err := s.planMerge(l, source)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(round, planned.conflictsWith) {
			round = append(round, planned)
		}
	}
	return round, nil
}

// mergeSections runs the merges of planRound at the same time. It returns their sources, and the input of each.
func (s *Store) mergeSections(l *tableLayout, sources []int, maxCount int) (merged []int, readBytes [sourceCount]int, err error) {
	round, err := s.planRound(l, sources, maxCount)
	if err != nil {
		return nil, readBytes, err
	}
	var others sync.WaitGroup
	var errs [maxConcurrentMergeCount]error
	for index, planned := range slices.Backward(round) {
		merged = append(merged, planned.sectionIndex)
		planned.step.pacer, planned.step.concurrentCount = &s.merger.pacers[index], len(round)
		runMerge := func() { readBytes[planned.sectionIndex], errs[index] = planned.runMerge() }
		if index == 0 {
			runMerge()
		} else {
			others.Go(runMerge)
		}
	}
	others.Wait()
	return merged, readBytes, errors.Join(errs[:]...)
}
