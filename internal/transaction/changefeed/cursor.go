package changefeed

import (
	"bytes"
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
	// head is the first buffered change, if hasHead is set. pages has the encoded rest.
	head          kv.Change
	hasHead       bool
	pages         [][]byte
	bufferedBytes int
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
	c.head, c.hasHead = kv.Change{}, len(c.pages) > 0
	if !c.hasHead {
		return nil
	}
	decoder := codec.MakeDecoder(c.pages[0])
	c.head.Code(&decoder)
	c.bufferedBytes -= len(c.pages[0]) - len(decoder.Buffer())
	c.pages[0] = decoder.Buffer()
	if len(c.pages[0]) == 0 {
		c.pages = slices.Delete(c.pages, 0, 1)
	}
	return decoder.Err()
}

func (c *cursor) describeStall() string {
	switch result := &c.lastResult; {
	case len(result.BlockingKey) > 0:
		return fmt.Sprintf("group=%d waits for the lock of transaction=%v on key=%.200q", c.group, result.BlockingID, result.BlockingKey)
	case result.Resolved != 0 && result.Resolved < c.resolved:
		return fmt.Sprintf("the clock of group=%d has not reached timestamp=%d", c.group, c.resolved)
	default:
		return fmt.Sprintf("group=%d does not respond, is in a handover, or does not record changes yet", c.group)
	}
}

// cursorHeap orders cursors by the timestamp and then the key of their heads.
type cursorHeap []*cursor

func (h cursorHeap) Len() int             { return len(h) }
func (h cursorHeap) Swap(left, right int) { h[left], h[right] = h[right], h[left] }
func (h *cursorHeap) Push(added any)      { *h = append(*h, added.(*cursor)) }

func (h cursorHeap) Less(left, right int) bool {
	first, second := &h[left].head, &h[right].head
	if first.Timestamp != second.Timestamp {
		return first.Timestamp < second.Timestamp
	}
	return bytes.Compare(first.Key, second.Key) < 0
}

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
