package tablefs

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readStallFS finds reads of tables that do not return. It times single calls of the file system, so neither
// a queue of requests nor a long scan looks like a stall. A read only counts itself in the current
// generation, and a measurement starts a new generation once the previous one has no read left.
type readStallFS struct {
	vfs.FS
	totalReadCount atomic.Uint64
	generation     atomic.Uint32
	// readCounts is indexed by the lowest bit of the generation.
	readCounts          [2]atomic.Int32
	generationStartedAt time.Duration
}

// Open implements vfs.FS.
func (fs *readStallFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !IsTableName(path) {
		return fs.FS.Open(path, options...)
	}
	defer fs.countRead().Add(-1)
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return readStallFile{File: file, fs: fs}, nil
}

// countRead returns the counter that the end of the read must decrement.
func (fs *readStallFS) countRead() *atomic.Int32 {
	counter := &fs.readCounts[fs.generation.Load()&1]
	counter.Add(1)
	return counter
}

type readStallFile struct {
	vfs.File
	fs *readStallFS
}

func (f readStallFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.totalReadCount.Add(1)
	defer f.fs.countRead().Add(-1)
	return f.File.ReadAt(buffer, offset)
}

// CountTableReads returns the number of reads of tables so far.
func (fs *FS) CountTableReads() uint64 { return fs.reads.totalReadCount.Load() }

// MeasureReadStall returns the age of the oldest unfinished read of a table, or less. One goroutine calls it periodically.
func (fs *FS) MeasureReadStall(now time.Duration) time.Duration {
	reads := fs.reads
	if next := reads.generation.Load() + 1; reads.readCounts[next&1].Load() == 0 {
		reads.generation.Store(next)
		reads.generationStartedAt = now
	}
	return now - reads.generationStartedAt
}
