package mvcc

import "time"

const mergePollInterval = 10 * time.Millisecond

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
	if s.writeBufferIf(isDue) {
		s.requestFilterMaintenance()
		s.requestMerges()
	}
	return s.latch.getError()
}

func (s *Store) writeBufferIf(isDue func(*writeBuffer) bool) (isWritten bool) {
	s.pace.flushCount.Add(1)
	defer s.pace.flushCount.Add(-1)
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	buffer := s.buffers.Load().active
	if s.latch.getError() != nil || !isDue(buffer) {
		return false
	}
	s.sealActiveBuffer()
	tables, err := s.writeTables(buffer)
	if err == nil {
		err = s.ingestFlush(buffer, tables)
	}
	if s.latch.recordError(err) != nil {
		return false
	}
	s.releaseSealedBuffer()
	return true
}

func (s *Store) sealActiveBuffer() {
	buffer := s.buffers.Load().active
	next := &bufferSet{active: newWriteBuffer(buffer.pool, buffer.estimateNextIndexSlots(), s.options.MemtableBytes), sealed: buffer}
	buffer.sealBuffer(func() { s.buffers.Store(next) })
	s.pace.startFlush(buffer.usedBytes.Load(), time.Since(buffer.createdAt))
}

// ingestFlush first waits until merges have bounded the tables that one read consults.
func (s *Store) ingestFlush(buffer *writeBuffer, tables []stagedTable) error {
	for s.latch.getError() == nil && !s.background.isStopped() && s.getMergeBacklog() >= 1 {
		time.Sleep(mergePollInterval)
	}
	s.ingestion.lockForFlush(buffer.getView())
	defer s.ingestion.unlock()
	s.counters.flushedBytes.Add(sumFileBytes(tables))
	return s.ingestTables(tables, bounds{})
}

// releaseSealedBuffer follows the publication of its tables, so a reader that no
// longer sees the buffer sees those.
func (s *Store) releaseSealedBuffer() {
	s.buffers.Swap(&bufferSet{active: s.buffers.Load().active}).sealed.unpinBuffer()
	s.releaseTask.requestRun()
}
