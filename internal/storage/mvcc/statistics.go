package mvcc

import (
	"math"
	"sync/atomic"
	"time"
)

// Statistics describes a store. Its counters start at Open.
type Statistics struct {
	// LevelBytes is the size of the tables of each level, the newest first.
	LevelBytes []uint64
	// SortedRunCount is the most tables that the read of one key may consult.
	SortedRunCount int
	// FlushedBytes and CompactedBytes count the bytes of the tables that were written.
	FlushedBytes, CompactedBytes uint64
	// CompactionDebtBytes estimates what compactions would write if flushes stopped.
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
}

// storeCounters are the cumulative fields of Statistics.
type storeCounters struct {
	writeStallCount, writeStallNanoseconds        atomic.Uint64
	filterNegativeCount, filterFalsePositiveCount atomic.Uint64
}

// GetStatistics may block briefly, so no event loop calls it.
func (s *Store) GetStatistics() Statistics {
	metrics := s.db.Metrics()
	statistics := Statistics{
		SortedRunCount: metrics.ReadAmp(), CompactionDebtBytes: metrics.Compact.EstimatedDebt,
		FlushedBytes: metrics.Total().TableBytesIngested, CompactedBytes: metrics.Total().TableBytesCompacted,
		GarbageBytes: s.reclaimer.getGarbageBytes(), Backlog: s.GetBacklog(),
		WriteStallCount: s.counters.writeStallCount.Load(), WriteStallDuration: time.Duration(s.counters.writeStallNanoseconds.Load()),
		FilterNegativeCount: s.counters.filterNegativeCount.Load(), FilterFalsePositiveCount: s.counters.filterFalsePositiveCount.Load(),
		KeyFilterBytes: s.keyFilter.getAllocatedBytes(),
	}
	for _, level := range metrics.Levels {
		statistics.LevelBytes = append(statistics.LevelBytes, uint64(level.TablesSize))
	}
	return statistics
}

// GetBacklog is 0 while flushes and compactions keep up, and rises linearly to 1, at
// which commits wait for them. It only loads atomics.
func (s *Store) GetBacklog() float64 {
	bufferBytes := float64(s.options.MemtableBytes)
	flushBacklog := scaleToUnitInterval(float64(s.buffers.Load().active.usedBytes.Load()), bufferBytes, stallFactor*bufferBytes)
	if s.hasLostRows {
		return flushBacklog
	}
	return max(flushBacklog, scaleToUnitInterval(float64(s.sublevelCount.Load()), maxLevelZeroSublevels/2, maxLevelZeroSublevels))
}

// scaleToUnitInterval maps [low, high] to [0, 1], and clamps any other value.
func scaleToUnitInterval(value, low, high float64) float64 {
	return math.Min(math.Max((value-low)/(high-low), 0), 1)
}
