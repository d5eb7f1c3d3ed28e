package mvcc

import (
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// Tables are compacted for their garbage once it is their size divided by
	// reclaimDivisor, so the bytes that are rewritten are a multiple of those freed.
	reclaimDivisor       = 4
	urgentReclaimDivisor = 64
	minReclaimBytes      = 1 << 20
)

// reclaimer tracks the rows that were deleted but may still occupy the disk.
// Pebble frees them only when a compaction reaches them, which an idle or
// read-only store never starts.
type reclaimer struct {
	isUrgent atomic.Bool
	// hasOldGarbage is set once Pebble's estimate was added, which covers the
	// deletions from before a restart. Only Store.reclaimTask uses it.
	hasOldGarbage bool

	mutex sync.Mutex
	// garbage has an entry for the outcomes and one for the versions.
	garbage [2]garbageExtent
}

// garbageExtent is byteCount deleted bytes from prefix lower through prefix upper.
type garbageExtent struct {
	bounds
	byteCount uint64
}

func (r *reclaimer) addGarbage(keys bounds, byteCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	extent := &r.garbage[keyspace(keys.lower[0])-keyspaceOutcome]
	if extent.lower == nil || compareKeys(keys.lower, extent.lower) < 0 {
		extent.lower = copyBytes(keys.lower)
	}
	if compareKeys(keys.upper, extent.upper) > 0 {
		extent.upper = copyBytes(keys.upper)
	}
	extent.byteCount += byteCount
}

func (s *Store) countClearedBytes(cleared []bounds) {
	if s.hasLostRows {
		return
	}
	for _, keys := range cleared {
		byteCount, err := s.db.EstimateDiskUsage(keys.lower, keys.upper)
		if s.latch.recordError(err) == nil {
			s.reclaimer.addGarbage(keys, byteCount)
		}
	}
	s.reclaimTask.requestRun()
}

// SetSpaceUrgent tells the store whether the disk is nearly full. It then collects
// without pacing, and rewrites many more bytes for each one that it frees.
func (s *Store) SetSpaceUrgent(isUrgent bool) {
	if wasUrgent := s.reclaimer.isUrgent.Swap(isUrgent); isUrgent && !wasUrgent {
		s.reclaimTask.requestRun()
	}
}

func (s *Store) reclaimSpace() {
	if s.reclaimer.isUrgent.Load() && !s.reclaimer.hasOldGarbage {
		s.reclaimer.hasOldGarbage = true
		garbage := s.db.Metrics().Table.Garbage
		s.reclaimer.addGarbage(allVersions, garbage.PointDeletionsBytesEstimate+garbage.RangeDeletionsBytesEstimate)
	}
	for index := range s.reclaimer.garbage {
		_ = s.latch.recordError(s.reclaimExtent(&s.reclaimer.garbage[index]))
	}
}

func (s *Store) reclaimExtent(shared *garbageExtent) error {
	s.reclaimer.mutex.Lock()
	extent := *shared
	s.reclaimer.mutex.Unlock()
	if extent.byteCount < minReclaimBytes {
		return nil
	}
	divisor := uint64(reclaimDivisor)
	if s.reclaimer.isUrgent.Load() {
		divisor = urgentReclaimDivisor
	}
	storedBytes, err := s.db.EstimateDiskUsage(extent.lower, makePrefixSuccessor(extent.upper))
	if err != nil || extent.byteCount < storedBytes/divisor {
		return err
	}
	s.reclaimer.mutex.Lock()
	extent, *shared = *shared, garbageExtent{}
	s.reclaimer.mutex.Unlock()
	if err := s.Flush(); err != nil {
		return err
	}
	return s.compactInPieces(bounds{extent.lower, makePrefixSuccessor(extent.upper)})
}

// compactInPieces compacts one table of the last level at a time, because a
// compaction needs free space for its whole output.
func (s *Store) compactInPieces(keys bounds) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	ends := [][]byte{keys.upper}
	for _, table := range slices.Backward(levels[len(levels)-1]) {
		if end := getPrefix(table.Largest.UserKey); compareKeys(keys.lower, end) < 0 && compareKeys(end, ends[len(ends)-1]) < 0 {
			ends = append(ends, end)
		}
	}
	for _, end := range slices.Backward(ends) {
		// Pebble rejects equal bounds, which adjacent keys give. The next piece covers end.
		if piece := (bounds{keys.lower, end}); !piece.isEmpty() {
			if err := s.compactKeys(piece); err != nil {
				return err
			}
			keys.lower = makePrefixSuccessor(end)
		}
	}
	return nil
}

// compactKeys gives up once the store fails or closes. Pebble retries a failed
// automatic compaction for ever, and a manual one would wait behind it.
func (s *Store) compactKeys(keys bounds) error {
	if s.latch.ctx.Err() == nil {
		if err := s.db.Compact(s.latch.ctx, keys.lower, keys.upper, false); s.latch.ctx.Err() == nil {
			return err
		}
	}
	return s.latch.getError()
}

func (r *reclaimer) getGarbageBytes() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.garbage[0].byteCount + r.garbage[1].byteCount
}
