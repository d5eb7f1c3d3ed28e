package node

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/bulkshare"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// maxRetainedBufferBytes is the largest message buffer that a loop reuses.
const maxRetainedBufferBytes = 2 << 20

// inbox holds the events that other goroutines have queued for a loop. Messages stay encoded
// until the loop handles them, one at a time.
type inbox struct {
	envelopes []byte
	sources   []envelopeSource
	requests  []*Submission
	tasks     []func()
}

// envelopeSource is the sender of a part of inbox.envelopes.
type envelopeSource struct {
	node       kv.NodeID
	start, end int
	delivery   tracing.Delivery
	// The other fields are from the header of the frame.
	queueDelay, queueing time.Duration
	clock                hlc.Timestamp
	bulk                 bulkshare.Report
}

// resetQueues returns an empty inbox that reuses the memory.
func (i *inbox) resetQueues() inbox {
	clear(i.requests)
	clear(i.tasks)
	return inbox{envelopes: resetBuffer(i.envelopes), sources: i.sources[:0], requests: i.requests[:0], tasks: i.tasks[:0]}
}

func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBufferBytes {
		return nil
	}
	return buffer[:0]
}

// postEnvelopes queues a copy of the runs whose target is l, and clears that target. Any goroutine may call it.
func (l *loop) postEnvelopes(from kv.NodeID, header *wire.FrameHeader, delivery tracing.Delivery, runs []envelopeRun) {
	l.mutex.Lock()
	// A shard must get no message of a peer's previous run after one of its next run, so
	// the check needs the mutex. The control loop tells the sender that it is superseded or abandoned.
	isDropped := header != nil && l != l.node.control.loop && (l.node.liveness.IsSuperseded(from, header) || l.node.liveness.IsFenced(from))
	source := envelopeSource{node: from, delivery: delivery, start: len(l.inbox.envelopes)}
	for index := range runs {
		if run := &runs[index]; run.target == l {
			run.target = nil
			if !isDropped {
				l.inbox.envelopes = append(l.inbox.envelopes, run.encoded...)
			}
		}
	}
	if isDropped {
		l.mutex.Unlock()
		return
	}
	source.end = len(l.inbox.envelopes)
	if header != nil {
		source.queueDelay, source.queueing, source.clock = time.Duration(header.QueueDelay), time.Duration(header.Queueing), header.Clock
		source.bulk = header.Bulk
	}
	l.inbox.sources = append(l.inbox.sources, source)
	l.unlockAndWake()
}

// postRequest queues a request. Any goroutine may call it.
func (s *shard) postRequest(submission *Submission) {
	s.mutex.Lock()
	s.inbox.requests = append(s.inbox.requests, submission)
	s.unlockAndWake()
}
