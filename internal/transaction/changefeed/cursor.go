package changefeed

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// cursor is the progress of a feed in the keys that one group has in one generation.
type cursor struct {
	group      kv.GroupID
	generation kv.HandoverID
	// resolved is the timestamp through which all changes are delivered or buffered.
	resolved hlc.Timestamp
	// partialKey is set if the changes of the next timestamp are buffered up to and including that key.
	partialKey []byte
	// head is the first buffered change if hasHead is set, and otherwise the last delivered one. pages has the encoded rest.
	head          kv.Change
	hasHead       bool
	pages         [][]byte
	bufferedBytes int
	// discardedBytes is zero, or the size of the changes that discardBuffer has dropped, until the next page arrives.
	discardedBytes int
	// nextReadAt is readInProgress while a read has no result.
	nextReadAt time.Duration
	// lastResult explains a stall. It has no changes.
	lastResult wire.ChangesResult
}

const readInProgress = time.Duration(math.MaxInt64)

func (c *cursor) appendPage(page []byte) error {
	if len(page) > 0 {
		c.pages = append(c.pages, page)
		c.bufferedBytes += len(page)
	}
	if c.hasHead {
		return nil
	}
	return c.advanceHead()
}

func (c *cursor) advanceHead() error {
	previous := c.head
	c.hasHead = len(c.pages) > 0
	if !c.hasHead {
		c.head = kv.Change{Timestamp: previous.Timestamp, Key: bytes.Clone(previous.Key)} // The page can be collected.
		return nil
	}
	decoder := codec.MakeDecoder(c.pages[0])
	c.head.Code(&decoder)
	c.bufferedBytes -= len(c.pages[0]) - len(decoder.Buffer())
	c.pages[0] = decoder.Buffer()
	if len(c.pages[0]) == 0 {
		c.pages = slices.Delete(c.pages, 0, 1)
	}
	if decoder.Err() == nil && compareChanges(&previous, &c.head) >= 0 {
		return fmt.Errorf("key=%.80q at timestamp=%d follows key=%.80q at timestamp=%d", c.head.Key, c.head.Timestamp, previous.Key, previous.Timestamp)
	}
	return decoder.Err()
}

// countBytes returns the size of the buffered changes, with the head.
func (c *cursor) countBytes() int {
	if !c.hasHead {
		return 0
	}
	return len(c.head.Key) + len(c.head.Value) + c.bufferedBytes
}

// discardBuffer requires a head. It keeps the fact that the group has no change below that, so the others can advance until then.
func (c *cursor) discardBuffer() {
	c.discardedBytes = c.countBytes()
	c.resolved, c.partialKey = min(c.resolved, c.head.Timestamp-1), nil
	c.head, c.hasHead, c.pages, c.bufferedBytes = kv.Change{Timestamp: c.resolved}, false, nil, 0
}

// getRequestBytes returns the size of the next read, or zero if the buffer is full. The transaction that follows
// position must be buffered whole, whatever its size, so its pages double up to a piece.
func (c *cursor) getRequestBytes(position hlc.Timestamp, pageBytes, pieceBytes int) int {
	switch {
	case c.resolved <= position:
		return max(pageBytes, min(c.countBytes(), pieceBytes))
	case c.countBytes() < pageBytes:
		return pageBytes
	}
	return 0
}

// compareChanges orders by timestamp and then by key.
func compareChanges(left, right *kv.Change) int {
	if left.Timestamp != right.Timestamp {
		return cmp.Compare(left.Timestamp, right.Timestamp)
	}
	return bytes.Compare(left.Key, right.Key)
}

func (c *cursor) describeStall() string {
	switch result := &c.lastResult; {
	case len(result.BlockingKey) > 0:
		return fmt.Sprintf("group=%d waits for the lock of transaction=%v on key=%.200q", c.group, result.BlockingID, result.BlockingKey)
	case result.Resolved != 0 && result.Resolved < c.resolved:
		return fmt.Sprintf("the clock of group=%d has not reached timestamp=%d", c.group, c.resolved)
	default:
		return fmt.Sprintf("group=%d does not respond, is in a handover, does not record changes yet, or waits for the record of an abandonment", c.group)
	}
}

// cursorHeap orders cursors by the timestamp and then the key of their heads.
type cursorHeap []*cursor

func (h cursorHeap) Len() int             { return len(h) }
func (h cursorHeap) Swap(left, right int) { h[left], h[right] = h[right], h[left] }
func (h *cursorHeap) Push(added any)      { *h = append(*h, added.(*cursor)) }

func (h cursorHeap) Less(left, right int) bool {
	return compareChanges(&h[left].head, &h[right].head) < 0
}

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
