package mvcc

import (
	"errors"
	"time"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// stallFactor times Options.MemtableBytes in the active buffer blocks commits.
// The sealed buffer is no larger, so that bounds the memory of both.
const stallFactor = 2

const (
	sortPollInterval = 5 * time.Millisecond
	maxIdleSortPolls = 2
)

// commitBatch applies rows to the active buffer as one unit, and starts
// the background work that is due. If precondition is not nil, it runs atomically
// with the commit, and its error prevents it.
func (s *Store) commitBatch(rows *writebuffer.Batch, precondition func() error) error {
	for s.latch.GetError() == nil {
		buffer := s.buffers.Load().Active
		if buffer.GetUsedBytes() >= stallFactor*s.options.MemtableBytes {
			start := time.Now()
			s.waitUntilSealed(buffer)
			s.counters.writeStallCount.Add(1)
			s.counters.writeStallNanoseconds.Add(uint64(time.Since(start)))
			s.options.Logger.Warn("a write waited for flushes or merges", "duration", time.Since(start))
			continue
		}
		result, err := buffer.ApplyBatch(rows, precondition)
		if errors.Is(err, writebuffer.ErrSealed) {
			continue
		} else if err != nil {
			return err
		}
		if result.HasNewChunk && s.buffers.Load().NeedsGrowth() {
			s.growthTask.requestRun()
		}
		if result.NeedsSort {
			s.sortTask.requestRun()
		}
		if buffer.IsFull() {
			s.flushTask.requestRun()
		}
		return nil
	}
	return s.latch.GetError()
}

func (s *Store) waitUntilSealed(buffer *writebuffer.Buffer) {
	select {
	case <-buffer.WatchSeal():
	case <-s.latch.GetContext().Done():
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
	defer buffers.UnpinBuffers()
	return buffers.Active.SortIfDue()
}

func (s *Store) growActiveBuffer() {
	buffers := s.pinBuffers()
	defer buffers.UnpinBuffers()
	buffers.GrowActiveBuffer()
}
