package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// supervisionInterval bounds how long busy shards delay each write that the control loop waits for.
const supervisionInterval = 2 * time.Millisecond

// syncedLog is the part of node.Node that a logSyncer drives.
type syncedLog interface {
	StartLogSync() (*raftlog.Write, error)
	FinishLogSync(writeErr error) error
}

// logSyncer keeps one write of the log in flight while syncs are requested. The shard
// loops submit and finish the writes themselves, so a sync waits for no other thread.
// A worker executes those that would block (journal/performance/loop-io.md).
type logSyncer struct {
	log syncedLog
	// writer is nil if the worker executes every write.
	writer *raftlog.AsyncWriter
	fail   func(error)
	// injectedDelay precedes each write, in nanoseconds.
	injectedDelay atomic.Int64

	// requestCount numbers the requests. Those up to servedCount are durable.
	requestCount, servedCount atomic.Uint64
	blockingWrites            chan *raftlog.Write
	blockingResults           chan error
	supervisionRequests       chan struct{}

	// The goroutine that sets isAdvancing owns the fields below. Others leave their
	// work to it through needsAdvance, so no loop waits for a lock.
	isAdvancing, needsAdvance atomic.Bool
	state                     writeState
	// startedCount is requestCount at the start of the last write.
	startedCount uint64
}

type writeState uint8

const (
	writeIdle writeState = iota
	writeSubmitted
	writeOnWorker
)

func newLogSyncer(log syncedLog, writer *raftlog.AsyncWriter, fail func(error)) *logSyncer {
	return &logSyncer{
		log: log, writer: writer, fail: fail,
		blockingWrites: make(chan *raftlog.Write, 1), blockingResults: make(chan error, 1), supervisionRequests: make(chan struct{}, 1),
	}
}

// requestSync is for a shard loop. Like a read of the store, it can block on a stalled file system.
func (s *logSyncer) requestSync() {
	s.requestCount.Add(1)
	s.advanceWrites()
}

// requestSupervisedSync never blocks, and the sync does not depend on any shard loop.
func (s *logSyncer) requestSupervisedSync() {
	s.requestCount.Add(1)
	select {
	case s.supervisionRequests <- struct{}{}:
	default:
	}
}

// advanceWrites finishes a write that has ended and starts the next. Any goroutine may call it.
func (s *logSyncer) advanceWrites() {
	s.needsAdvance.Store(true)
	for s.needsAdvance.Load() && !s.isAdvancing.Swap(true) {
		s.needsAdvance.Store(false)
		err := s.finishWrite()
		if err == nil && s.state == writeIdle {
			s.servedCount.Store(s.startedCount)
			err = s.startWrite()
		}
		if err != nil {
			s.fail(fmt.Errorf("sync the log: %w", err))
		}
		s.isAdvancing.Store(false)
	}
}

func (s *logSyncer) finishWrite() (err error) {
	var hasEnded bool
	if s.state == writeSubmitted {
		hasEnded, err = s.writer.PollResult()
	} else if hasEnded = len(s.blockingResults) > 0; hasEnded {
		err = <-s.blockingResults
	}
	if !hasEnded {
		return nil
	}
	s.state = writeIdle
	return s.log.FinishLogSync(err)
}

func (s *logSyncer) startWrite() error {
	requestCount := s.requestCount.Load()
	if requestCount == s.startedCount {
		return nil
	}
	s.startedCount = requestCount
	write, err := s.log.StartLogSync()
	switch {
	case write == nil:
		s.servedCount.Store(requestCount)
	case s.writer != nil && s.injectedDelay.Load() == 0 && s.writer.Submit(write):
		s.state = writeSubmitted
	default:
		s.state = writeOnWorker
		s.blockingWrites <- write
	}
	return err
}

// runWorker returns when ctx ends.
func (s *logSyncer) runWorker(ctx context.Context) {
	timer := time.NewTimer(supervisionInterval)
	defer timer.Stop()
	var supervisedCount uint64
	for {
		select {
		case <-ctx.Done():
			return
		case write := <-s.blockingWrites:
			if s.waitForInjectedDelay(ctx); ctx.Err() != nil {
				return
			}
			s.blockingResults <- write.Execute()
		case <-s.supervisionRequests:
			supervisedCount = s.requestCount.Load()
		case <-timer.C:
		}
		if s.advanceWrites(); s.servedCount.Load() < supervisedCount {
			timer.Reset(supervisionInterval)
		}
	}
}

// waitForInjectedDelay rereads the delay, so removing a long one takes effect at once.
func (s *logSyncer) waitForInjectedDelay(ctx context.Context) {
	const maxSleep = 10 * time.Millisecond
	for start := time.Now(); ; {
		remaining := time.Duration(s.injectedDelay.Load()) - time.Since(start)
		if remaining <= 0 || timers.SleepFor(ctx, min(remaining, maxSleep)) != nil {
			return
		}
	}
}

// close waits for a submitted write. The loops and the worker must have stopped.
func (s *logSyncer) close() {
	if s.writer != nil {
		s.writer.Close()
	}
}
