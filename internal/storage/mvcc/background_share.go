package mvcc

// maxYieldingDepthFactor is the depth of a section, relative to its target, up to which merges yield the disk.
const maxYieldingDepthFactor = 1.5

// SetBackgroundShare multiplies the rates of merges and of the freeing of removed tables by share, which is
// below 1 while commits need the disk. It does not slow the merges of a store that is too deep or short of space.
func (s *Store) SetBackgroundShare(share float64) { s.fs.SetBackgroundShare(share) }

// getMergeShare returns the factor of the merges' rate.
func (s *Store) getMergeShare(l *tableLayout) float64 {
	plan, share := s.planTiers(l), s.fs.GetBackgroundShare()
	for index := range sectionCount {
		if l.sections[index].getReadCost() > maxYieldingDepthFactor*max(plan.getTargetDepth(index), minRunsPerTier) {
			return max(share, 1)
		}
	}
	return share
}
