package transport

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/bufferpool"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
)

const (
	// maxQueueBytes limits a queue, beside one frame above largeFrameBytes. Small
	// frames would otherwise starve that frame, or be dropped and cause its re-sending.
	maxQueueBytes   = 80 << 20
	largeFrameBytes = maxQueueBytes / 2
	// maxRetainedBufferBytes bounds each buffer of an idle connection.
	maxRetainedBufferBytes = 512 << 10
	// A caller of flushAndUnlock makes at most maxInlineWriteCount writes of at most
	// maxInlineWriteBytes. A writer goroutine takes over the rest.
	maxInlineWriteBytes = 256 << 10
	maxInlineWriteCount = 2
)

// sendQueue holds the outgoing frames of one connection. They move from
// ready to writing, and the goroutine that sets flushing writes for all.
type sendQueue struct {
	transport *Transport
	// The link sets isUsed and crossesZones under its mutex, before the first frame.
	isUsed, crossesZones bool
	// sentCount counts the queued frames, without reports.
	sentCount atomic.Uint64

	mutex sync.Mutex
	// socket and onSent are nil during the dial.
	socket *poller.Socket
	onSent func()
	closed bool

	ready    bytes.Buffer
	writing  bytes.Buffer // the flushing goroutine reads its bytes without the mutex
	flushing bool
	// exemptBytes is the size of the frame that does not count against maxQueueBytes.
	exemptBytes         int
	writtenBytes        uint64
	paddedAt, noticedAt time.Time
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
	q.appendToReady(frame, timing[:])
	q.finishSendAndUnlock(1)
	return true
}

func (q *sendQueue) finishSendAndUnlock(frameCount uint64) {
	if q.sentCount.Add(frameCount); q.onSent != nil {
		q.onSent()
	}
	q.flushAndUnlock()
}

// sendReport is exempt from maxQueueBytes, so a full queue does not look like a stall.
func (q *sendQueue) sendReport(report []byte) {
	q.mutex.Lock()
	q.appendToReady(report, nil)
	q.flushAndUnlock()
}

func (q *sendQueue) appendToReady(body, trailer []byte) {
	byteCount := frameHeaderBytes + len(body) + len(trailer)
	if byteCount >= bufferpool.MinLargeBytes && byteCount > q.ready.Available() {
		q.ready = *bytes.NewBuffer(bufferpool.GrowLarge(q.ready.Bytes(), byteCount))
	}
	q.ready.Grow(byteCount)
	q.ready.Write(appendPayload(q.ready.AvailableBuffer(), body, trailer))
}

// attachSocket sends the frames that waited for the dial. It calls onSent for them, and after each later one.
func (q *sendQueue) attachSocket(socket *poller.Socket, onSent func()) {
	q.mutex.Lock()
	q.socket, q.onSent = socket, onSent
	onSent()
	q.flushAndUnlock()
}

// flushAndUnlock writes the ready frames without blocking, unless another goroutine is flushing.
func (q *sendQueue) flushAndUnlock() {
	if q.flushing || q.socket == nil {
		q.mutex.Unlock()
		return
	}
	data := q.advanceFlush(0, nil)
	q.mutex.Unlock()
	for range maxInlineWriteCount {
		if len(data) == 0 || len(data) > maxInlineWriteBytes {
			break
		}
		data = q.writeAndAdvance(data, 0)
	}
	if len(data) > 0 {
		q.startWriter(data)
	}
}

func (q *sendQueue) startWriter(data []byte) {
	q.transport.startTask(func() {
		for len(data) > 0 {
			data = q.writeAndAdvance(data, stallTimeout)
		}
	})
}

func (q *sendQueue) writeAndAdvance(data []byte, timeout time.Duration) (next []byte) {
	writtenBytes, err := q.socket.Write(data, timeout)
	if err != nil {
		q.socket.End(err)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.advanceFlush(writtenBytes, err)
}

// advanceFlush records the result of a write and returns the bytes to write
// next. The caller is flushing for as long as there are any. It requires q.mutex.
func (q *sendQueue) advanceFlush(writtenBytes int, err error) (next []byte) {
	if q.closed = q.closed || err != nil; q.closed {
		return nil
	}
	q.writing.Next(writtenBytes)
	q.writtenBytes += uint64(writtenBytes)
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
		bufferpool.FreeLarge(buffer.Bytes())
		*buffer = bytes.Buffer{}
	}
}
