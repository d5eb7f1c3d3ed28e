package raftlog

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// StartRun makes the log record its end from now on, in place of the records of the
// previous run. The caller must first have made durable what it concluded from those.
func (l *Log) StartRun() (err error) {
	if l.endMarker, err = createEndMarker(l.segments, l.runLater); err != nil {
		return fmt.Errorf("start a run of the log: %w", err)
	}
	return nil
}

// RecordCleanStop ends the writes of a run. It does nothing before StartRun or after a
// failure. An error loses no record, and the caller must still call Close.
func (l *Log) RecordCleanStop() error {
	if wasHealthy := l.recordFailure(ErrClosed); !wasHealthy || l.endMarker == nil {
		return nil
	}
	l.segments.close()
	return errors.Join(l.endMarker.close(true), l.segments.directory.advanceModificationTimes())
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
