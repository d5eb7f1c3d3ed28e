package mvcc

import (
	"errors"
	"time"
)

// stallFactor times Options.MemtableBytes in the active buffer blocks commits.
// The sealed buffer is no larger, so that bounds the memory of both.
const stallFactor = 2

const (
	sortPollInterval = 5 * time.Millisecond
	maxIdleSortPolls = 2
)

// commitBatch applies operations to the active buffer as one unit, and starts
// the background work that is due. If precondition is not nil, it runs atomically
// with the commit, and its error prevents it.
func (s *Store) commitBatch(operations []batchOperation, precondition func() error) error {
	for s.latch.getError() == nil {
		buffer := s.buffers.Load().active
		if buffer.usedBytes.Load() >= stallFactor*s.options.MemtableBytes {
			start := time.Now()
			s.waitUntilSealed(buffer)
			s.counters.writeStallCount.Add(1)
			s.counters.writeStallNanoseconds.Add(uint64(time.Since(start)))
			s.options.Logger.Warn("a write waited for flushes or merges", "duration", time.Since(start))
			continue
		}
		chunks := buffer.rows.chunks.Load()
		unsortedCount, err := buffer.applyBatch(operations, precondition)
		if errors.Is(err, errBufferSealed) {
			continue
		} else if err != nil {
			return err
		}
		if buffer.rows.chunks.Load() != chunks && (s.buffers.Load().needsSpareChunk() || buffer.getMissingSlotCount() > 0) {
			s.growthTask.requestRun()
		}
		if unsortedCount >= rowsPerRun {
			s.sortTask.requestRun()
		}
		if buffer.isFull() {
			s.flushTask.requestRun()
		}
		return nil
	}
	return s.latch.getError()
}

func (s *Store) waitUntilSealed(buffer *writeBuffer) {
	select {
	case <-buffer.sealed:
	case <-s.latch.ctx.Done():
	}
}

// sortWhileBusy polls, so that the commits of a busy store need not wake a thread.
func (s *Store) sortWhileBusy() {
	for idleCount := 0; !s.background.isStopped(); idleCount++ {
		if s.sortActiveBuffer() {
			idleCount = 0
		}
		if idleCount == maxIdleSortPolls {
			return
		}
		time.Sleep(sortPollInterval)
	}
}

func (s *Store) sortActiveBuffer() (hasSorted bool) {
	buffers := s.pinBuffers()
	defer buffers.unpinBuffers()
	if buffer := buffers.active; len(buffer.getView().unsorted) >= rowsPerRun {
		buffer.sortRows(false)
		return true
	}
	return false
}

func (s *bufferSet) needsSpareChunk() bool {
	usedBytes := s.active.usedBytes.Load()
	if s.sealed != nil {
		usedBytes += s.sealed.usedBytes.Load()
	}
	return s.active.pool.needsSpareChunk(usedBytes)
}

// growActiveBuffer allocates ahead of the commits. One that allocates takes page
// faults and assists the garbage collector, while it holds the buffer's mutex.
func (s *Store) growActiveBuffer() {
	buffers := s.pinBuffers()
	defer buffers.unpinBuffers()
	buffer := buffers.active
	for buffer.growIndex(); buffers.needsSpareChunk(); buffer.growIndex() {
		buffer.pool.allocateSpareChunk()
	}
}
