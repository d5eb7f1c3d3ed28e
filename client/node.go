package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

// demotionTickCount is 2 s at the default Config.SilenceTimeout.
const demotionTickCount = 5 * silenceTickCount

var reconnectBackoff = backoff{initial: 10 * time.Millisecond, maximum: 400 * time.Millisecond}

// node is one address of the cluster, and its current connection.
type node struct {
	address string
	// isEndpoint is set for an address in Config.Endpoints.
	isEndpoint bool
	started    atomic.Bool
	// nextAddressIndex advances with each dial, and returns to the index of one that succeeds.
	nextAddressIndex atomic.Int64
	// connection is nil while the node is not connected.
	connection atomic.Pointer[connection]
	// isSlow is from the latest frame of its current connection. Pings keep it current.
	isSlow atomic.Bool
	// onSlow is called when isSlow becomes true, and at each tick at which a slow node is suspected. It is set before the first connection.
	onSlow func()

	// The pool's mutex guards the remaining fields.
	zone string
	// rank is the coordinator_rank, or 0.
	rank uint32
	// hasFailed is set once a dial or a connection has failed.
	hasFailed bool
	// The latest rejectionCount connections failed because of TLS. rejection is set once they are enough.
	rejection      error
	rejectionCount int
	// stop is nil until the node is started.
	stop context.CancelFunc
}

// demote moves requests to the node's neighbors for a while. It is for a node
// that responds to pings but may be cut off from its peers. Its quick rejections would
// otherwise make it the least busy node.
func (n *node) demote() {
	if connection := n.connection.Load(); connection != nil {
		connection.demotedTickCount.Store(demotionTickCount)
	}
}

// setSlow writes only on a change, because every request reads the field's cache line.
func (n *node) setSlow(isSlow bool) {
	if n.isSlow.Load() != isSlow {
		if n.isSlow.Store(isSlow); isSlow {
			n.onSlow()
		}
	}
}

// disconnectIfSlow repeats releaseOverdueCalls while a slow node has calls or open transactions.
func (p *pool) disconnectIfSlow(node *node, maxAge time.Duration) {
	connection := node.connection.Load()
	if connection == nil || !node.isSlow.Load() || p.pickFast(p.routes.Load(), node) == nil {
		return
	}
	switch mustClose, checkDelay := connection.releaseOverdueCalls(maxAge); {
	case mustClose:
		connection.cancel(fmt.Errorf("the node is slow, and has paused or left calls outstanding for SilenceTimeout=%v", p.config.SilenceTimeout))
	case maxAge > 0 && connection.ctx.Err() == nil && (connection.activeCallCount.Load() > 0 || connection.openTransactionCount.Load() > 0):
		time.AfterFunc(checkDelay, func() { p.disconnectIfSlow(node, maxAge) })
	}
}

// releaseOverdueCalls lets another node resolve or repeat the calls that a slow node has left outstanding for maxAge. If it has
// answered no call for that long either, the caller must close the connection. Otherwise the open transactions continue, because a step may be waiting for a lock.
func (c *connection) releaseOverdueCalls(maxAge time.Duration) (mustClose bool, checkDelay time.Duration) {
	c.mutex.Lock()
	now, hasOverdueCall, quietTime := time.Since(monotonicOrigin), false, time.Since(c.respondedAt)
	checkDelay = maxAge
	for _, call := range slices.AppendSeq(c.listUnsentCalls(), maps.Values(c.sent)) {
		if age := now - call.queuedAt; age >= maxAge {
			hasOverdueCall = true
		} else {
			checkDelay = min(checkDelay, maxAge-age)
		}
	}
	c.mutex.Unlock()
	if !hasOverdueCall || quietTime >= maxAge {
		return hasOverdueCall, checkDelay
	}
	failure := fmt.Errorf("the node is slow, and address=%s has left the call outstanding for SilenceTimeout=%v", c.node.address, maxAge)
	c.failMatchingCalls(failure, func(call *call) bool {
		return now-call.queuedAt >= maxAge && call.countLargeBytes() == 0 && !call.isRollback && !call.isStep
	})
	return false, min(checkDelay, maxAge-quietTime)
}

// startNode makes the pool keep a connection to node from now on.
func (p *pool) startNode(node *node) {
	if node.started.Load() || node.started.Swap(true) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() != nil || p.nodes[node.address] != node {
		return
	}
	ctx, stop := context.WithCancel(p.ctx)
	node.stop = stop
	node.onSlow = func() {
		delay := p.config.SilenceTimeout
		if connection := node.connection.Load(); connection != nil && connection.suspected.Load() {
			delay = 0 // A node that also pauses needs several such pauses for each call.
		}
		time.AfterFunc(delay, func() { p.disconnectIfSlow(node, delay) })
	}
	p.goroutines.Go(func() { p.maintainConnection(ctx, node) })
}

func (p *pool) maintainConnection(ctx context.Context, node *node) {
	for failureCount := 0; ; failureCount++ {
		connection, err := p.dialConcurrently(ctx, node, nil)
		if err == nil {
			if rejection := p.addConnection(connection); rejection != nil {
				connection.cancel(rejection)
			} else {
				failureCount = 0
			}
			err = p.runWithReplacements(ctx, connection)
		}
		// Only this goroutine writes these fields. Without backoff, a rejection is confirmed within about 100 ms.
		if p.removeConnection(node, err); node.rejectionCount > 0 && node.rejection == nil {
			failureCount = 0
		}
		if sleepFor(ctx, reconnectBackoff.computeDelay(failureCount)) != nil {
			return
		}
	}
}
