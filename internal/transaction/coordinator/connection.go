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

// markSilent follows the abort of one of its transactions at the blocking limit. The mark lasts until its next input.
func (c *Connection) markSilent(now time.Duration) { c.markedSilentAt.Store(int64(now)) }

// isMarkedSilent is false for a nil Connection.
func (c *Connection) isMarkedSilent() bool {
	return c != nil && c.markedSilentAt.Load() > c.activeAt.Load()
}
