package transport

import (
	"bytes"
	"sync"
)

const (
	// maxQueueBytes limits a queue, beside one frame above largeFrameBytes. Small
	// frames would otherwise starve that frame, or be dropped and cause its re-sending.
	maxQueueBytes   = 80 << 20
	largeFrameBytes = maxQueueBytes / 2
	// maxRetainedBufferBytes bounds each buffer of an idle connection.
	maxRetainedBufferBytes = 512 << 10
	// A caller of flush makes at most maxInlineWriteCount writes of at most
	// maxInlineWriteBytes. A writer goroutine takes over the rest.
	maxInlineWriteBytes = 256 << 10
	maxInlineWriteCount = 2
)

// sendQueue holds the encoded frames of one outbound connection. They move from
// ready to writing, and the goroutine that sets flushing writes for all.
type sendQueue struct {
	transport    *Transport
	crossesZones bool

	mutex      sync.Mutex
	writer     *socketWriter // nil during the dial
	closed     bool
	writeError error
	progress   deliveryProgress

	ready    bytes.Buffer
	writing  bytes.Buffer // the flushing goroutine reads its bytes without the mutex
	flushing bool
	// exemptBytes is the size of the frame that does not count against maxQueueBytes.
	exemptBytes int
}

// sendFrame returns false if it dropped frame.
func (q *sendQueue) sendFrame(frame []byte) bool {
	timing := encodeTiming(q.transport.sampleDelay(q.crossesZones))
	q.mutex.Lock()
	if len(frame) > largeFrameBytes && q.exemptBytes == 0 {
		q.exemptBytes = len(frame)
	}
	if q.closed || q.ready.Len()+q.writing.Len()+frameHeaderBytes+len(frame)+len(timing) > maxQueueBytes+q.exemptBytes {
		q.mutex.Unlock()
		return false
	}
	q.ready.Grow(frameHeaderBytes + len(frame) + len(timing))
	q.ready.Write(appendPayload(q.ready.AvailableBuffer(), frame, timing[:]))
	q.mutex.Unlock()
	q.flush()
	return true
}

// attachWriter sends the frames that waited for the dial.
func (q *sendQueue) attachWriter(writer *socketWriter) {
	q.mutex.Lock()
	q.writer = writer
	q.mutex.Unlock()
	q.flush()
}

// flush writes the ready frames without blocking, unless another goroutine is flushing.
func (q *sendQueue) flush() {
	q.mutex.Lock()
	if q.flushing || q.writer == nil {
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
	if q.progress.writtenBytes += uint64(writtenBytes); !q.progress.isChecked {
		q.updateCheck()
	}
	q.writing.Next(writtenBytes)
	if q.writing.Len() == 0 {
		shrinkIfEmpty(&q.writing)
		q.writing, q.ready = q.ready, q.writing
	}
	if q.writing.Len()+q.ready.Len() <= largeFrameBytes {
		q.exemptBytes = 0
	}
	q.flushing = q.writing.Len() > 0
	return q.writing.Bytes()
}

func (q *sendQueue) getWriteError() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.writeError
}

// close drops the queued frames and rejects new ones.
func (q *sendQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.closed = true
	q.ready, q.writing = bytes.Buffer{}, bytes.Buffer{}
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
