package node

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// maxDeferredFrameBytes and maxDeferredFrameAge limit deferredFrames. A frame beyond them is dropped, and its sender resends.
	maxDeferredFrameBytes = 16 << 20
	maxDeferredFrameAge   = time.Second
)

// deferredFrames queues the data frames for which hasMissedRestoreChange holds. For the loops, that is a network delay.
type deferredFrames struct {
	mutex     sync.Mutex
	frames    []deferredFrame
	byteCount int
	// directory follows that of the node once the frames that it admits are delivered, which keeps each connection's order.
	directory atomic.Pointer[directory.Directory]
}

type deferredFrame struct {
	from       kv.NodeID
	header     wire.FrameHeader
	delivery   tracing.Delivery
	encoded    []byte
	receivedAt time.Duration
}

func (f *deferredFrame) isExpired(now time.Duration) bool {
	return now-f.receivedAt > maxDeferredFrameAge
}

// deferFrame queues a data frame, unless a directory that admits it has arrived since the caller's check.
func (n *Node) deferFrame(from kv.NodeID, header wire.FrameHeader, delivery tracing.Delivery, encoded []byte) error {
	q := &n.deferredFrames
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if d := q.directory.Load(); !hasMissedRestoreChange(d, &header) {
		if d.DivergesFrom(header.DirectoryVersion, header.HistoryID) {
			return nil
		}
		return n.distributeEnvelopes(from, &header, delivery, encoded)
	}
	now := n.environment.ReadMonotonic()
	for len(q.frames) > 0 && q.frames[0].isExpired(now) {
		q.byteCount -= len(q.frames[0].encoded)
		q.frames[0], q.frames = deferredFrame{}, q.frames[1:]
	}
	if q.byteCount+len(encoded) <= maxDeferredFrameBytes {
		q.frames, q.byteCount = append(q.frames, deferredFrame{from, header, delivery, bytes.Clone(encoded), now}), q.byteCount+len(encoded)
	}
	return nil
}

// deliverDeferredFrames follows the publication of next.
func (n *Node) deliverDeferredFrames(next *directory.Directory) {
	q, now := &n.deferredFrames, n.environment.ReadMonotonic()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.frames = slices.DeleteFunc(q.frames, func(frame deferredFrame) bool {
		if !frame.isExpired(now) && hasMissedRestoreChange(next, &frame.header) {
			return false
		}
		q.byteCount -= len(frame.encoded)
		if frame.isExpired(now) || next.DivergesFrom(frame.header.DirectoryVersion, frame.header.HistoryID) {
			return true
		}
		if err := n.distributeEnvelopes(frame.from, &frame.header, frame.delivery, frame.encoded); err != nil {
			n.config.Logger.Warn("dropped an invalid deferred frame", "peer_node_id", frame.from, "error", err)
		}
		return true
	})
	q.directory.Store(next)
}
