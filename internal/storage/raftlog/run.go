package raftlog

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrNoSharedMemory means that a run has started, but will have no proof of continuity if it is killed.
var ErrNoSharedMemory = errors.New("shared memory is unavailable")

// StartRun makes the log record its end from now on, in place of the records of the
// previous run. The caller must first have made durable what it concluded from those.
func (l *Log) StartRun() error {
	var sharedErr error
	l.sharedWord, l.releaseSharedWord, sharedErr = l.sharedMemory.CreateWord(l.segments.logID, uint64(l.lastBatch))
	// createEndMarker makes the removal durable.
	err := l.segments.directory.removeIfPresent(cleanStopName)
	if err == nil {
		l.endMarker, err = createEndMarker(l.segments, l.runAfter)
	}
	if err != nil {
		return fmt.Errorf("start a run of the log: %w", err)
	} else if sharedErr != nil {
		return fmt.Errorf("%w: %w", ErrNoSharedMemory, sharedErr)
	}
	return nil
}

// recordDurableBatch runs in each sync, and does no I/O.
func (l *Log) recordDurableBatch(id batchID) {
	if l.lastBatch = id; l.sharedWord != nil {
		l.sharedWord.Store(uint64(id))
	}
}

func (l *Log) closeRun() (err error) {
	if l.sharedWord != nil {
		l.sharedWord, err = nil, l.releaseSharedWord()
	}
	if l.endMarker != nil {
		err = errors.Join(err, l.endMarker.close(false))
	}
	return err
}

// RecordCleanStop ends the writes of a run. It does nothing before StartRun or after a
// failure. An error loses no record, and the caller must still call Close.
func (l *Log) RecordCleanStop() error {
	if wasHealthy := l.recordFailure(ErrClosed); !wasHealthy || l.endMarker == nil {
		return nil
	}
	l.segments.close()
	d := l.segments.directory
	err := errors.Join(l.endMarker.close(true), d.advanceModificationTimes())
	return errors.Join(err, d.replaceFile(cleanStopName, l.encodeCleanStop(l.lastBatch)))
}

// advanceModificationTimes makes every file differ from its earlier states for a copy tool
// that compares whole seconds, as rsync does. Other file systems than the disk have no such times.
func (d directory) advanceModificationTimes() error {
	if d.fs != vfs.Default {
		return nil
	}
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		info, fileErr := entry.Info()
		if fileErr == nil {
			fileErr = os.Chtimes(d.getPath(entry.Name()), time.Time{}, info.ModTime().Add(time.Second))
		}
		err = errors.Join(err, fileErr)
	}
	return err
}
