package mvcc

import "github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"

// clearedSpan identifies what merges have left of one range deletion of a table.
type clearedSpan struct{ fileName, lower, upper string }

// estimateClearedBytes returns the bytes that range deletions hide in each interval of layout. A merge
// removes a part of a deletion with the rows below it, so the estimate is the size of the rest's keys.
func (s *Store) estimateClearedBytes(layout *tableLayout, summaries tableSummaries) ([]float64, error) {
	intervalBytes, spanBytes := make([]float64, len(layout.intervals)), map[clearedSpan]uint64{}
	for _, table := range layout.tables {
		summary := summaries[table.fileName]
		for _, deletion := range summary.rangeDeletions {
			keys := deletion.Intersect(layout.getTableBounds(table))
			if keys.IsEmpty() {
				continue
			}
			span := clearedSpan{table.fileName, string(keys.Lower), string(keys.Upper)}
			byteCount, isKnown := s.merger.clearedSpanBytes[span]
			if !isKnown {
				storedBytes, err := s.estimateVersionBytes(keys)
				if err != nil {
					return nil, err
				}
				// The keys may have received new rows since the deletion.
				byteCount = min(storedBytes, summary.garbage.clearedBytes)
			}
			spanBytes[span] = byteCount
			layout.distributeBytes(intervalBytes, keys, float64(byteCount))
		}
	}
	s.merger.clearedSpanBytes = spanBytes
	return intervalBytes, nil
}

// distributeBytes adds byteCount to the elements of intervalBytes that overlap keys, in proportion to their tables' bytes.
func (l *tableLayout) distributeBytes(intervalBytes []float64, keys rowcodec.Bounds, byteCount float64) {
	start, end := l.findIntervals(keys)
	storedBytes := 0.0
	for index := start; index < end; index++ {
		storedBytes += l.intervals[index].countBytes()
	}
	for index := start; index < end && storedBytes > 0; index++ {
		intervalBytes[index] += byteCount * l.intervals[index].countBytes() / storedBytes
	}
}
