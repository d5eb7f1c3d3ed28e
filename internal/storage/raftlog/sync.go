package raftlog

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/invariants"
)

// Write is the batch of a sync in progress. It is valid until FinishSync.
type Write struct {
	log        *Log
	batch      []byte
	start, end Position
	reservation
}

// Sync makes the buffered records durable with one blocking write, and returns the
// position of the last durable record. After an error, every later sync fails.
func (l *Log) Sync() (Position, error) {
	write, err := l.StartSync()
	if write == nil {
		return l.durableEnd, err
	}
	return l.FinishSync(write.Execute())
}

// StartSync returns the write of the buffered records, or nil if there are none. It
// does not wait for the disk. The caller passes the write to Write.Execute or to an
// AsyncWriter, and its result to FinishSync, before it starts another.
func (l *Log) StartSync() (*Write, error) {
	batch, start, err := l.takeBatch()
	if err != nil || len(batch) == 0 {
		return nil, err
	}
	end := start + Position(len(batch))
	if batch = finishBatch(batch, l.segments.logID, start); l.segments.directory.isDirect {
		batch = alignToBlock(batch)
	}
	l.write = Write{log: l, batch: batch, start: start, end: end, reservation: l.segments.reserveSpace(start, len(batch))}
	if file := l.write.openedFile; file != nil {
		err := l.closeFile()
		if l.file, l.fileNumber = file, l.write.target.number; err != nil {
			_, err = l.FinishSync(err)
			return nil, err
		}
	}
	return &l.write, nil
}

func (l *Log) takeBatch() (batch []byte, start Position, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil || len(l.batch) == 0 {
		return nil, 0, l.failure
	}
	batch, start = l.batch, l.batchStart
	l.batch, l.freeBuffer = l.freeBuffer, nil
	l.batchStart += Position(countStoredBytes(len(batch)))
	return batch, start, nil
}

func (w *Write) isFileOpen() bool { return w.log.file != nil && w.log.fileNumber == w.target.number }

// Execute blocks until the write is durable.
func (w *Write) Execute() error {
	l := w.log
	if !w.isFileOpen() {
		if err := l.closeFile(); err != nil {
			return err
		}
		file, err := l.segments.directory.openSegment(w.target.number)
		if err != nil {
			return err
		}
		l.file, l.fileNumber = file, w.target.number
	}
	return writeDurably(l.file, w.batch, w.offset)
}

// FinishSync takes the result of the started write and returns the position of the
// last durable record. It writes only to the page cache.
func (l *Log) FinishSync(writeErr error) (Position, error) {
	write := l.write
	l.write = Write{}
	if writeErr != nil {
		err := fmt.Errorf("sync log at position=%d: %w", write.start, writeErr)
		l.recordFailure(err)
		return l.durableEnd, err
	}
	// Truncate keeps the recorded batch only if it is recorded before markDurable.
	l.recordDurableBatch(makeBatchID(write.end, getBodyChecksum(write.batch)))
	l.segments.markDurable(write.target, write.end)
	l.durableEnd = write.end
	if cap(write.batch) <= maxRetainedBufferBytes {
		invariants.PoisonBytes(write.batch)
		l.freeBuffer = write.batch[:0]
	}
	if l.endMarker != nil {
		l.endMarker.recordSync()
	}
	l.updateRunRecord()
	l.segments.ensureSpare()
	return write.end, nil
}
