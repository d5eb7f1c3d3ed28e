package cli

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	maxQueuedLogBytes = 1 << 20
	// logFlushTimeout is how long a blocked output may delay the exit of the process.
	logFlushTimeout = time.Second
)

// logQueue is a writer that never blocks or fails, so the reader of a node's log
// cannot stall an event loop. Each Write is one line. Beyond maxQueuedLogBytes
// it drops lines, and reports their count once the output accepts data again.
type logQueue struct {
	output io.Writer

	mutex            sync.Mutex
	lines            [][]byte
	queuedBytes      int
	droppedLineCount int
	// drained is non-nil while writeQueuedLines runs, which closes it.
	drained chan struct{}
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes >= maxQueuedLogBytes {
		q.droppedLineCount++
		return len(line), nil
	}
	q.lines, q.queuedBytes = append(q.lines, bytes.Clone(line)), q.queuedBytes+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeQueuedLines()
	}
	return len(line), nil
}

// writeQueuedLines writes each line separately, so that processes which share a
// pipe do not interleave within a line.
func (q *logQueue) writeQueuedLines() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.lines) > 0 {
		lines, droppedLineCount := q.lines, q.droppedLineCount
		q.lines, q.queuedBytes, q.droppedLineCount = nil, 0, 0
		q.mutex.Unlock()
		for _, line := range lines {
			// No other output exists on which to report a failure.
			_, _ = q.output.Write(line)
		}
		if droppedLineCount > 0 {
			slog.New(slog.NewTextHandler(q.output, nil)).Warn("dropped log lines, because the output was blocked", "dropped_line_count", droppedLineCount)
		}
		q.mutex.Lock()
	}
	close(q.drained)
	q.drained = nil
}

// waitUntilDrained returns once the queued lines are written, or after timeout.
func (q *logQueue) waitUntilDrained(timeout time.Duration) {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
