package transport

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/bufferpool"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
)

const (
	// timingBytes follow each frame: when it was sent, on the sender's clock, and
	// its injected delay, as little-endian nanoseconds.
	timingBytes = 16
	// clockDriftDivisor allows the clocks of two machines to drift by 100 ppm.
	clockDriftDivisor = 10_000
	// heldFrameOverheadBytes estimates the memory of a held frame without its data.
	heldFrameOverheadBytes = 64
	// maxFreeBufferBytes bounds the buffers that a delayLine keeps for reuse.
	maxFreeBufferBytes = 4 << 20
)

func encodeTiming(delay time.Duration) (timing [timingBytes]byte) {
	binary.LittleEndian.PutUint64(timing[:], uint64(poller.ReadClock()))
	binary.LittleEndian.PutUint64(timing[8:], uint64(delay))
	return timing
}

// receiver delivers the frames of one inbound connection, each after its
// injected delay. The delay runs here and not at the sender, because a real
// network does not wait for the sender's loop before it delivers a frame.
type receiver struct {
	line    *delayLine
	from    kv.NodeID
	receive func(from kv.NodeID, frame []byte, unreadTime time.Duration) error
	// fail ends the connection.
	fail func(error)
	// setDelayed is that of the socket, and isDelayed its last argument.
	setDelayed func(bool)
	isDelayed  bool

	// clockOffset is the lowest observed difference of the arrival time and the send
	// time, as of offsetAt. It includes the real transit, so no frame is early.
	clockOffset, offsetAt time.Duration
	lastDue               time.Duration
	heldBytes             int

	// mutex keeps close from returning during a delayed delivery.
	mutex    sync.Mutex
	isClosed bool
}

func (r *receiver) handlePayload(payload []byte) error {
	frameBytes := len(payload) - timingBytes
	if frameBytes < 0 {
		return fmt.Errorf("payload_bytes=%d is less than the %d bytes of its timing", len(payload), timingBytes)
	}
	frame, timing := payload[:frameBytes:frameBytes], payload[frameBytes:]
	sentAt, delay := time.Duration(binary.LittleEndian.Uint64(timing)), time.Duration(binary.LittleEndian.Uint64(timing[8:]))
	if inputDelay := r.line.poller.GetInputDelay(); r.isDelayed != (inputDelay > 0 && delay >= inputDelay) {
		r.isDelayed = !r.isDelayed
		r.setDelayed(r.isDelayed)
	}
	now := poller.ReadClock()
	unqueuedArrival := r.convertSendTime(sentAt, min(r.line.poller.GetIgnoredSince(), now), now)
	// A late frame that was not in the socket at the poller's previous check was delayed by the network until then.
	arrivedAt := min(max(unqueuedArrival, r.line.poller.GetUnreadSince()), now)
	if delay <= 0 && r.heldBytes == 0 {
		return r.receive(r.from, frame, now-arrivedAt)
	}
	if r.heldBytes += frameBytes + heldFrameOverheadBytes; r.heldBytes > maxQueueBytes+MaxFrameBytes {
		return fmt.Errorf("delayed_bytes=%d exceeds max_queue_bytes=%d", r.heldBytes, maxQueueBytes+MaxFrameBytes)
	}
	// Distinct times keep the frames of a connection in order.
	r.lastDue++
	if delay > 0 {
		r.lastDue = max(r.lastDue, unqueuedArrival+delay)
	}
	r.line.pending.add(release{due: r.lastDue, arrivedAt: max(arrivedAt, r.lastDue), receiver: r, frame: r.line.copyFrame(frame)})
	r.line.poller.SetAlarm(r.lastDue)
	return nil
}

// convertSendTime returns when a frame would have arrived without any queueing. It was
// read at now, and may have arrived unnoticed from ignoredSince on.
func (r *receiver) convertSendTime(sentAt, ignoredSince, now time.Duration) time.Duration {
	if r.offsetAt == 0 {
		r.clockOffset = now - sentAt
	}
	// Only a frame that was late before the poller ignored its socket is evidence of a drift.
	latestOffset := max(r.clockOffset, ignoredSince-sentAt)
	r.clockOffset, r.offsetAt = min(r.clockOffset+(now-r.offsetAt)/clockDriftDivisor, latestOffset, now-sentAt), now
	return sentAt + r.clockOffset
}

func (r *receiver) releaseFrame(frame []byte, unreadTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.heldBytes -= len(frame) + heldFrameOverheadBytes
	if r.isClosed {
		return
	}
	if err := r.receive(r.from, frame, unreadTime); err != nil {
		r.isClosed = true
		r.fail(err)
	}
}

// close drops the held frames.
func (r *receiver) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
}

// release is a frame that is held until the time due.
type release struct {
	due time.Duration
	// arrivedAt is due, unless the real network took longer than the injected delay.
	arrivedAt time.Duration
	receiver  *receiver
	frame     []byte
}

// delayLine holds the delayed frames that one poller has read. Only that poller uses it.
type delayLine struct {
	poller  *poller.Poller
	pending releaseHeap
	// freeBuffers have a total capacity of freeBytes.
	freeBuffers [][]byte
	freeBytes   int
}

func newDelayLine(p *poller.Poller) *delayLine {
	d := &delayLine{poller: p}
	p.SetAlarmHandler(d.releaseDueFrames)
	return d
}

func (d *delayLine) copyFrame(frame []byte) []byte {
	var buffer []byte
	if last := len(d.freeBuffers) - 1; last >= 0 {
		buffer = d.freeBuffers[last]
		d.freeBuffers = slices.Delete(d.freeBuffers, last, last+1)
		d.freeBytes -= cap(buffer)
	}
	return append(bufferpool.GrowLarge(buffer, len(frame)), frame...)
}

func (d *delayLine) recycleBuffer(buffer []byte) {
	if size := cap(buffer); size > 0 && size <= maxRetainedBufferBytes && d.freeBytes+size <= maxFreeBufferBytes {
		invariants.PoisonBytes(buffer)
		d.freeBuffers, d.freeBytes = append(d.freeBuffers, buffer[:0]), d.freeBytes+size
	} else {
		bufferpool.FreeLarge(buffer)
	}
}

func (d *delayLine) releaseDueFrames() {
	for now := poller.ReadClock(); len(d.pending) > 0 && d.pending[0].due <= now; {
		r := d.pending.removeEarliest()
		r.receiver.releaseFrame(slices.Clip(r.frame), now-r.arrivedAt)
		d.recycleBuffer(r.frame)
	}
	if len(d.pending) > 0 {
		d.poller.SetAlarm(d.pending[0].due)
	}
}
