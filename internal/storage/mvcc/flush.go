package mvcc

import (
	"context"
	"time"
)

const (
	// maxLevelZeroSublevels bounds the tables that one read consults. Beyond it,
	// flushes wait for compactions, and commits soon wait for flushes.
	maxLevelZeroSublevels  = 100
	compactionPollInterval = 10 * time.Millisecond
)

// Flush blocks until everything committed before the call is durable.
func (s *Store) Flush() error {
	return s.flushBufferIf(func(buffer *writeBuffer) bool { return buffer.usedBytes.Load() > 0 })
}

func (s *Store) flushFullBuffer() {
	_ = s.flushBufferIf(func(buffer *writeBuffer) bool { return buffer.isFull() && !s.background.isStopped() })
}

// flushBufferIf seals the active buffer between two batches and adds all of it
// to Pebble in one ingestion, which is atomic and durable. A crash therefore
// keeps a prefix of the batches.
func (s *Store) flushBufferIf(isDue func(*writeBuffer) bool) error {
	s.pace.flushCount.Add(1)
	defer s.pace.flushCount.Add(-1)
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	buffer := s.buffers.Load().active
	if err := s.latch.getError(); err != nil || !isDue(buffer) {
		return err
	}
	s.sealActiveBuffer()
	paths, err := s.writeTables(buffer)
	if err == nil {
		err = s.ingestTables(paths)
	}
	if err := s.latch.recordError(err); err != nil {
		return err
	}
	s.releaseSealedBuffer()
	s.pace.adjustCompactionRate(int(s.sublevelCount.Load()), s.isCompacting.Load())
	return s.latch.getError()
}

func (s *Store) sealActiveBuffer() {
	buffer := s.buffers.Load().active
	next := &bufferSet{active: newWriteBuffer(buffer.pool, buffer.estimateNextIndexSlots(), s.options.MemtableBytes), sealed: buffer}
	buffer.sealBuffer(func() { s.buffers.Store(next) })
	s.pace.adjustFlushRate(buffer.usedBytes.Load(), time.Since(buffer.createdAt))
}

func (s *Store) ingestTables(paths []string) error {
	s.waitForCompactions()
	return s.db.Ingest(context.Background(), paths)
}

func (s *Store) releaseSealedBuffer() {
	// A reader that no longer sees the buffer must replace its iterator.
	s.publishTables()
	s.buffers.Swap(&bufferSet{active: s.buffers.Load().active}).sealed.unpinBuffer()
	s.releaseTask.requestRun()
}

func (s *Store) waitForCompactions() {
	for s.latch.getError() == nil && !s.background.isStopped() && !s.hasLostRows && s.db.Metrics().Levels[0].Sublevels >= maxLevelZeroSublevels {
		time.Sleep(compactionPollInterval)
	}
}

// isBehind reports that flushes or compactions are too slow for the commits at
// their usual pace, or that Close or a full disk is waiting for them.
func (s *Store) isBehind() bool {
	buffers := s.buffers.Load()
	isFlushBehind := buffers.sealed != nil && buffers.active.usedBytes.Load() > s.options.MemtableBytes*2/3
	return isFlushBehind || s.sublevelCount.Load() > 2*levelZeroDepth || s.reclaimer.isUrgent.Load() || s.background.isStopped()
}

// HasBacklog reports that flushes or compactions are halfway to the point at which
// commits wait for them. Writes that can be postponed should be.
func (s *Store) HasBacklog() bool {
	buffers := s.buffers.Load()
	return (buffers.sealed != nil && buffers.active.usedBytes.Load() >= s.options.MemtableBytes) || s.sublevelCount.Load() >= maxLevelZeroSublevels/2
}
