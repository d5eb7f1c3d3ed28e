package directory

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sort"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
)

const radixBits = 11

type route struct {
	// prefix is the first 8 bytes of the range's Start.
	prefix uint64
	group  kv.GroupID
}

func (d *Directory) buildIndexes() {
	d.routes, d.firstRoutes = make([]route, len(d.Ranges)), make([]uint32, 1<<radixBits+1)
	d.rangeIndexes, d.generationSum, d.groupWithRangesCount = make([][]int32, len(d.Groups)), 0, 0
	rangeCounts, storage := make([]int, len(d.Groups)), make([]int32, len(d.Ranges))
	for index := range d.Ranges {
		rangeCounts[d.Ranges[index].Group]++
	}
	for group, rangeCount := range rangeCounts {
		d.rangeIndexes[group], storage = storage[:0:rangeCount], storage[rangeCount:]
		d.generationSum += uint64(d.Groups[group].Generation)
		d.groupWithRangesCount += min(rangeCount, 1)
	}
	for index, r := range d.Ranges {
		d.routes[index] = route{prefix: readPrefix(r.Start), group: r.Group}
		d.firstRoutes[d.routes[index].prefix>>(64-radixBits)+1]++
		d.rangeIndexes[r.Group] = append(d.rangeIndexes[r.Group], int32(index))
	}
	for index := range d.firstRoutes[1:] {
		d.firstRoutes[index+1] += d.firstRoutes[index]
	}
}

// CountGroupsWithRanges returns the number of groups that have any key.
func (d *Directory) CountGroupsWithRanges() int { return d.groupWithRangesCount }

func readPrefix(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// FindRangeIndex returns the index in Ranges of the range that contains key.
func (d *Directory) FindRangeIndex(key []byte) int {
	prefix := readPrefix(key)
	first, end := int(d.firstRoutes[prefix>>(64-radixBits)]), int(d.firstRoutes[prefix>>(64-radixBits)+1])
	first += countRoutesBelow(d.routes[first:end], prefix)
	if first == end || d.routes[first].prefix != prefix {
		return first - 1
	}
	return first + sort.Search(end-first, func(offset int) bool {
		return d.routes[first+offset].prefix > prefix || bytes.Compare(d.Ranges[first+offset].Start, key) > 0
	}) - 1
}

// countRoutesBelow is a binary search without branches, half of which a random key would mispredict.
func countRoutesBelow(routes []route, prefix uint64) (count int) {
	for length := len(routes); length > 0; length /= 2 {
		_, isBelow := bits.Sub64(routes[count+length/2].prefix, prefix, 0)
		count += (length - length/2) & -int(isBelow)
	}
	return count
}

// PrefetchRoute starts the cache misses of a following FindRangeIndex of key.
func (d *Directory) PrefetchRoute(key []byte) {
	const routesPerLine, maxLineCount = 4, 4
	radix := readPrefix(key) >> (64 - radixBits)
	first := max(int(d.firstRoutes[radix])-1, 0)
	for index := first; index < min(int(d.firstRoutes[radix+1]), first+routesPerLine*maxLineCount); index += routesPerLine {
		prefetch.LoadLine(&d.routes[index])
	}
}

// FindGroup returns the group that stores key.
func (d *Directory) FindGroup(key []byte) kv.GroupID { return d.GetRangeGroup(d.FindRangeIndex(key)) }

// GetRangeGroup returns Ranges[index].Group.
func (d *Directory) GetRangeGroup(index int) kv.GroupID { return d.routes[index].group }

// GetRangeSpan returns the keys of Ranges[index].
func (d *Directory) GetRangeSpan(index int) kv.Span {
	span := kv.Span{Start: d.Ranges[index].Start}
	if index+1 < len(d.Ranges) {
		span.End = d.Ranges[index+1].Start
	}
	return span
}

// FindRangeIndexes returns the half-open interval of indexes in Ranges that
// overlap span.
func (d *Directory) FindRangeIndexes(span kv.Span) (first, end int) {
	if span.IsEmpty() {
		return 0, 0
	}
	first, end = d.FindRangeIndex(span.Start), len(d.Ranges)
	if len(span.End) > 0 {
		end = d.FindRangeIndex(span.End)
		if !bytes.Equal(d.Ranges[end].Start, span.End) {
			end++
		}
	}
	return first, end
}

// SplitSpan yields the part of span in each range, in key order, with its group.
func (d *Directory) SplitSpan(span kv.Span) iter.Seq2[kv.GroupID, kv.Span] {
	return func(yield func(kv.GroupID, kv.Span) bool) {
		first, end := d.FindRangeIndexes(span)
		for index := first; index < end; index++ {
			if !yield(d.Ranges[index].Group, d.GetRangeSpan(index).Intersect(span)) {
				return
			}
		}
	}
}

// IterateSpanGroups yields each group with keys in span, perhaps more than once. It visits the
// span's ranges or the groups, whichever are fewer.
func (d *Directory) IterateSpanGroups(span kv.Span) iter.Seq[kv.GroupID] {
	return func(yield func(kv.GroupID) bool) {
		first, end := d.FindRangeIndexes(span)
		if end-first <= len(d.Groups) {
			for _, r := range d.routes[first:end] {
				if !yield(r.group) {
					break
				}
			}
			return
		}
		for group, indexes := range d.rangeIndexes {
			position, _ := slices.BinarySearch(indexes, int32(first))
			if position < len(indexes) && int(indexes[position]) < end && !yield(kv.GroupID(group)) {
				return
			}
		}
	}
}

// GetGroupSpans returns the spans of a group's ranges, in key order.
func (d *Directory) GetGroupSpans(group kv.GroupID) []kv.Span {
	spans := make([]kv.Span, len(d.rangeIndexes[group]))
	for position, index := range d.rangeIndexes[group] {
		spans[position] = d.GetRangeSpan(int(index))
	}
	return spans
}

// ListGroupParts returns the part of span in each of a group's ranges, in key order. It visits no other range.
func (d *Directory) ListGroupParts(group kv.GroupID, span kv.Span) (parts []kv.Span) {
	first, end := d.FindRangeIndexes(span)
	indexes := d.rangeIndexes[group]
	position, _ := slices.BinarySearch(indexes, int32(first))
	for ; position < len(indexes) && int(indexes[position]) < end; position++ {
		parts = append(parts, d.GetRangeSpan(int(indexes[position])).Intersect(span))
	}
	return parts
}

// IterateRangeIndexes yields the indexes in Ranges of a group's ranges, in key order.
func (d *Directory) IterateRangeIndexes(group kv.GroupID) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, index := range d.rangeIndexes[group] {
			if !yield(int(index)) {
				return
			}
		}
	}
}

// CountRanges returns the number of ranges in a group.
func (d *Directory) CountRanges(group kv.GroupID) int { return len(d.rangeIndexes[group]) }

// AreInOneZone reports whether both nodes are known and have the same zone.
func (d *Directory) AreInOneZone(first, second kv.NodeID) bool {
	firstNode, secondNode := d.FindNode(first), d.FindNode(second)
	return firstNode != nil && secondNode != nil && firstNode.Zone == secondNode.Zone
}
