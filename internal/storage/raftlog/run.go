package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrNoSharedMemory means that a run has started, but will have no proof of continuity if it is killed.
var ErrNoSharedMemory = errors.New("shared memory is unavailable")

// StartRun makes the log record its end from now on, in place of the records of the
// previous run. The caller must first have made durable what it concluded from those.
func (l *Log) StartRun() error {
	sharedEnd, endErr := l.createSharedWord(getMarkerWordID(l.segments.logID), 0)
	var batchErr error
	l.sharedWord, batchErr = l.createSharedWord(l.segments.logID, uint64(l.lastBatch))
	// createEndMarker makes the removal durable.
	err := l.segments.directory.removeIfPresent(cleanStopName)
	if err == nil {
		l.endMarker, err = createEndMarker(l.segments, l.runAfter, sharedEnd)
	}
	if err != nil {
		return fmt.Errorf("start a run of the log: %w", err)
	} else if sharedErr := cmp.Or(batchErr, endErr); sharedErr != nil {
		return fmt.Errorf("%w: %w", ErrNoSharedMemory, sharedErr)
	}
	return nil
}

func (l *Log) createSharedWord(id, value uint64) (*atomic.Uint64, error) {
	word, release, err := l.sharedMemory.CreateWord(id, value)
	if err == nil {
		l.releaseSharedWords = append(l.releaseSharedWords, release)
	}
	return word, err
}

// RecordRunNumber stores the number of this run outside the log's volume. The volume must durably
// have runNumber, so that only a rollback can make a later run use it again.
func (l *Log) RecordRunNumber(runNumber uint64) error {
	if runNumber <= 1 {
		return nil // No earlier state of the log exists.
	}
	return l.hostStorage.WriteWord(l.segments.logID, runNumber)
}

// IsRunNumberUsed reports whether this host has recorded runNumber or a later one.
func (l *Log) IsRunNumberUsed(runNumber uint64) bool {
	recorded, found := l.hostStorage.ReadWord(l.segments.logID)
	return found && recorded >= runNumber
}

// recordDurableBatch runs in each sync, and does no I/O.
func (l *Log) recordDurableBatch(id batchID) {
	if l.lastBatch = id; l.sharedWord != nil {
		l.sharedWord.Store(uint64(id))
	}
}

func (l *Log) closeRun() (err error) {
	if l.endMarker != nil {
		err = l.endMarker.close(false) // It precedes the release of its word.
	}
	for _, release := range l.releaseSharedWords {
		err = errors.Join(err, release())
	}
	l.sharedWord, l.releaseSharedWords = nil, nil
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
