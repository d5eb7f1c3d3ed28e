package client

import (
	"runtime"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

const (
	// maxFrameBytes bounds the requests that share a frame. A larger request gets a
	// frame of its own.
	maxFrameBytes = 256 << 10
	// Above maxUnbatchedCallCount active calls, sharing frames saves more than a hand-off
	// to the sender costs.
	maxUnbatchedCallCount = 64
)

// sendFromCaller sends a queued call on this goroutine if that cannot block, and
// otherwise leaves it to the sender.
func (c *connection) sendFromCaller() {
	stream, isDirect := c.stream.(directStream)
	if !isDirect || stream.writer == nil || c.activeCallCount.Load() > maxUnbatchedCallCount || !c.sendMutex.TryLock() {
		c.wakeSender()
		return
	}
	defer c.sendMutex.Unlock()
	if c.unsentFrame == nil {
		c.unsentFrame = stream.trySendFrame(c.takeFrame())
	}
	if c.unsentFrame != nil {
		c.wakeSender()
	}
}

func (c *connection) wakeSender() {
	select {
	case c.senderWakeup <- struct{}{}:
	default:
	}
}

func (c *connection) sendFrames() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-c.senderWakeup:
		}
		// The scheduler runs a woken goroutine next, ahead of callers that are
		// about to queue a request. Yielding lets them share this frame.
		if c.activeCallCount.Load() > 1 {
			runtime.Gosched()
		}
		// After a failed send, the receiver gets the status of the stream.
		if c.sendQueued() != nil {
			return
		}
	}
}

func (c *connection) sendQueued() error {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	frame := c.unsentFrame
	c.unsentFrame = nil
	// Frames and chunks alternate, so that neither starves the other.
	for {
		if frame == nil {
			frame = c.takeFrame()
		}
		if err := c.writeFrame(frame); err != nil {
			return err
		}
		chunk := c.takeChunk()
		if frame == nil && chunk == nil {
			return nil
		}
		if err := c.writeFrame(chunk); err != nil {
			return err
		}
		frame = nil
	}
}

// writeFrame requires sendMutex, and accepts a nil frame.
func (c *connection) writeFrame(frame *byteBuffer) error {
	if frame == nil {
		return nil
	}
	c.isWriting.Store(true)
	defer c.isWriting.Store(false)
	if err := c.stream.sendFrame(frame.bytes); err != nil {
		// No caller may write after a partial frame.
		c.unsentFrame = frame
		return err
	}
	frame.release()
	return nil
}

// takeFrame moves queued calls to sent and returns their frame. It returns nil
// if there is neither a call nor a ping to send.
func (c *connection) takeFrame() *byteBuffer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pingRequested {
		c.pingRequested, c.roundTripMeter.pingSentAt = false, time.Now()
		return encodeFrame(nil, 0)
	}
	if c.needsAcknowledgement {
		c.needsAcknowledgement = false
		return encodeFields(&parakvv1.RequestFrame{ReceivedChunkBytes: c.receivedChunkBytes})
	}
	if len(c.queue) == 0 {
		return nil
	}
	calls, frameBytes, takenCount, now := c.queue[:0], 0, 0, time.Now()
	for _, call := range c.queue {
		framedBytes := measureFramedBytes(call.requestBytes)
		if len(calls) == parakvv1.MaxFrameRequestCount || (len(calls) > 0 && frameBytes+framedBytes > maxFrameBytes) {
			break
		}
		takenCount++
		switch {
		case call.state == callDropped || call.isOverdue(now):
			c.dropCall(call)
		case !c.moveToUpload(call):
			c.markSent(call, now)
			calls = append(calls, call)
			frameBytes += framedBytes
		}
	}
	frame := encodeFrame(calls, frameBytes)
	c.queue = slices.Delete(c.queue, 0, takenCount)
	return frame
}

// dropCall takes a call that is overdue, or whose caller has left. It requires mutex.
func (c *connection) dropCall(call *call) {
	c.activeCallCount.Add(-1)
	if call.state == callQueued {
		call.state = callDropped
		call.complete(nil, errCommitTooLate)
	}
}

// markSent requires mutex.
func (c *connection) markSent(call *call, now time.Time) {
	call.state, call.sentAt = callSent, now
	c.sent[call.id] = call
	c.largeSentBytes += call.countLargeBytes()
}
