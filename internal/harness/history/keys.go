package history

import (
	"iter"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// keyIndex numbers a set of keys in sorted order, so that a span is an interval.
type keyIndex struct{ sorted []string }

// interval is the key indexes from first, inclusive, to end, exclusive.
type interval struct{ first, end int }

// indexedRead is a Read with the key index of each row.
type indexedRead struct {
	*Read
	rowKeys []int
}

// keyUse is one occurrence of a key, and the variable that receives its index.
type keyUse struct {
	key   string
	index *int
}

// newKeyIndex numbers every key in the operations and rows of the transactions, and sets their
// operationKeys and reads. A map lookup per use would be most of the time of every check.
func newKeyIndex(transactions []*transaction) *keyIndex {
	var buckets [1 << 8][]keyUse
	addUse := func(key string, index *int) {
		bucket := &buckets[0]
		if key != "" {
			bucket = &buckets[key[0]]
		}
		*bucket = append(*bucket, keyUse{key, index})
	}
	for _, t := range transactions {
		t.operationKeys, t.reads = make([]int, len(t.Operations)), make([]indexedRead, len(t.Reads))
		for index := range t.Operations {
			addUse(t.Operations[index].Key, &t.operationKeys[index])
		}
		for readIndex := range t.Reads {
			read := indexedRead{&t.Reads[readIndex], make([]int, len(t.Reads[readIndex].Rows))}
			for index := range read.Rows {
				addUse(read.Rows[index].Key, &read.rowKeys[index])
			}
			t.reads[readIndex] = read
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, uses := range &buckets {
		if len(uses) > 1 {
			group.Go(func() error {
				slices.SortFunc(uses, func(a, b keyUse) int { return strings.Compare(a.key, b.key) })
				return nil
			})
		}
	}
	_ = group.Wait() // No sort fails.
	var sorted []string
	for _, uses := range &buckets {
		for position, use := range uses {
			if position == 0 || use.key != uses[position-1].key {
				sorted = append(sorted, use.key)
			}
			*use.index = len(sorted) - 1
		}
	}
	return &keyIndex{sorted}
}

// findScanInterval returns the keys about which a scan makes a statement.
func (k *keyIndex) findScanInterval(read indexedRead) interval {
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
		covered.first = max(covered.first, read.rowKeys[len(read.Rows)-1])
	default:
		covered.end = min(covered.end, read.rowKeys[len(read.Rows)-1]+1)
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
func (c *checker) walkReads(t *transaction) iter.Seq2[indexedRead, *keySet] {
	return func(yield func(indexedRead, *keySet) bool) {
		var known keySet
		operationCount := 0
		for index, read := range t.reads {
			for ; operationCount < read.OperationCount; operationCount++ {
				if t.Operations[operationCount].isWrite() {
					known.addPoint(t.operationKeys[operationCount])
				}
			}
			if !yield(read, &known) || index == len(t.Reads)-1 {
				return
			}
			if read.Scan != nil {
				known.addInterval(c.keys.findScanInterval(read))
				continue
			}
			for _, key := range read.rowKeys {
				known.addPoint(key)
			}
		}
	}
}

// walkFreshRows yields the key index of each row that must reflect every write
// acknowledged before its read was invoked.
func (c *checker) walkFreshRows(t *transaction) iter.Seq2[int, freshRow] {
	return func(yield func(int, freshRow) bool) {
		for read, known := range c.walkReads(t) {
			for index, key := range read.rowKeys {
				if !read.Historical && !known.containsKey(key) && !yield(key, freshRow{&read.Rows[index], read.Read}) {
					return
				}
			}
		}
	}
}

type freshRow struct {
	*Row
	read *Read
}

// walkOperations yields each operation with its key index.
func (t *transaction) walkOperations() iter.Seq2[int, *Operation] {
	return func(yield func(int, *Operation) bool) {
		for index, key := range t.operationKeys {
			if !yield(key, &t.Operations[index]) {
				return
			}
		}
	}
}
