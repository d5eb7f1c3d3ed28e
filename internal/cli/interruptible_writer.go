package cli

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"os"
	"sync/atomic"
	"time"
)

const (
	// interruptedWriteTimeout is how long a consumer may take for one piece after an interruption.
	interruptedWriteTimeout = time.Second
	// maxPieceBytes is the largest write that a pipe takes either whole or not at all.
	maxPieceBytes = 4096
)

// interruptibleWriter abandons a write that makes no progress after ctx has ended,
// because a write to a pipe or terminal cannot be cancelled.
type interruptibleWriter struct {
	ctx    context.Context
	output io.Writer
	// Writes fail at once while blockedCount abandoned ones have not ended.
	blockedCount atomic.Int32
}

func (w *interruptibleWriter) Write(data []byte) (int, error) {
	if w.blockedCount.Load() > 0 {
		return 0, context.Cause(w.ctx)
	}
	var byteCount int
	var err error
	var isAbandoned atomic.Bool
	finished, progressed := make(chan struct{}), make(chan struct{}, 1)
	data = bytes.Clone(data) // An abandoned write outlives this call.
	go func() {
		defer close(finished)
		isFile := isRegularFile(w.output)
		for byteCount < len(data) && err == nil && !isAbandoned.Load() {
			piece := data[byteCount:]
			if !isFile {
				piece = cutPiece(piece)
			}
			var pieceBytes int
			pieceBytes, err = w.output.Write(piece)
			byteCount += pieceBytes
			select {
			case progressed <- struct{}{}:
			default:
			}
		}
	}()
	select {
	case <-finished:
	case <-w.ctx.Done():
	}
	for {
		select {
		case <-finished:
			return byteCount, err
		case <-progressed:
		case <-time.After(interruptedWriteTimeout):
			isAbandoned.Store(true)
			w.blockedCount.Add(1)
			go func() {
				<-finished
				w.blockedCount.Add(-1)
			}()
			return 0, context.Cause(w.ctx)
		}
	}
}

// cutPiece ends after a line if it can, so that an abandoned write leaves whole lines.
func cutPiece(data []byte) []byte {
	if len(data) <= maxPieceBytes {
		return data
	}
	return data[:cmp.Or(bytes.LastIndexByte(data[:maxPieceBytes], '\n')+1, maxPieceBytes)]
}

// isRegularFile reports whether output has no consumer to wait for.
func isRegularFile(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}
