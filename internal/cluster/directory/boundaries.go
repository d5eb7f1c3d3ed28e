package directory

import (
	"bytes"
	"fmt"
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
)

// A split adds a boundary and a merge removes one. Neither changes the group of any key, so no replica takes part.
// The edits in this file need a directory from MakeSuccessor that is not yet published. After an error it
// is unchanged. One call takes time linear in the range count, and shifts the indexes in Ranges.

// BoundaryOrigin is the reason for which a key starts a range.
type BoundaryOrigin uint8

const (
	// BoundaryFixed stems from init or from an operator. No merge removes it.
	BoundaryFixed BoundaryOrigin = iota
	// BoundaryBySize divided a range above Settings.MaxRangeBytes.
	BoundaryBySize
	// BoundaryByLoad divided a hot range.
	BoundaryByLoad
)

// FindBoundary returns the range that starts at key, or nil.
func (d *Directory) FindBoundary(key []byte) *Range {
	if r := &d.Ranges[d.FindRangeIndex(key)]; bytes.Equal(r.Start, key) {
		return r
	}
	return nil
}

// GetMaxMergedBytes returns the size limit for the result of a merge. It leaves room for growth before the next split.
func (s *Settings) GetMaxMergedBytes() uint64 { return s.MaxRangeBytes / 2 }

// IsMergeCandidate reports whether Ranges[index], which has byteCount bytes, could merge with a neighbor.
func (d *Directory) IsMergeCandidate(index int, byteCount uint64) bool {
	hasRemovableBoundary := d.Ranges[index].Origin != BoundaryFixed || (index+1 < len(d.Ranges) && d.Ranges[index+1].Origin != BoundaryFixed)
	return hasRemovableBoundary && byteCount <= d.Settings.GetMaxMergedBytes()
}

// SplitRanges makes each key a fixed boundary, also if it already is a boundary. It returns the number of added ranges.
func (d *Directory) SplitRanges(keys ...[]byte) (int, error) {
	addedCount, err := d.AddBoundaries(BoundaryFixed, keys...)
	if err != nil {
		return 0, err
	}
	d.Ranges = slices.Clone(d.Ranges)
	for _, key := range keys {
		d.FindBoundary(key).Origin = BoundaryFixed
	}
	return addedCount, nil
}

// AddBoundaries makes each key the Start of a range, unless it already is. The
// parts stay in their group. It returns the number of added ranges.
func (d *Directory) AddBoundaries(origin BoundaryOrigin, keys ...[]byte) (int, error) {
	for _, key := range keys {
		if failure := parakvv1.ValidateKey(key); failure != nil {
			return 0, fmt.Errorf("split key: %s", failure.Message)
		}
	}
	keys = slices.DeleteFunc(sortDistinctKeys(keys), func(key []byte) bool { return d.FindBoundary(key) != nil })
	if rangeCount := len(d.Ranges) + len(keys); rangeCount > MaxRangeCount {
		return 0, fmt.Errorf("range_count=%d exceeds max_range_count=%d", rangeCount, MaxRangeCount)
	}
	if len(keys) == 0 {
		return 0, nil
	}
	keyBytes := 0
	for index := range d.Ranges {
		keyBytes += len(d.Ranges[index].Start)
	}
	for _, key := range keys {
		keyBytes += len(key)
	}
	if keyBytes > limits.MaxRangeKeyBytes {
		return 0, fmt.Errorf("range_key_bytes=%d exceeds max_range_key_bytes=%d", keyBytes, limits.MaxRangeKeyBytes)
	}
	ranges, copiedCount := make([]Range, 0, len(d.Ranges)+len(keys)), 0
	for _, key := range keys {
		index := d.FindRangeIndex(key)
		if index >= copiedCount {
			ranges, copiedCount = append(ranges, d.Ranges[copiedCount:index+1]...), index+1
			d.LastRangeID++
			ranges[len(ranges)-1].ID = d.LastRangeID
		}
		d.LastRangeID++
		ranges = append(ranges, Range{ID: d.LastRangeID, Start: bytes.Clone(key), Group: d.Ranges[index].Group, SplitVersion: d.Version, Origin: origin})
	}
	d.Ranges = append(ranges, d.Ranges[copiedCount:]...)
	d.buildIndexes()
	return len(keys), nil
}

func sortDistinctKeys(keys [][]byte) [][]byte {
	return slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal)
}

// CheckMerge returns why Ranges[index] cannot merge into its predecessor now, or nil.
func (d *Directory) CheckMerge(index int) error {
	switch r := &d.Ranges[index]; {
	case r.Origin == BoundaryFixed:
		return fmt.Errorf("the boundary at key=%.200q is fixed", r.Start)
	case r.Group != d.Ranges[index-1].Group:
		return fmt.Errorf("the boundary at key=%.200q separates groups %d and %d", r.Start, d.Ranges[index-1].Group, r.Group)
	case d.FindHandover(r.Group) != nil:
		// The spans of a handover must stay whole ranges. Otherwise its end would also route a neighbor to the target.
		return fmt.Errorf("group %d has a pending handover", r.Group)
	}
	return nil
}

// RemoveBoundaries merges the range that starts at each key into its predecessor. The result gets a new ID,
// because statistics name a span by it. It keeps the SplitVersion of its Start, on which AppendGroupsSince relies.
func (d *Directory) RemoveBoundaries(keys ...[]byte) error {
	keys = sortDistinctKeys(keys)
	for _, key := range keys {
		if d.FindBoundary(key) == nil {
			return fmt.Errorf("no range starts at key=%.200q", key)
		}
		if err := d.CheckMerge(d.FindRangeIndex(key)); err != nil {
			return err
		}
	}
	ranges, copiedCount := make([]Range, 0, len(d.Ranges)-len(keys)), 0
	for _, key := range keys {
		index := d.FindRangeIndex(key)
		if index > copiedCount {
			ranges = append(ranges, d.Ranges[copiedCount:index]...)
			d.LastRangeID++
			ranges[len(ranges)-1].ID = d.LastRangeID
		}
		copiedCount = index + 1
	}
	d.Ranges = append(ranges, d.Ranges[copiedCount:]...)
	d.buildIndexes()
	return nil
}
