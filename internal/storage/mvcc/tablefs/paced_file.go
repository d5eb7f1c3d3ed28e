package tablefs

import (
	"bufio"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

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
	return &pacedFile{File: file, writer: bufio.NewWriterSize(&pieceWriter{file: file, waitForWrite: waitForWrite}, PieceBytes)}
}

func (f *pacedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

func (f *pacedFile) Sync() error { return errors.Join(f.writer.Flush(), f.File.Sync()) }

func (f *pacedFile) Close() error { return errors.Join(f.writer.Flush(), f.File.Close()) }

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
