package changefeed

import (
	"cmp"
	"container/heap"
	"fmt"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// changeOverheadBytes covers the framing of a change and of its transaction.
	changeOverheadBytes = 32
	// changesPerAllocation changes share one allocation.
	changesPerAllocation = 128
)

// TakeResponses returns about a piece of whole transactions, a heartbeat, or nothing. It returns
// several responses if a large transaction needs them. The driver calls it until it returns none.
func (m *Merger) TakeResponses(now time.Duration) []*parakvv1.ReadChangesResponse {
	if m.IsFinished() || len(m.cursors) == 0 {
		return nil
	}
	slowest := slices.MinFunc(m.cursors, func(left, right *cursor) int { return cmp.Compare(left.resolved, right.resolved) })
	if slowest.resolved > m.position {
		m.advancedAt, m.respondedAt = now, now
		return m.mergeThrough(min(slowest.resolved, m.options.Until))
	}
	if now-m.respondedAt < heartbeatInterval {
		return nil
	}
	m.respondedAt = now
	heartbeat := &parakvv1.ReadChangesResponse{ResolvedTimestamp: uint64(m.position)}
	if now-m.advancedAt >= stallTimeout {
		heartbeat.StallCause = slowest.describeStall()
	}
	return []*parakvv1.ReadChangesResponse{heartbeat}
}

// mergeThrough advances the position to resolved, or to the end of the transaction that fills a piece.
func (m *Merger) mergeThrough(resolved hlc.Timestamp) []*parakvv1.ReadChangesResponse {
	pending := cursorHeap(slices.DeleteFunc(slices.Clone(m.cursors), func(c *cursor) bool { return !c.hasHead }))
	heap.Init(&pending)
	builder := responseBuilder{pieceBytes: m.options.PieceBytes}
	builder.startResponse()
	for len(pending) > 0 && pending[0].head.Timestamp <= resolved {
		c := pending[0]
		if c.head.Timestamp <= m.position {
			m.checkDecoding(c, fmt.Errorf("timestamp=%d is not above position=%d", c.head.Timestamp, m.position))
			return nil
		}
		if builder.isFullBefore(c.head.Timestamp) {
			resolved = c.head.Timestamp - 1
			break
		}
		builder.addChange(&c.head)
		m.checkDecoding(c, c.advanceHead())
		if m.failure != nil {
			return nil
		}
		if c.hasHead {
			heap.Fix(&pending, 0)
		} else {
			heap.Pop(&pending)
		}
	}
	m.position = resolved
	builder.response.ResolvedTimestamp = uint64(resolved)
	return builder.responses
}

// responseBuilder groups sorted changes into transactions, and those into responses of up to two pieces.
type responseBuilder struct {
	pieceBytes int
	responses  []*parakvv1.ReadChangesResponse
	// response is the last of responses. It has byteCount bytes, and ends with transaction.
	response      *parakvv1.ReadChangesResponse
	transaction   *parakvv1.CommittedTransaction
	byteCount     int
	unusedChanges []parakvv1.Change
}

func (b *responseBuilder) startResponse() {
	b.response, b.transaction, b.byteCount = &parakvv1.ReadChangesResponse{}, nil, 0
	b.responses = append(b.responses, b.response)
}

// isFullBefore reports whether timestamp starts a transaction that belongs to a later call.
func (b *responseBuilder) isFullBefore(timestamp hlc.Timestamp) bool {
	return b.transaction.GetCommitTimestamp() != uint64(timestamp) && (b.byteCount >= b.pieceBytes || len(b.responses) > 1)
}

func (b *responseBuilder) addChange(change *kv.Change) {
	if b.byteCount >= 2*b.pieceBytes {
		b.transaction.IsPartial, b.response.ResolvedTimestamp = true, uint64(change.Timestamp-1)
		b.startResponse()
	}
	if b.transaction.GetCommitTimestamp() != uint64(change.Timestamp) {
		const usualChangeCount = 12
		b.transaction = &parakvv1.CommittedTransaction{CommitTimestamp: uint64(change.Timestamp), Changes: make([]*parakvv1.Change, 0, usualChangeCount)}
		b.transaction.DeletionCause = parakvv1.DeletionCause(change.DeletionCause)
		b.response.Transactions = append(b.response.Transactions, b.transaction)
	}
	if len(b.unusedChanges) == 0 {
		b.unusedChanges = make([]parakvv1.Change, changesPerAllocation)
	}
	added := &b.unusedChanges[0]
	b.unusedChanges = b.unusedChanges[1:]
	added.Key, added.Value, added.IsDeleted = change.Key, change.Value, change.IsDeleted
	b.transaction.Changes = append(b.transaction.Changes, added)
	b.byteCount += len(change.Key) + len(change.Value) + changeOverheadBytes
}
