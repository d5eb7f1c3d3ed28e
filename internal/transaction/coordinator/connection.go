package coordinator

import (
	"sync/atomic"
	"time"
)

// Connection is what the event loops of a node know about one client connection.
// Any goroutine may call its methods. Times are on the node's monotonic clock.
type Connection struct {
	activeAt, markedSilentAt atomic.Int64
	// contactAt also counts input that is no request, such as a probe.
	contactAt     atomic.Int64
	isInputPaused atomic.Bool
	// Group is nil, or is set before the first use.
	Group *ConnectionGroup
}

// ConnectionGroup lets the connections of one client share a blocking limit: once a transaction
// on one of them has reached a limit, each counts as marked until its next contact.
type ConnectionGroup struct {
	limitReachedAt atomic.Int64
	// The allocator combines smaller objects without pointers, which would keep weak pointers to them valid.
	_ [8]byte
}

// RecordActivity reports input from the client. It undoes markSilent.
func (c *Connection) RecordActivity(now time.Duration) {
	c.activeAt.Store(int64(now))
	c.RecordContact(now)
}

// RecordContact reports that the connection works. It undoes only the mark of its group.
func (c *Connection) RecordContact(now time.Duration) { c.contactAt.Store(int64(now)) }

func (c *Connection) isMarkedByGroup() bool {
	return c.Group != nil && c.Group.limitReachedAt.Load() > c.contactAt.Load()
}

// markGroup follows the abort of one of its transactions at either limit. c may be nil.
func (c *Connection) markGroup(now time.Duration) {
	if c != nil && c.Group != nil {
		c.Group.limitReachedAt.Store(int64(now))
	}
}

// SetInputPaused reports whether the node has stopped reading the connection, and so cannot see its heartbeats.
func (c *Connection) SetInputPaused(isPaused bool) { c.isInputPaused.Store(isPaused) }

func (c *Connection) getActivityTime() time.Duration { return time.Duration(c.activeAt.Load()) }

// getSilenceStart returns the time of the latest input, or that of a later mark.
// If only its group has marked the connection, that is the time of the latest contact.
func (c *Connection) getSilenceStart() time.Duration {
	activeAt, markedAt := c.activeAt.Load(), c.markedSilentAt.Load()
	if markedAt <= activeAt && c.isMarkedByGroup() {
		return time.Duration(c.contactAt.Load())
	}
	return time.Duration(max(markedAt, activeAt))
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
	return c != nil && (c.markedSilentAt.Load() > c.activeAt.Load() || c.isMarkedByGroup())
}
