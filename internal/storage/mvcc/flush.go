package mvcc

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

const (
	mergePollInterval = 10 * time.Millisecond
	// imminentFillRatio leaves a checkpoint the time to start its flush before the store's own.
	imminentFillRatio = 15.0 / 16
)

// Flush blocks until everything committed before the call is durable.
func (s *Store) Flush() error {
	return s.flushBufferIf(func(buffer *writebuffer.Buffer) bool { return buffer.GetUsedBytes() > 0 })
}

// IsFlushImminent reports that the store is about to flush by itself, so a Flush now adds no sorted run.
func (s *Store) IsFlushImminent() bool { return s.GetBufferFillRatio() >= imminentFillRatio }

// GetBufferFillRatio is 0 for an empty write buffer, and 1 when the store flushes by itself. It
// is 0 with Options.MergesSynchronously, because the size at which a buffer is full is random.
func (s *Store) GetBufferFillRatio() float64 {
	if s.options.MergesSynchronously {
		return 0
	}
	return s.buffers.Load().Active.GetFillRatio()
}

func (s *Store) flushFullBuffer() {
	_ = s.flushBufferIf(func(buffer *writebuffer.Buffer) bool { return buffer.IsFull() && !s.background.isStopped() })
}

// flushBufferIf seals the active buffer between two batches and adds all of it
// to Pebble in one ingestion, which is atomic and durable. A crash therefore
// keeps a prefix of the batches.
func (s *Store) flushBufferIf(isDue func(*writebuffer.Buffer) bool) error {
	if s.writeBufferIf(isDue) {
		s.requestFilterMaintenance()
		s.requestMerges()
	}
	return s.latch.GetError()
}

func (s *Store) writeBufferIf(isDue func(*writebuffer.Buffer) bool) (isWritten bool) {
	s.pace.flushCount.Add(1)
	defer s.pace.flushCount.Add(-1)
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	buffer := s.buffers.Load().Active
	if s.latch.GetError() != nil || !isDue(buffer) {
		return false
	}
	s.sealActiveBuffer()
	tables, err := s.writeTables(buffer)
	if err == nil {
		err = s.ingestFlush(buffer, tables)
	}
	if s.latch.RecordError(err) != nil {
		return false
	}
	s.releaseSealedBuffer()
	return true
}

func (s *Store) sealActiveBuffer() {
	buffer := s.buffers.Load().Active
	next := &writebuffer.Set{Active: buffer.NewSuccessor(s.options.MemtableBytes), Sealed: buffer}
	buffer.SealBuffer(func() { s.buffers.Store(next) })
	s.pace.startFlush(buffer.GetUsedBytes(), buffer.GetAge())
}

// ingestFlush first waits until merges have bounded the tables that one read consults.
func (s *Store) ingestFlush(buffer *writebuffer.Buffer, tables []stagedTable) error {
	for s.latch.GetError() == nil && !s.background.isStopped() && s.getMergeBacklog() >= 1 && !s.lacksSpaceForRowMerges() && !s.merger.isOutOfSpace.Load() {
		time.Sleep(mergePollInterval)
	}
	for _, lock := range s.ingestionLocks.listFlushLocks(buffer) {
		lock.lockBeforeMerges(buffer.GetView().OverlapsBounds)
		defer lock.unlock()
	}
	deletions, err := s.writeMiddleTierDeletions(buffer)
	if err != nil {
		return err
	}
	tables = append(tables, deletions...)
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	s.flushGeneration.Add(1)
	defer s.flushGeneration.Add(1)
	s.counters.flushedBytes.Add(sumFileBytes(tables))
	return s.ingestTables(tables, rowcodec.Bounds{})
}

// releaseSealedBuffer follows the publication of its tables, so a reader that no
// longer sees the buffer sees those.
func (s *Store) releaseSealedBuffer() {
	s.buffers.Swap(&writebuffer.Set{Active: s.buffers.Load().Active}).Sealed.UnpinBuffer()
	s.releaseTask.requestRun()
}
