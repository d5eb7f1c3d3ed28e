package cli

import (
	"bytes"
	"context"
	"io"
	"time"
)

// interruptedWriteTimeout lets a consumer that still reads get the rest of a line.
const interruptedWriteTimeout = time.Second

// interruptibleWriter abandons a write that stays blocked after ctx has ended,
// because a write to a pipe or terminal cannot be cancelled.
type interruptibleWriter struct {
	ctx    context.Context
	output io.Writer
	// err fails all writes after an abandoned one.
	err error
}

func (w *interruptibleWriter) Write(data []byte) (int, error) {
	if w.err != nil {
		return 0, w.err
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
			w.err = context.Cause(w.ctx)
			return 0, w.err
		}
	}
	return byteCount, err
}
