package mvcc

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// bufferedFS merges the writes to a table, which Pebble issues one or two per
// block, into fewer system calls.
type bufferedFS struct {
	vfs.FS
	bufferBytes int
}

// Create implements vfs.FS.
func (fs bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !isTableName(name) {
		return file, err
	}
	return bufferedFile{File: file, writer: bufio.NewWriterSize(file, fs.bufferBytes)}, nil
}

// bufferedFile is a new table, which Pebble only appends to, syncs and closes.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

func (f bufferedFile) Sync() error { return errors.Join(f.writer.Flush(), f.File.Sync()) }

func (f bufferedFile) SyncData() error { return errors.Join(f.writer.Flush(), f.File.SyncData()) }

func (f bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.writer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f bufferedFile) Close() error { return errors.Join(f.writer.Flush(), f.File.Close()) }
