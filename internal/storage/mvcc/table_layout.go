package mvcc

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// tableLayout describes how the tables of a tableSet overlap. It is immutable.
type tableLayout struct {
	tables []layoutTable
	// intervals divide the logical keys at every bound of a table or a section. The
	// last one is empty, and only ends the one before it.
	intervals []keyInterval
	sections  [sectionCount]sectionLayout
	byteCount uint64
}

// layoutTable is a table, or what excises have left of one.
type layoutTable struct {
	tier     tier
	fileName string
	// byteCount is an estimate if isVirtual, which means that the file has other rows too.
	byteCount uint64
	isVirtual bool
	// The table overlaps tableLayout.intervals[start:end].
	start, end int
	// height is that of its stacks just after it was added.
	height int
}

// keyBoundary is the position just before a logical key, or just after it.
type keyBoundary struct {
	key     []byte
	isAfter bool
}

func compareBoundaries(left, right keyBoundary) int {
	if order := rowcodec.CompareKeys(left.key, right.key); order != 0 || left.isAfter == right.isAfter {
		return order
	} else if left.isAfter {
		return 1
	}
	return -1
}

// roundDown and roundUp return the nearest prefix, at which an excise can start or end.
func (b keyBoundary) roundDown() []byte { return rowcodec.GetPrefix(b.key) }

func (b keyBoundary) roundUp() []byte {
	if !b.isAfter && rowcodec.SplitKey(b.key) == len(b.key) {
		return b.key
	}
	return rowcodec.MakePrefixSuccessor(rowcodec.GetPrefix(b.key))
}

type keyInterval struct {
	lower keyBoundary
	tiers [tierCount]tableStack
}

func (i *keyInterval) countBytes() (byteCount float64) {
	for _, stack := range i.tiers {
		byteCount += stack.byteCount
	}
	return byteCount
}

// tableStack is the tables of one tier that overlap an interval.
type tableStack struct {
	depth int
	// height is the longest chain of overlapping tables that ends here. It exceeds depth
	// if each table overlaps only its neighbors. Every read passes over that many sublevels.
	height int
	// byteCount assumes that a table has equal parts in all its intervals.
	byteCount float64
}

// getReadCost is the depth, unless a chain of tables costs a read more.
func (s tableStack) getReadCost() float64 { return max(float64(s.depth), float64(s.height)/2) }

type sectionLayout struct {
	// The section is tableLayout.intervals[start:end].
	start, end int
	// The depth and the height are the highest of those intervals, and byteCount is their sum.
	tableStack
	// overlapBytes is the sum of each interval's bytes times its depth above 1.
	overlapBytes float64
}

func newTableLayout(levels [][]pebble.SSTableInfo) *tableLayout {
	l := &tableLayout{}
	tableCount := 0
	for _, tables := range levels {
		tableCount += len(tables)
	}
	tableBounds := make([][2]keyBoundary, 0, tableCount)
	l.tables = make([]layoutTable, 0, tableCount)
	for _, tables := range slices.Backward(levels) {
		slices.SortFunc(tables, func(left, right pebble.SSTableInfo) int { return cmp.Compare(left.LargestSeqNum, right.LargestSeqNum) })
		for _, table := range tables {
			firstTier, parts := getTier(table.Smallest.UserKey), splitAtTierBoundary(table)
			for _, source := range []tier{firstTier, upperTier}[:len(parts)] {
				l.tables = append(l.tables, layoutTable{
					tier: source, fileName: formatFileName(table), byteCount: table.Size / uint64(len(parts)), isVirtual: table.Virtual || len(parts) > 1,
				})
			}
			tableBounds = append(tableBounds, parts...)
		}
	}
	l.makeIntervals(tableBounds)
	for index, pair := range tableBounds {
		table := &l.tables[index]
		table.start, table.end = l.findInterval(pair[0]), l.findInterval(pair[1])
		l.stackTable(table)
	}
	for index, p := range sections {
		l.sections[index] = l.measureSection(p)
	}
	return l
}

func formatFileName(table pebble.SSTableInfo) string {
	return table.BackingSSTNum.String() + tablefs.TableSuffix
}

// splitAtTierBoundary returns the logical bounds of a table in each of its tiers, the lower tier first. A table
// has both if a release that runs Pebble's compactions was started on a store of format version 3 or 4.
func splitAtTierBoundary(table pebble.SSTableInfo) [][2]keyBoundary {
	lower := keyBoundary{key: appendLogicalKey(nil, table.Smallest.UserKey)}
	upper := keyBoundary{key: appendLogicalKey(nil, table.Largest.UserKey), isAfter: !table.Largest.IsExclusiveSentinel()}
	if getTier(table.Smallest.UserKey) == getTier(table.Largest.UserKey) {
		return [][2]keyBoundary{{lower, upper}}
	}
	parts := [][2]keyBoundary{{lower, {key: rowcodec.AllMarkers.Upper}}}
	if start := (keyBoundary{key: rowcodec.AllVersions.Lower}); compareBoundaries(start, upper) < 0 {
		parts = append(parts, [2]keyBoundary{start, upper})
	}
	return parts
}

func (l *tableLayout) makeIntervals(tableBounds [][2]keyBoundary) {
	boundaries := append(make([]keyBoundary, 0, 2*(len(tableBounds)+len(sections))+1), keyBoundary{key: rowcodec.AllMarkers.Upper})
	for _, p := range sections {
		boundaries = append(boundaries, keyBoundary{key: p.keys.Lower}, keyBoundary{key: p.keys.Upper})
	}
	for _, pair := range tableBounds {
		boundaries = append(boundaries, pair[:]...)
	}
	slices.SortFunc(boundaries, compareBoundaries)
	boundaries = slices.CompactFunc(boundaries, func(left, right keyBoundary) bool { return compareBoundaries(left, right) == 0 })
	l.intervals = make([]keyInterval, len(boundaries))
	for index, boundary := range boundaries {
		l.intervals[index].lower = boundary
	}
}

// findInterval returns the index of the first interval that starts at or above boundary.
func (l *tableLayout) findInterval(boundary keyBoundary) int {
	return sort.Search(len(l.intervals), func(index int) bool { return compareBoundaries(l.intervals[index].lower, boundary) >= 0 })
}

func (l *tableLayout) getTableBounds(table layoutTable) rowcodec.Bounds {
	return rowcodec.Bounds{Lower: l.intervals[table.start].lower.key, Upper: l.intervals[table.end].lower.roundUp()}
}

func (l *tableLayout) overlapsTable(table layoutTable, source tier, keys rowcodec.Bounds) bool {
	return table.tier == source && !keys.Intersect(l.getTableBounds(table)).IsEmpty()
}

// stackTable takes the tables from the oldest to the newest.
func (l *tableLayout) stackTable(table *layoutTable) {
	height, intervals := 0, l.intervals[table.start:table.end]
	for index := range intervals {
		height = max(height, intervals[index].tiers[table.tier].height)
	}
	for index := range intervals {
		stack := &intervals[index].tiers[table.tier]
		*stack = tableStack{depth: stack.depth + 1, height: height + 1, byteCount: stack.byteCount + float64(table.byteCount)/float64(len(intervals))}
	}
	table.height, l.byteCount = height+1, l.byteCount+table.byteCount
}

func (l *tableLayout) measureSection(p section) sectionLayout {
	result := sectionLayout{start: l.findInterval(keyBoundary{key: p.keys.Lower}), end: l.findInterval(keyBoundary{key: p.keys.Upper})}
	for index := result.start; index < result.end; index++ {
		stack := l.intervals[index].tiers[p.tier]
		result.depth, result.height = max(result.depth, stack.depth), max(result.height, stack.height)
		result.byteCount += stack.byteCount
		result.overlapBytes += stack.byteCount * float64(max(stack.depth-1, 0))
	}
	return result
}

// findKeyInterval returns the index of the interval that contains key.
func (l *tableLayout) findKeyInterval(key []byte) int {
	return max(l.findInterval(keyBoundary{key: key, isAfter: true})-1, 0)
}

// findIntervals returns the indexes of the intervals that overlap keys.
func (l *tableLayout) findIntervals(keys rowcodec.Bounds) (start, end int) {
	return l.findKeyInterval(keys.Lower), l.findInterval(keyBoundary{key: keys.Upper})
}

// hasTables reports whether a table of source overlaps keys.
func (l *tableLayout) hasTables(source tier, keys rowcodec.Bounds) bool {
	start, end := l.findIntervals(keys)
	return slices.ContainsFunc(l.intervals[start:end], func(interval keyInterval) bool { return interval.tiers[source].depth > 0 })
}

// hasVersions reports whether source has any table with versions.
func (l *tableLayout) hasVersions(source tier) bool {
	return l.sections[getVersionSection(source)].depth > 0
}

// limitTarget returns the first tier below source that has tables within keys, but none below target.
func (l *tableLayout) limitTarget(source, target tier, keys rowcodec.Bounds) tier {
	for next := source + 1; next < target; next++ {
		if l.hasVersions(next) && l.hasTables(next, keys) {
			return next
		}
	}
	return target
}

// findGapBefore returns the lowest index from which source has tables up to index.
func (l *tableLayout) findGapBefore(source tier, index, minIndex int) int {
	for index > minIndex && l.intervals[index-1].tiers[source].depth > 0 {
		index--
	}
	return index
}

// findGapAfter returns the first interval above index in which source has no table, or maxIndex.
func (l *tableLayout) findGapAfter(source tier, index, maxIndex int) int {
	for index++; index < maxIndex && l.intervals[index].tiers[source].depth > 0; {
		index++
	}
	return index
}
