package mvcc

import (
	"bufio"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/cpuyield"
)

const maxTimerLateness = 2 * time.Millisecond

// pacedFS writes tables to the disk in small, evenly spaced pieces. A sync of
// the Raft log waits for whatever is queued on the same disk, so a table that is
// written at once delays commits by tens of milliseconds.
type pacedFS struct {
	vfs.FS
	pieceBytes int
	// getBytesPerSecond returns the present pace of a flush's table or a compaction's.
	getBytesPerSecond func(isFlush bool) int64
	// isBehind reports that the writes must not wait.
	isBehind func() bool
}

// Create implements vfs.FS.
func (fs *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !isTableName(name) || file.Fd() == vfs.InvalidFd {
		return file, err
	}
	return &bufferedFile{File: file, writer: bufio.NewWriterSize(&pacedWriter{fs: fs, file: file, isFlush: strings.HasPrefix(fs.PathBase(name), stagedTablePrefix)}, fs.pieceBytes)}, nil
}

// pacedWriter starts the write-back of each piece, and waits before the next.
type pacedWriter struct {
	fs           *pacedFS
	file         vfs.File
	isFlush      bool
	writtenBytes int64
	nextWriteAt  time.Time
	// lacksWriteBack is set if the system can only sync the whole file.
	lacksWriteBack bool
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, w.fs.pieceBytes) {
		if !w.fs.isBehind() {
			time.Sleep(time.Until(w.nextWriteAt))
		}
		// The next wait is shorter by as much as the timer was late.
		if lateness := time.Since(w.nextWriteAt); lateness < 0 || lateness > maxTimerLateness {
			w.nextWriteAt = time.Now()
		}
		w.nextWriteAt = w.nextWriteAt.Add(time.Duration(len(piece)) * time.Second / time.Duration(w.fs.getBytesPerSecond(w.isFlush)))
		_, err := w.file.Write(piece)
		w.writtenBytes += int64(len(piece))
		if err == nil && len(piece) == w.fs.pieceBytes && !w.lacksWriteBack {
			w.lacksWriteBack, err = w.file.SyncTo(w.writtenBytes)
		}
		if err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// bufferedFile is a new table, which Pebble only appends to, syncs and closes.
// It joins Pebble's writes, one or two per block, into pieces. They are also the
// points at which a flush or a compaction yields its core.
type bufferedFile struct {
	vfs.File
	writer  *bufio.Writer
	yielder cpuyield.Yielder
}

func (f *bufferedFile) Write(data []byte) (int, error) {
	f.yielder.YieldIfDue()
	return f.writer.Write(data)
}

func (f *bufferedFile) Sync() error { return errors.Join(f.writer.Flush(), f.File.Sync()) }

func (f *bufferedFile) SyncData() error { return errors.Join(f.writer.Flush(), f.File.SyncData()) }

// SyncTo promises no durability, and pacedWriter already starts the write-back.
func (f *bufferedFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *bufferedFile) Close() error { return errors.Join(f.writer.Flush(), f.File.Close()) }
