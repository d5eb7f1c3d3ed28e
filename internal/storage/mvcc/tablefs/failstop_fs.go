package tablefs

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// failStopFS rejects all writes once the store has failed. The disk then stays
// as a crash would leave it, so Pebble may keep running until Close:
// it cannot retry a failed sync or delete a live table.
//
// Pebble handles a failed write of a table, but a failed update of the manifest
// makes it panic. So the errors of other files, of directory syncs, of renames and
// of removals go only to the latch, and Pebble's memory stays consistent. Open and
// each ingestion check the latch last, so they report them.
type failStopFS struct {
	vfs.FS
	latch *Latch
}

func newFailStopFS(fs vfs.FS, latch *Latch) failStopFS {
	rejectWrites := func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return latch.GetError()
	}
	return failStopFS{FS: errorfs.Wrap(fs, errorfs.InjectorFunc(rejectWrites)), latch: latch}
}

// Create implements vfs.FS.
func (fs failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if IsTableName(name) {
		return file, err
	}
	if err != nil {
		_ = fs.latch.RecordError(err)
		file = vfs.NewMemFile(nil)
	}
	return latchedFile{File: file, latch: fs.latch}, nil
}

// OpenDir implements vfs.FS.
func (fs failStopFS) OpenDir(name string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return latchedFile{File: directory, latch: fs.latch}, nil
}

// Rename implements vfs.FS.
func (fs failStopFS) Rename(oldName, newName string) error {
	_ = fs.latch.RecordError(fs.FS.Rename(oldName, newName))
	return nil
}

// Remove implements vfs.FS.
func (fs failStopFS) Remove(name string) error {
	err := fs.FS.Remove(name)
	if errors.Is(err, os.ErrNotExist) {
		return err
	}
	_ = fs.latch.RecordError(err)
	return nil
}

// latchedFile reports errors to the latch instead of the caller.
type latchedFile struct {
	vfs.File
	latch *Latch
}

func (f latchedFile) Write(data []byte) (int, error) {
	if f.latch.GetError() == nil {
		_, err := f.File.Write(data)
		_ = f.latch.RecordError(err)
	}
	return len(data), nil
}

func (f latchedFile) Close() error {
	_ = f.latch.RecordError(f.File.Close())
	return nil
}

func (f latchedFile) Sync() error {
	if f.latch.GetError() == nil {
		_ = f.latch.RecordError(f.File.Sync())
	}
	return nil
}
