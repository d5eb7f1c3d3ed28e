package mvcc

import (
	"slices"
	"sort"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// partitionBoundaries divides the versions of a large store into partitions. Each span of a replica that
// fills a table is one, and the smaller spans between two of those share one. No merge into the lower tier
// crosses a boundary, so the removal of a span unlinks its files there, and rewrites none of another span.
//
// The boundaries are ascending prefixes. They are not stored, and no read depends on them. After a split or
// an upgrade, partitions share a file until a merge replaces it.
type partitionBoundaries [][]byte

// updatePartitions takes the spans of the replicas, which are sorted and disjoint. It may read table indexes.
func (s *Store) updatePartitions(spans []spanLimit) error {
	if !s.planTiers(s.getLayout()).isLarge() {
		s.partitionBoundaries.Store(nil)
		return nil
	}
	var boundaries partitionBoundaries
	for _, span := range spans {
		if span.IsEmpty() {
			continue
		}
		keys := rowcodec.MakeBounds(rowcodec.KeyspaceVersion, span.Span)
		byteCount, err := s.sampleVersionBytes(keys)
		if err != nil {
			return err
		}
		if byteCount >= uint64(s.tableBytes) {
			boundaries = append(boundaries, keys.Lower, keys.Upper)
		}
	}
	s.partitionBoundaries.Store(new(slices.CompactFunc(boundaries, slices.Equal)))
	return nil
}

// findPartition returns the partition that contains the logical key of a version.
func (s *Store) findPartition(key []byte) rowcodec.Bounds {
	partition, published := rowcodec.AllVersions, s.partitionBoundaries.Load()
	if published == nil {
		return partition
	}
	boundaries := *published
	index := sort.Search(len(boundaries), func(index int) bool { return rowcodec.CompareKeys(boundaries[index], key) > 0 })
	if index > 0 {
		partition.Lower = boundaries[index-1]
	}
	if index < len(boundaries) {
		partition.Upper = boundaries[index]
	}
	return partition
}
