package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// Frequent flushes of ascending keys, such as outcomes and changes, write small tables that overlap no other.
// They add no depth, so only their number makes a merge due: smallTableCount neighbors that would fit one table.
const smallTableCount = 16

// findSmallTables returns the keys of such neighbors in one section, or empty bounds.
func (s *Store) findSmallTables(l *tableLayout, summaries tableSummaries, sectionIndex int) rowcodec.Bounds {
	measured, maxRowBytes := l.sections[sectionIndex], float64(s.limitTableBytes()/smallTableCount)
	var small []layoutTable
	// largeCounts[index] is first the change in the depth of large tables, and then the number of earlier intervals with one.
	largeCounts := make([]int, len(l.intervals)+1)
	for _, table := range l.tables {
		if table.tier != sections[sectionIndex].tier || table.end <= measured.start || table.start >= measured.end {
			continue
		}
		// A compressed table can be full although its file is small.
		summary := summaries[table.fileName]
		rowBytes := float64(summary.rowBytes) * min(float64(table.byteCount)/float64(summary.fileBytes), 1)
		if rowBytes < maxRowBytes && table.start >= measured.start && table.end <= measured.end {
			small = append(small, table)
		} else {
			largeCounts[table.start]++
			largeCounts[table.end]--
		}
	}
	for index, depth, count := 0, 0, 0; index < len(largeCounts); index++ {
		depth += largeCounts[index]
		largeCounts[index] = count
		count += min(depth, 1)
	}
	slices.SortFunc(small, func(left, right layoutTable) int { return cmp.Compare(left.start, right.start) })
	for ; len(small) >= smallTableCount; small = small[1:] {
		last := slices.MaxFunc(small[:smallTableCount], func(left, right layoutTable) int { return cmp.Compare(left.end, right.end) })
		keys := rowcodec.Bounds{Lower: l.intervals[small[0].start].lower.roundDown(), Upper: l.getTableBounds(last).Upper}
		start, end := l.findIntervals(keys)
		isInOnePartition := sectionIndex != lowerSection || bytes.Equal(keys.Intersect(s.findPartition(keys.Lower)).Upper, keys.Upper)
		if largeCounts[start] == largeCounts[end] && isInOnePartition {
			return keys
		}
	}
	return rowcodec.Bounds{}
}

// selectSmallTables omits the metadata, in which the tables of all flushes overlap.
func (s *Store) selectSmallTables(l *tableLayout, summaries tableSummaries) sweepStep {
	for index := metadataSection + 1; index < sectionCount && len(l.tables) >= smallTableCount; index++ {
		// The cursor of a section with merges due reaches them too.
		if l.sections[index].depth == 0 || s.movesRows(l, index) && s.getMergeDebt(l, index) > 0 {
			continue
		}
		if keys := s.findSmallTables(l, summaries, index); keys.Lower != nil {
			return sweepStep{smallTableKeys: keys, smallTableTier: sections[index].tier}
		}
	}
	return sweepStep{}
}
