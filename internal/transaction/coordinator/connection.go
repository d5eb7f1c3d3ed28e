package coordinator

import (
	"cmp"
	"sync/atomic"
	"time"
)

// Connection is what the event loops of a node know about one client connection.
// Any goroutine may call its methods. Times are on the node's monotonic clock.
type Connection struct {
	activeAt, markedSilentAt atomic.Int64
	isInputPaused            atomic.Bool
	// Shared is nil, or is set before the first use. It then has the activity and the mark of all connections of
	// the client, and this connection also counts as silent from limitReachedAt until its own next contact.
	Shared                    *Connection
	contactAt, limitReachedAt atomic.Int64
}

func (c *Connection) getRecord() *Connection { return cmp.Or(c.Shared, c) }

// RecordContact reports any call on the connection, such as a probe.
func (c *Connection) RecordContact(now time.Duration) { c.contactAt.Store(int64(now)) }

// recordLimit follows the abort of one of its transactions at either limit. c may be nil.
func (c *Connection) recordLimit(now time.Duration) {
	if c != nil && c.Shared != nil {
		c.limitReachedAt.Store(int64(now))
	}
}

func (c *Connection) hasLostContact() bool { return c.limitReachedAt.Load() > c.contactAt.Load() }

func (c *Connection) hasSharedMark() bool {
	record := c.getRecord()
	return record.markedSilentAt.Load() > record.activeAt.Load()
}

// RecordActivity reports input from the client. It undoes markSilent.
func (c *Connection) RecordActivity(now time.Duration) {
	c.getRecord().activeAt.Store(int64(now))
	c.RecordContact(now)
}

// SetInputPaused reports whether the node has stopped reading the connection, and so cannot see its heartbeats.
func (c *Connection) SetInputPaused(isPaused bool) { c.isInputPaused.Store(isPaused) }

func (c *Connection) getActivityTime() time.Duration {
	return time.Duration(c.getRecord().activeAt.Load())
}

// getSilenceStart returns the time of the latest input, or that of a later mark. Lost contact can make it earlier.
func (c *Connection) getSilenceStart() time.Duration {
	record := c.getRecord()
	start := max(record.markedSilentAt.Load(), record.activeAt.Load())
	if c.hasLostContact() {
		start = min(start, c.contactAt.Load())
	}
	return time.Duration(start)
}

// markSilent follows the abort of one of its transactions at the blocking limit. All silence
// since the latest input then counts. The mark lasts until the next input. c may be nil.
func (c *Connection) markSilent() {
	if c != nil {
		record := c.getRecord()
		record.markedSilentAt.Store(record.activeAt.Load() + 1)
	}
}

// markSilentSince is markSilent for only the silence since start. It has no effect after later input, or beside an earlier mark.
func (c *Connection) markSilentSince(start time.Duration) {
	if c == nil {
		return
	}
	record := c.getRecord()
	if markedAt := record.markedSilentAt.Load(); markedAt <= record.activeAt.Load() {
		record.markedSilentAt.CompareAndSwap(markedAt, int64(start))
	}
}

// isMarkedSilent is false for a nil Connection.
func (c *Connection) isMarkedSilent() bool {
	return c != nil && (c.hasSharedMark() || c.hasLostContact())
}
