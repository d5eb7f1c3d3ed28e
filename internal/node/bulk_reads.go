package node

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// bulkReadTime ends a loop's turn of bulk reads, and so does maxBulkReadsPerTurn.
	bulkReadTime        = 100 * time.Microsecond
	maxBulkReadsPerTurn = 16
	// maxQueuedBulkReadCount bounds the queue, and so its wait. Further reads run at once.
	maxQueuedBulkReadCount = 1024
)

// isBulkRead reports whether a request may visit many keys. None of these kinds is borrowed.
func isBulkRead(message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Scan:
		return true
	case *wire.Validate:
		return len(message.Spans) > smallReadKeyCount
	case *wire.ReadClock:
		return len(message.Spans) > smallReadKeyCount
	case *wire.Read:
		return message.IsBulk || len(message.Keys) > smallReadKeyCount
	default:
		return false
	}
}

// queueBulkRead reports whether the request waits for serveBulkReads, as if the network had
// delayed it. One scan sends hundreds at once, and commits would wait behind them all.
// The first one of a batch of events runs in arrival order.
func (s *shard) queueBulkRead(envelope *wire.Envelope) bool {
	if !isBulkRead(envelope.Body) || len(s.bulkReads) >= maxQueuedBulkReadCount {
		return false
	}
	if len(s.bulkReads) == 0 && !s.hasServedBulkRead {
		s.hasServedBulkRead = true
		return false
	}
	s.bulkReads = append(s.bulkReads, *envelope)
	return true
}

func (s *shard) hasBulkWork() bool { return len(s.bulkReads) > 0 || s.services.HasPausedRequests() }

// serveBulkReads runs after the loop has sent its messages. On a saturated loop, it may take
// as long as the rest of the batch did.
func (s *shard) serveBulkReads() {
	s.hasServedBulkRead = false
	if !s.hasBulkWork() {
		return
	}
	startedAt, servedCount := s.context.ReadMonotonic(), 0
	deadline := startedAt + max(bulkReadTime, startedAt-s.context.Now)
	for turnCount, now := 0, startedAt; turnCount < maxBulkReadsPerTurn && now < deadline; turnCount, now = turnCount+1, s.context.ReadMonotonic() {
		// New and paused requests alternate, so neither kind starves the other.
		s.isPausedRequestNext = !s.isPausedRequestNext
		if hasQueued := servedCount < len(s.bulkReads); s.services.HasPausedRequests() && (s.isPausedRequestNext || !hasQueued) {
			s.services.ResumeRequest()
		} else if hasQueued {
			s.host.Handle(&s.bulkReads[servedCount])
			servedCount++
		} else {
			break
		}
	}
	clear(s.bulkReads[:servedCount])
	s.bulkReads = s.bulkReads[servedCount:]
}
