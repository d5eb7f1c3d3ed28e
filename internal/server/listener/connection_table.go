package listener

import (
	"container/list"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	// maxConnectionCount bounds the memory of connections if descriptors are plentiful.
	maxConnectionCount = 64 << 10
	// maxReservedConnectionCount bounds the slots that each priority leaves to the next.
	maxReservedConnectionCount = 256
	// minIdleTime lets a new connection finish its handshake and start a call
	// before later connections can evict it.
	minIdleTime          = 100 * time.Millisecond
	evictionPollInterval = time.Millisecond
)

// GetDefaultMaxConnectionCount returns a quarter of the descriptor limit. The
// store's tables use at most half, and the rest is for peers and the log.
func GetDefaultMaxConnectionCount() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur/4, maxConnectionCount))
}

// Priority is the number of reserves that a pin must leave unpinned.
// One always remains, so that the node can accept and identify a peer.
type Priority int

// The priorities of connections, from the highest.
const (
	PriorityMembership Priority = iota + 1
	PriorityOperator
	PriorityClient
)

// ConnectionTable bounds the accepted connections of all listening ports. If it
// is full, a new connection evicts the one that has been idle longest. A pinned
// connection is never evicted, so pins are rejected before they fill the table.
type ConnectionTable struct {
	capacity                  int
	logger                    *slog.Logger
	evictionLog, rejectionLog rate.Sometimes

	mutex     sync.Mutex
	openCount int
	// idle holds each open *trackedConnection without a pin, by ascending idleSince.
	idle list.List
}

// NewConnectionTable returns a table for capacity connections.
func NewConnectionTable(capacity int, logger *slog.Logger) *ConnectionTable {
	return &ConnectionTable{
		capacity: capacity, logger: logger,
		evictionLog: rate.Sometimes{Interval: rejectionLogInterval}, rejectionLog: rate.Sometimes{Interval: rejectionLogInterval},
	}
}

// trackedConnection occupies a slot of its table until Close.
type trackedConnection struct {
	*net.TCPConn
	table    *ConnectionTable
	isClient atomic.Bool

	// table.mutex guards the remaining fields.
	pinCount    int
	idleSince   time.Time
	idleElement *list.Element
	isClosed    bool
}

// addConnection blocks for about minIdleTime at most.
func (t *ConnectionTable) addConnection(socket *net.TCPConn) *trackedConnection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.openCount >= t.capacity {
		oldest := t.idle.Front().Value.(*trackedConnection)
		if time.Since(oldest.idleSince) < minIdleTime {
			t.mutex.Unlock()
			time.Sleep(evictionPollInterval)
			t.mutex.Lock()
		} else if oldest.closeLocked() == nil {
			t.evictionLog.Do(func() {
				t.logger.Warn("closed an idle connection at the connection limit", "remote_address", oldest.RemoteAddr(), "max_connection_count", t.capacity)
			})
		}
	}
	t.openCount++
	connection := &trackedConnection{TCPConn: socket, table: t}
	connection.markIdleLocked()
	return connection
}

func (c *trackedConnection) markIdleLocked() {
	c.idleSince, c.idleElement = time.Now(), c.table.idle.PushBack(c)
}

// acquirePin prevents the connection's eviction until releasePin.
func (c *trackedConnection) acquirePin(priority Priority) error {
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	if c.pinCount == 0 || priority == PriorityClient {
		limit := t.capacity - int(priority)*min(max(t.capacity/8, 1), maxReservedConnectionCount)
		if pinnedCount := t.openCount - t.idle.Len(); pinnedCount >= limit {
			err := fmt.Errorf("the node has active_connection_count=%d of max_active_connection_count=%d; close unused clients, or raise the node's file descriptor limit", pinnedCount, limit)
			t.rejectionLog.Do(func() { t.logger.Warn("rejected a connection", "remote_address", c.RemoteAddr(), "error", err) })
			return err
		}
		t.idle.Remove(c.idleElement)
	}
	c.pinCount++
	return nil
}

func (c *trackedConnection) releasePin() {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	if c.pinCount--; c.pinCount == 0 && !c.isClosed {
		c.markIdleLocked()
	}
}

// admitClient pins the connection until it closes, because an eviction that
// coincides with a commit would make the commit ambiguous.
func (c *trackedConnection) admitClient() error {
	if c.isClient.Load() {
		return nil
	}
	err := c.acquirePin(PriorityClient)
	c.isClient.Store(err == nil)
	return err
}

// Close implements net.Conn.
func (c *trackedConnection) Close() error {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	return c.closeLocked()
}

func (c *trackedConnection) closeLocked() error {
	if !c.isClosed {
		c.isClosed = true
		c.table.openCount--
		c.table.idle.Remove(c.idleElement)
	}
	return c.TCPConn.Close()
}

// trackedListener accepts a *trackedConnection.
type trackedListener struct {
	*net.TCPListener
	table *ConnectionTable
}

// Track returns a listener whose connections occupy slots of t.
func (t *ConnectionTable) Track(socket *net.TCPListener) net.Listener {
	return trackedListener{socket, t}
}

// Accept implements net.Listener.
func (l trackedListener) Accept() (net.Conn, error) {
	socket, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return l.table.addConnection(socket), nil
}
