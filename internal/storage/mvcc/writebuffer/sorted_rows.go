package writebuffer

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// SortedRows is rows of a sealed buffer in key order, one for each key. A flush reads them.
type SortedRows struct {
	rows    *arena
	entries sortedRun
	cleared clearedSpans
}

// SortAllRows requires a sealed buffer.
func (b *Buffer) SortAllRows() SortedRows {
	b.SortRows(true)
	view := b.GetView()
	sorted := SortedRows{rows: view.rows, cleared: view.cleared}
	if len(view.runs) > 0 {
		sorted.entries = view.runs[0]
	}
	return sorted
}

// CountRows includes the rows that a cleared span hides, as do GetKey and EstimateBytes.
func (s SortedRows) CountRows() int { return len(s.entries) }

func (s SortedRows) GetKey(index int) []byte { return s.rows.getKey(s.entries[index]) }

func (s SortedRows) EstimateBytes() uint64 { return s.rows.estimateRunBytes(s.entries) }

// HasClearedSpans reports whether the buffer hides any rows of older buffers and of tables.
func (s SortedRows) HasClearedSpans() bool { return len(s.cleared) > 0 }

// ListClearedSpans returns the buffer's cleared keys within keys.
func (s SortedRows) ListClearedSpans(keys rowcodec.Bounds) []rowcodec.Bounds {
	return s.cleared.listParts(keys)
}

// SelectRows returns the rows within keys.
func (s SortedRows) SelectRows(keys rowcodec.Bounds) SortedRows {
	s.entries = s.rows.sliceRun(s.entries, keys)
	return s
}

// SelectNoRows returns an empty list of the same buffer.
func (s SortedRows) SelectNoRows() SortedRows {
	s.entries = nil
	return s
}

// AppendRow adds a copy of a row above all others to a result of SelectNoRows.
func (s *SortedRows) AppendRow(r rowcodec.Row) { s.entries = append(s.entries, s.rows.appendEntry(r)) }

// MergeRows returns the rows of both lists, which have the same buffer. For equal keys it keeps the row of later.
func (s SortedRows) MergeRows(later SortedRows) SortedRows {
	s.entries = s.rows.mergeTwoRuns(s.entries, later.entries, make([]sortEntry, len(s.entries)+len(later.entries)))
	return s
}

// VisitRows passes the rows that no cleared span hides to visit, in prefetched groups of up to PrefetchCount.
func (s SortedRows) VisitRows(visit func(group []rowcodec.Row) error) error {
	visible := make([]rowcodec.Row, 0, PrefetchCount)
	for group := range slices.Chunk(s.entries, PrefetchCount) {
		s.rows.prefetchRows(group)
		visible = visible[:0]
		for _, entry := range group {
			if r := s.rows.getRow(entry.address); len(s.cleared) == 0 || !s.cleared.hidesRow(r.GetKey(), entry.address) {
				visible = append(visible, r)
			}
		}
		if err := visit(visible); err != nil {
			return err
		}
	}
	return nil
}
