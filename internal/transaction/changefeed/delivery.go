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

// changeOverheadBytes covers the framing of a change and of its transaction.
const changeOverheadBytes = 32

// TakeResponses returns about a piece of whole transactions, a heartbeat, or nothing. It returns
// several responses if a large transaction needs them. The driver calls it until it returns none.
// The responses are valid until the next call.
func (m *Merger) TakeResponses(now time.Duration) []*parakvv1.ReadChangesResponse {
	if m.IsFinished() || len(m.cursors) == 0 {
		return nil
	}
	slowest := slices.MinFunc(m.cursors, compareResolved)
	if slowest.resolved > m.position {
		m.advancedAt = now
		responses := m.mergeThrough(min(slowest.resolved, m.options.Until))
		if len(responses) == 1 && len(responses[0].Transactions) == 0 && now-m.respondedAt < minPollInterval && !m.IsFinished() {
			return nil // Each group's read advances the position, but progress alone is reported once per poll.
		}
		m.respondedAt = now
		return responses
	}
	if now-m.respondedAt < heartbeatInterval {
		return nil
	}
	m.respondedAt = now
	heartbeat := &parakvv1.ReadChangesResponse{ResolvedTimestamp: uint64(m.resumeAfter)}
	if now-m.advancedAt >= stallTimeout {
		heartbeat.StallCause = m.findStalledCursor(slowest).describeStall()
	}
	return []*parakvv1.ReadChangesResponse{heartbeat}
}

func compareResolved(left, right *cursor) int { return cmp.Compare(left.resolved, right.resolved) }

// findStalledCursor returns slowest, unless that only waits for the reads of other groups to end.
func (m *Merger) findStalledCursor(slowest *cursor) *cursor {
	reading := slices.DeleteFunc(slices.Clone(m.cursors), func(c *cursor) bool { return c.nextReadAt != readInProgress })
	if len(reading) < m.getShare().readCount || len(slowest.lastResult.BlockingKey) > 0 {
		return slowest
	}
	return slices.MinFunc(reading, compareResolved)
}

// mergeThrough advances the position to resolved, or to the end of the transaction that fills a piece.
func (m *Merger) mergeThrough(resolved hlc.Timestamp) []*parakvv1.ReadChangesResponse {
	pending := cursorHeap(slices.DeleteFunc(slices.Clone(m.cursors), func(c *cursor) bool { return !c.hasHead }))
	heap.Init(&pending)
	builder := &m.builder
	builder.resetResponses(m.options.PieceBytes)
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
	m.resumeAfter = max(m.resumeAfter, hlc.Timestamp(builder.transaction.GetCommitTimestamp()), m.roundToOwnTimestamp(resolved))
	builder.response.ResolvedTimestamp = uint64(m.resumeAfter)
	return builder.responses
}

// roundToOwnTimestamp keeps invariant F5. It lowers resolved by at most a microsecond.
func (m *Merger) roundToOwnTimestamp(resolved hlc.Timestamp) hlc.Timestamp {
	if resolved == m.options.Until || m.routes.HasIssuerOf(resolved) {
		return resolved
	}
	return resolved - hlc.Timestamp(resolved.GetIssuer(m.routes.Maintenance.GetNodeIDOffset())) + 1
}

// responseBuilder groups sorted changes into transactions, and those into responses of up to two pieces.
type responseBuilder struct {
	pieceBytes int
	responses  []*parakvv1.ReadChangesResponse
	// response is the last of responses. It has byteCount bytes, and ends with transaction.
	response    *parakvv1.ReadChangesResponse
	transaction *parakvv1.CommittedTransaction
	byteCount   int
	// The messages are reused, because their garbage would cause most of a node's collections.
	transactions recycler[parakvv1.CommittedTransaction]
	changes      recycler[parakvv1.Change]
}

// recycler hands out the same items again after each reset. The first usedCount are in use.
type recycler[Item any] struct {
	items     []*Item
	usedCount int
}

func (r *recycler[Item]) takeItem() *Item {
	if r.usedCount == len(r.items) {
		r.items = append(r.items, new(Item))
	}
	r.usedCount++
	return r.items[r.usedCount-1]
}

// resetItems zeroes the items, which would otherwise keep their pages in memory.
func (r *recycler[Item]) resetItems() {
	var zero Item
	for _, item := range r.items[:r.usedCount] {
		*item = zero
	}
	r.usedCount = 0
}

func (b *responseBuilder) resetResponses(pieceBytes int) {
	b.transactions.resetItems()
	b.changes.resetItems()
	b.pieceBytes, b.responses = pieceBytes, nil
	b.startResponse()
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
		b.transaction = b.transactions.takeItem()
		b.transaction.CommitTimestamp, b.transaction.DeletionCause = uint64(change.Timestamp), parakvv1.DeletionCause(change.DeletionCause)
		b.response.Transactions = append(b.response.Transactions, b.transaction)
	}
	added := b.changes.takeItem()
	added.Key, added.Value, added.IsDeleted = change.Key, change.Value, change.IsDeleted
	end := b.changes.usedCount // The changes of a transaction are consecutive items.
	b.transaction.Changes = b.changes.items[end-len(b.transaction.Changes)-1 : end : end]
	b.byteCount += len(change.Key) + len(change.Value) + changeOverheadBytes
}
