package mvcc

// maxYieldingDepthFactor is the depth of a section, relative to its target, up to which merges yield the disk.
const maxYieldingDepthFactor = 1.5

// SetBackgroundShare limits merges and the freeing of removed tables to share of their rates, from 0 to 1, while
// commits need the disk. It has no effect on the merges of a store that is too deep or short of space.
func (s *Store) SetBackgroundShare(share float64) { s.fs.SetBackgroundShare(share) }

// getMergeShare returns the part of their rate at which the merges run.
func (s *Store) getMergeShare(l *tableLayout) float64 {
	plan := s.planTiers(l)
	for index := range sectionCount {
		if l.sections[index].getReadCost() > maxYieldingDepthFactor*max(plan.getTargetDepth(index), minRunsPerTier) {
			return 1
		}
	}
	return s.fs.GetBackgroundShare()
}
