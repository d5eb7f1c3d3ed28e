package cli

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"time"
)

// interruptedWriteTimeout lets a consumer that still reads get the rest of a line.
const interruptedWriteTimeout = time.Second

// interruptibleWriter abandons a write that stays blocked after ctx has ended,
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
	finished := make(chan struct{})
	data = bytes.Clone(data) // An abandoned write outlives this call.
	go func() {
		defer close(finished)
		byteCount, err = w.output.Write(data)
	}()
	select {
	case <-finished:
	case <-w.ctx.Done():
		select {
		case <-finished:
		case <-time.After(interruptedWriteTimeout):
			w.blockedCount.Add(1)
			go func() {
				<-finished
				w.blockedCount.Add(-1)
			}()
			return 0, context.Cause(w.ctx)
		}
	}
	return byteCount, err
}
