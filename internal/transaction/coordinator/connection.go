package coordinator

import (
	"sync/atomic"
	"time"
)

// Connection is what the event loops of a node know about one client connection.
// Any goroutine may call its methods. Times are on the node's monotonic clock.
type Connection struct {
	activeAt, markedSilentAt atomic.Int64
	isInputPaused            atomic.Bool
}

// RecordActivity reports input from the client. It undoes markSilent.
func (c *Connection) RecordActivity(now time.Duration) { c.activeAt.Store(int64(now)) }

// SetInputPaused reports whether the node has stopped reading the connection, and so cannot see its heartbeats.
func (c *Connection) SetInputPaused(isPaused bool) { c.isInputPaused.Store(isPaused) }

func (c *Connection) getActivityTime() time.Duration { return time.Duration(c.activeAt.Load()) }

// getSilenceStart returns the time of the latest input, or that of a later mark.
func (c *Connection) getSilenceStart() time.Duration {
	return time.Duration(max(c.markedSilentAt.Load(), c.activeAt.Load()))
}

// markSilent follows the abort of one of its transactions at the blocking limit. All silence
// since the latest input then counts. The mark lasts until the next input. c may be nil.
func (c *Connection) markSilent() {
	if c != nil {
		c.markedSilentAt.Store(c.activeAt.Load() + 1)
	}
}

// markSilentSince is markSilent for only the silence since start. It has no effect after later input, or beside an earlier mark.
func (c *Connection) markSilentSince(start time.Duration) {
	if c == nil {
		return
	}
	if markedAt := c.markedSilentAt.Load(); markedAt <= c.activeAt.Load() {
		c.markedSilentAt.CompareAndSwap(markedAt, int64(start))
	}
}

// isMarkedSilent is false for a nil Connection.
func (c *Connection) isMarkedSilent() bool {
	return c != nil && c.markedSilentAt.Load() > c.activeAt.Load()
}
