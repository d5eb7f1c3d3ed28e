package raftlog

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrNoSharedMemory means that a run has started, but only its RunRecord can prove its continuity if it is killed.
var ErrNoSharedMemory = errors.New("shared memory is unavailable")

// ErrNoRunRecord means that a run has started, but the host has no RunRecord of the log.
var ErrNoRunRecord = errors.New("the host cannot keep a record of the run")

// StartRun makes the log record its end from now on, in place of the records of the
// previous run. The caller must first have made durable what it concluded from those.
func (l *Log) StartRun() error {
	var sharedErr error
	l.sharedWord, l.releaseSharedWord, sharedErr = l.sharedMemory.CreateWord(l.segments.logID, uint64(l.lastBatch)^l.sharedWordMask)
	// createEndMarker makes the removal durable.
	err := l.segments.directory.removeIfPresent(cleanStopName)
	if err == nil {
		l.endMarker, err = createEndMarker(l.segments)
	}
	if err != nil {
		return fmt.Errorf("start a run of the log: %w", err)
	} else if sharedErr != nil {
		return fmt.Errorf("%w: %w", ErrNoSharedMemory, sharedErr)
	}
	return nil
}

// RecordRun replaces the RunRecord, after StartRun and before the next sync. persist must make runID
// the PreviousRunID of the next Open. The record has both IDs meanwhile, so a crash leaves a matching one.
func (l *Log) RecordRun(previousRunID, runID uint64, persist func() error) error {
	recordErr := l.createRunRecord([2]uint64{previousRunID, runID})
	if recordErr == nil {
		l.setSharedWordMask(0)
	}
	if err := persist(); err != nil {
		return err
	}
	if recordErr == nil {
		if recordErr = l.createRunRecord([2]uint64{runID, runID}); recordErr == nil {
			return nil
		}
	}
	if _, found := l.hostStorage.ReadRecord(l.segments.logID); found {
		return fmt.Errorf("replace the record of the previous run, with which an outdated snapshot would pass as current: %w", recordErr)
	}
	l.setSharedWordMask(unrecordedRunMask)
	return fmt.Errorf("%w: %w", ErrNoRunRecord, recordErr)
}

func (l *Log) setSharedWordMask(mask uint64) {
	l.sharedWordMask = mask
	l.recordDurableBatch(l.lastBatch)
}

func (l *Log) createRunRecord(runIDs [2]uint64) (err error) {
	if err := l.closeRunRecord(); err != nil {
		return err
	}
	l.runRecord, err = l.hostStorage.CreateRecord(l.segments.logID, runIDs, l.durableEnd)
	return err
}

func (l *Log) updateRunRecord() {
	if l.runRecord != nil {
		l.runRecord.SetEnd(l.durableEnd)
	}
}

func (l *Log) closeRunRecord() error {
	record := l.runRecord
	if l.runRecord = nil; record == nil {
		return nil
	}
	return record.Close()
}

// recordDurableBatch runs in each sync, and does no I/O.
func (l *Log) recordDurableBatch(id batchID) {
	if l.lastBatch = id; l.sharedWord != nil {
		l.sharedWord.Store(uint64(id) ^ l.sharedWordMask)
	}
}

func (l *Log) closeRun() (err error) {
	if l.endMarker != nil {
		err = l.endMarker.close(false)
	}
	if l.releaseSharedWord != nil {
		err = errors.Join(err, l.releaseSharedWord())
	}
	l.sharedWord, l.releaseSharedWord = nil, nil
	return errors.Join(err, l.closeRunRecord())
}

// RecordCleanStop ends the writes of a run. It does nothing before StartRun or after a
// failure. An error loses no record, and the caller must still call Close.
func (l *Log) RecordCleanStop() error {
	if wasHealthy := l.recordFailure(ErrClosed); !wasHealthy || l.endMarker == nil {
		return nil
	}
	l.segments.close()
	d := l.segments.directory
	err := errors.Join(l.endMarker.close(true), d.advanceModificationTimes(), l.closeRunRecord())
	cleanStop, _ := l.encodeCleanStop(l.lastBatch) // checkContinuity accepts no record with an unidentified file.
	return errors.Join(err, d.replaceFile(cleanStopName, cleanStop))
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
