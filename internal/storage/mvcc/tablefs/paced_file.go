package tablefs

import (
	"bufio"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/bufferpool"
)

// BufferPool has the buffers with which whole tables are checked.
var BufferPool bufferpool.WeakPool

// pieceBuffers has the writers of closed files.
var pieceBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, PieceBytes) }}

// pacedFile is a new table, which goes to the disk in small pieces. A sync of the Raft
// log waits for whatever is queued on the same disk, so a table that is written at once
// delays commits by tens of milliseconds.
type pacedFile struct {
	vfs.File
	writer *bufio.Writer
}

// NewPacedFile calls waitForWrite, if that is not nil, before each piece. A file in memory has none.
func NewPacedFile(file vfs.File, waitForWrite func(byteCount int)) vfs.File {
	if file.Fd() == vfs.InvalidFd {
		return file
	}
	writer := pieceBuffers.Get().(*bufio.Writer)
	writer.Reset(&pieceWriter{file: file, waitForWrite: waitForWrite})
	return &pacedFile{File: file, writer: writer}
}

func (f *pacedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

func (f *pacedFile) Sync() error { return errors.Join(f.writer.Flush(), f.File.Sync()) }

// Close may be called once.
func (f *pacedFile) Close() error {
	err := errors.Join(f.writer.Flush(), f.File.Close())
	f.writer.Reset(nil)
	pieceBuffers.Put(f.writer)
	f.writer = nil
	return err
}

// pieceWriter starts the write-back of each piece.
type pieceWriter struct {
	file         vfs.File
	waitForWrite func(byteCount int)
	writtenBytes int64
	// lacksWriteBack is set if the system can only sync the whole file.
	lacksWriteBack bool
}

func (w *pieceWriter) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, PieceBytes) {
		if w.waitForWrite != nil {
			w.waitForWrite(len(piece))
		}
		_, err := w.file.Write(piece)
		w.writtenBytes += int64(len(piece))
		if err == nil && len(piece) == PieceBytes && !w.lacksWriteBack {
			w.lacksWriteBack, err = w.file.SyncTo(w.writtenBytes)
		}
		if err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
