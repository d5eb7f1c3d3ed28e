package mvcc

import (
	"math"
	"sync/atomic"
	"time"
)

// Statistics describes a store. Its counters start at Open.
type Statistics struct {
	// LevelBytes is the size of the tables of the upper tier and of all others.
	LevelBytes []uint64
	// SortedRunCount is the most tables that the read of one key may consult.
	SortedRunCount int
	// FlushedBytes and CompactedBytes count the bytes of the tables that were written.
	FlushedBytes, CompactedBytes uint64
	// CompactionDebtBytes is the tables that wait for a merge, weighted by how near that is.
	CompactionDebtBytes uint64
	// GarbageBytes estimates the rows that are no longer readable but still stored.
	GarbageBytes uint64
	// Backlog is the result of GetBacklog.
	Backlog float64
	// WriteStallDuration is the sum over the commits that waited for a flush.
	WriteStallCount    uint64
	WriteStallDuration time.Duration
	// FilterNegativeCount is the point reads for which the key filter excluded the
	// tables, and FilterFalsePositiveCount those for which it failed to.
	FilterNegativeCount, FilterFalsePositiveCount uint64
	KeyFilterBytes                                uint64
	// TableReadCount is the reads of tables that reached the file system.
	TableReadCount uint64
}

// storeCounters are the cumulative fields of Statistics.
type storeCounters struct {
	flushedBytes, mergedBytes, garbageBytes, collectedCount atomic.Uint64
	writeStallCount, writeStallNanoseconds                  atomic.Uint64
	filterNegativeCount, filterFalsePositiveCount           atomic.Uint64
	// rowCount estimates the rows of the tables. It is nil until their summaries are read.
	rowCount atomic.Pointer[float64]
}

// GetStatistics does not block.
func (s *Store) GetStatistics() Statistics {
	layout, counters := s.getLayout(), &s.counters
	statistics := Statistics{
		Backlog: s.GetBacklog(), KeyFilterBytes: s.keyFilter.Load().getAllocatedBytes(),
		FlushedBytes: counters.flushedBytes.Load(), CompactedBytes: counters.mergedBytes.Load(), GarbageBytes: counters.garbageBytes.Load(),
		WriteStallCount: counters.writeStallCount.Load(), WriteStallDuration: time.Duration(counters.writeStallNanoseconds.Load()),
		FilterNegativeCount: counters.filterNegativeCount.Load(), FilterFalsePositiveCount: counters.filterFalsePositiveCount.Load(),
		TableReadCount: s.fs.CountTableReads(),
	}
	for source := range tierCount {
		statistics.SortedRunCount += layout.sections[getVersionSection(source)].depth
	}
	upperBytes := uint64(layout.sections[upperSection].byteCount)
	statistics.LevelBytes = []uint64{upperBytes, layout.byteCount - min(upperBytes, layout.byteCount)}
	for index := range sectionCount {
		statistics.CompactionDebtBytes += uint64(s.getMergeDebt(layout, index))
	}
	return statistics
}

// GetBacklog is 0 while flushes and merges keep up, and rises linearly to 1, at
// which commits wait for them. It only loads atomics.
func (s *Store) GetBacklog() float64 {
	bufferBytes := float64(s.options.MemtableBytes)
	return max(scaleToUnitInterval(float64(s.buffers.Load().Active.GetUsedBytes()), bufferBytes, stallFactor*bufferBytes), s.getMergeBacklog())
}

// HasBacklog reports that writes that can be postponed should be.
func (s *Store) HasBacklog() bool { return s.GetBacklog() > 0 }

// scaleToUnitInterval maps [low, high] to [0, 1], and clamps any other value.
func scaleToUnitInterval(value, low, high float64) float64 {
	return math.Min(math.Max((value-low)/(high-low), 0), 1)
}
