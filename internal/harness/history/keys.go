package history

import (
	"iter"
	"maps"
	"slices"
)

// keyIndex numbers a set of keys in sorted order, so that a span is an interval.
type keyIndex struct {
	sorted  []string
	indexes map[string]int
}

// interval is the key indexes from first, inclusive, to end, exclusive.
type interval struct{ first, end int }

// newKeyIndex numbers every key in the operations and rows of the transactions.
func newKeyIndex(transactions []*transaction) *keyIndex {
	indexes := map[string]int{}
	for _, t := range transactions {
		for _, operation := range t.Operations {
			indexes[operation.Key] = 0
		}
		for _, read := range t.Reads {
			for _, row := range read.Rows {
				indexes[row.Key] = 0
			}
		}
	}
	sorted := slices.Sorted(maps.Keys(indexes))
	for index, key := range sorted {
		indexes[key] = index
	}
	return &keyIndex{sorted, indexes}
}

// findScanInterval returns the keys about which a scan makes a statement.
func (k *keyIndex) findScanInterval(read *Read) interval {
	scan := read.Scan
	covered := interval{end: len(k.sorted)}
	covered.first, _ = slices.BinarySearch(k.sorted, scan.Start)
	if scan.End != "" {
		covered.end, _ = slices.BinarySearch(k.sorted, scan.End)
	}
	switch {
	case !scan.Truncated:
	case len(read.Rows) == 0:
		return interval{}
	case scan.Reverse:
		covered.first = max(covered.first, k.indexes[read.Rows[len(read.Rows)-1].Key])
	default:
		covered.end = min(covered.end, k.indexes[read.Rows[len(read.Rows)-1].Key]+1)
	}
	return covered
}

// keySet is a set of key indexes that stays small over consecutive scan pages.
type keySet struct {
	points    map[int]bool
	intervals []interval
}

func (s *keySet) addPoint(key int) {
	if s.points == nil {
		s.points = map[int]bool{}
	}
	s.points[key] = true
}

func (s *keySet) addInterval(added interval) {
	if count := len(s.intervals); count > 0 {
		if last := &s.intervals[count-1]; added.first <= last.end && last.first <= added.end {
			*last = interval{min(last.first, added.first), max(last.end, added.end)}
			return
		}
	}
	s.intervals = append(s.intervals, added)
}

func (s *keySet) containsKey(key int) bool {
	return s.points[key] || slices.ContainsFunc(s.intervals, func(i interval) bool { return i.first <= key && key < i.end })
}

// walkReads yields each read with the keys that the transaction read or wrote
// before it. The read says nothing new about the store's state at those keys.
func (c *checker) walkReads(t *transaction) iter.Seq2[*Read, *keySet] {
	return func(yield func(*Read, *keySet) bool) {
		var known keySet
		operationCount := 0
		for index := range t.Reads {
			read := &t.Reads[index]
			for _, operation := range t.Operations[operationCount:read.OperationCount] {
				if operation.isWrite() {
					known.addPoint(c.keys.indexes[operation.Key])
				}
			}
			operationCount = read.OperationCount
			if !yield(read, &known) || index == len(t.Reads)-1 {
				return
			}
			if read.Scan != nil {
				known.addInterval(c.keys.findScanInterval(read))
				continue
			}
			for _, row := range read.Rows {
				known.addPoint(c.keys.indexes[row.Key])
			}
		}
	}
}

// walkFreshRows yields the rows that must reflect every write acknowledged
// before their read was invoked.
func (c *checker) walkFreshRows(t *transaction) iter.Seq2[*Read, Row] {
	return func(yield func(*Read, Row) bool) {
		for read, known := range c.walkReads(t) {
			for _, row := range read.Rows {
				if !read.Historical && !known.containsKey(c.keys.indexes[row.Key]) && !yield(read, row) {
					return
				}
			}
		}
	}
}
