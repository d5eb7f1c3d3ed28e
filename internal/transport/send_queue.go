package transport

import (
	"bytes"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/poller"
)

const (
	maxQueueBytes = MaxFrameBytes + 16<<20
	// maxRetainedBufferBytes bounds each buffer of an idle connection.
	maxRetainedBufferBytes = 512 << 10
	// A caller of flush makes at most maxInlineWriteCount writes of at most
	// maxInlineWriteBytes. A writer goroutine takes over the rest.
	maxInlineWriteBytes = 256 << 10
	maxInlineWriteCount = 2
)

// streamOffset counts the bytes that a sendQueue has accepted.
type streamOffset uint64

// sendQueue holds the encoded frames of one outbound connection. They move from
// held to ready to writing, and the goroutine that sets flushing writes for all.
type sendQueue struct {
	transport *Transport
	// firstLine delays the frames that waited for the dial.
	firstLine *delayLine

	mutex        sync.Mutex
	writer       *socketWriter // nil during the dial
	crossesZones bool
	closed       bool
	writeError   error

	held      bytes.Buffer // waiting for the dial or the delay line
	heldStart streamOffset
	lastDue   time.Duration // of the last held frame, on the delay line's clock
	ready     bytes.Buffer
	writing   bytes.Buffer // the flushing goroutine reads its bytes without the mutex
	flushing  bool
}

// sendFrame returns false if it dropped frame.
func (q *sendQueue) sendFrame(frame []byte, line *delayLine) bool {
	header := encodeFrameHeader(frame)
	q.mutex.Lock()
	if q.closed || q.held.Len()+q.ready.Len()+q.writing.Len()+len(header)+len(frame) > maxQueueBytes {
		q.mutex.Unlock()
		return false
	}
	delay := q.transport.drawDelay(q.crossesZones)
	target := &q.held
	if q.writer != nil && delay <= 0 && q.held.Len() == 0 {
		target = &q.ready
	}
	target.Write(header[:])
	target.Write(frame)
	if target == &q.held && q.writer != nil {
		q.scheduleRelease(line, delay)
	}
	q.mutex.Unlock()
	if target == &q.ready {
		q.flush()
	}
	return true
}

// attachWriter starts the delay of the frames that waited for the dial.
func (q *sendQueue) attachWriter(writer *socketWriter, crossesZones bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.writer, q.crossesZones = writer, crossesZones
	q.scheduleRelease(q.firstLine, q.transport.drawDelay(crossesZones))
}

// scheduleRelease delays the held frames that have no release yet. It requires q.mutex.
func (q *sendQueue) scheduleRelease(line *delayLine, delay time.Duration) {
	q.lastDue = max(q.lastDue, poller.ReadClock()+delay)
	line.schedule(release{due: q.lastDue, queue: q, end: q.heldStart + streamOffset(q.held.Len())})
}

// releaseFrames makes the held frames before end ready.
func (q *sendQueue) releaseFrames(end streamOffset) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.closed || end <= q.heldStart {
		return
	}
	if byteCount := int(end - q.heldStart); byteCount == q.held.Len() && q.ready.Len() == 0 {
		q.held, q.ready = q.ready, q.held
	} else {
		q.ready.Write(q.held.Next(byteCount))
	}
	q.heldStart = end
	shrinkIfEmpty(&q.held)
}

// flush writes the ready frames without blocking, unless another goroutine is flushing.
func (q *sendQueue) flush() {
	q.mutex.Lock()
	if q.flushing {
		q.mutex.Unlock()
		return
	}
	data := q.advanceFlush(0, nil)
	q.mutex.Unlock()
	for range maxInlineWriteCount {
		if len(data) == 0 || len(data) > maxInlineWriteBytes {
			break
		}
		data = q.writeAndAdvance(data, q.writer.writeWithoutBlocking)
	}
	if len(data) > 0 {
		q.startWriter(data)
	}
}

func (q *sendQueue) startWriter(data []byte) {
	q.transport.startTask(func() {
		for len(data) > 0 {
			data = q.writeAndAdvance(data, q.writer.writeWithTimeout)
		}
	})
}

func (q *sendQueue) writeAndAdvance(data []byte, write func([]byte) (int, error)) (next []byte) {
	writtenBytes, err := write(data)
	if err != nil {
		// The link notices the closed socket after the error is recorded.
		defer q.writer.abort()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.advanceFlush(writtenBytes, err)
}

// advanceFlush records the result of a write and returns the bytes to write
// next. The caller is flushing for as long as there are any. It requires q.mutex.
func (q *sendQueue) advanceFlush(writtenBytes int, err error) (next []byte) {
	if err != nil {
		q.closed, q.writeError = true, err
	}
	if q.closed {
		return nil
	}
	q.writing.Next(writtenBytes)
	if q.writing.Len() == 0 {
		shrinkIfEmpty(&q.writing)
		q.writing, q.ready = q.ready, q.writing
	}
	q.flushing = q.writing.Len() > 0
	return q.writing.Bytes()
}

func (q *sendQueue) getWriteError() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.writeError
}

// close drops the queued frames and refuses new ones.
func (q *sendQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.closed = true
	q.held, q.ready, q.writing = bytes.Buffer{}, bytes.Buffer{}, bytes.Buffer{}
}

func shrinkIfEmpty(buffer *bytes.Buffer) {
	if buffer.Len() > 0 {
		return
	}
	buffer.Reset()
	if buffer.Cap() > maxRetainedBufferBytes {
		*buffer = bytes.Buffer{}
	}
}
