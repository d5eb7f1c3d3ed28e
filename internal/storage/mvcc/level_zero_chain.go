package mvcc

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// compactChains compacts what Pebble leaves in level 0. It scores the level by the
// tables that overlap one key. Keys in time order, such as outcomes, give a chain
// in which each table overlaps only its neighbors, but adds a sublevel to every read.
func (s *Store) compactChains() error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	maxOverlapCount := levelZeroDepth
	if s.sublevelCount.Load() > 2*levelZeroDepth && s.db.Metrics().Compact.NumInProgress == 0 {
		// Pebble sees nothing to do, whatever shape the tables have.
		maxOverlapCount = len(levels[0])
	}
	if end := findChainEnd(levels[0], maxOverlapCount); end != nil {
		// A compaction of level 0 takes every table that is connected to its keys.
		return s.compactKeys(bounds{getPrefix(end.Smallest.UserKey), makePrefixSuccessor(getPrefix(end.Largest.UserKey))})
	}
	return nil
}

// findChainEnd returns a table above levelZeroDepth sublevels that overlaps fewer
// than maxOverlapCount earlier tables, or nil.
func findChainEnd(tables []pebble.SSTableInfo, maxOverlapCount int) *pebble.SSTableInfo {
	slices.SortFunc(tables, func(left, right pebble.SSTableInfo) int { return cmp.Compare(left.LargestSeqNum, right.LargestSeqNum) })
	sublevels := make([]int, len(tables))
	for index := range tables {
		table, overlapCount := &tables[index], 0
		for earlier := range index {
			if other := &tables[earlier]; compareKeys(other.Smallest.UserKey, table.Largest.UserKey) <= 0 && compareKeys(table.Smallest.UserKey, other.Largest.UserKey) <= 0 {
				sublevels[index], overlapCount = max(sublevels[index], sublevels[earlier]+1), overlapCount+1
			}
		}
		if sublevels[index] >= levelZeroDepth && overlapCount < maxOverlapCount {
			return table
		}
	}
	return nil
}
