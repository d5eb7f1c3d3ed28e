package client

import (
	"context"
	"maps"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// missedNodeBackoff follows each series of dials that a load balancer gave to other nodes.
var missedNodeBackoff = backoff{initial: 400 * time.Millisecond, maximum: parakvv1.DefaultIdleTimeout}

// monitorRollbacks returns when c has failed. A rollback that waits behind a slow transfer would keep its locks until the
// transaction's deadline, where the node leaves IdleTimeout to the client. During a large download, the node stops reading.
func (c *connection) monitorRollbacks(pool *pool) {
	var dueAt map[*call]time.Time
	var previousByteCount int64
	var missedSeriesCount int
	for waitForTick(c.ctx, pool.config.SilenceTimeout) == nil {
		var due []*call
		previous := dueAt
		dueAt = map[*call]time.Time{}
		byteCount := c.receivedByteCount.Load()
		isDownloading := byteCount-previousByteCount >= progressBytes
		previousByteCount = byteCount
		for _, rollback := range c.listBlockedRollbacks(isDownloading) {
			var wasBlocked bool
			if dueAt[rollback], wasBlocked = previous[rollback]; wasBlocked && time.Now().After(dueAt[rollback]) {
				due = append(due, rollback)
			}
		}
		if len(due) == 0 {
			missedSeriesCount = 0
		}
		for dialCount := 1; len(due) > 0; dialCount++ {
			answered, reachedAnotherNode := c.repeatRollbacks(pool, due)
			for _, rollback := range answered {
				// The repetition may have overtaken the first step of its transaction.
				dueAt[rollback] = time.Now().Add(pool.config.IdleTimeout)
			}
			if !reachedAnotherNode {
				break
			}
			if dialCount == quickReplacementCount {
				_ = sleepFor(c.ctx, missedNodeBackoff.computeDelay(missedSeriesCount))
				missedSeriesCount++
				break
			}
		}
	}
}

// listBlockedRollbacks returns the unanswered rollbacks if isDownloading is set or over largeRequestBytes are outstanding.
// Their calls are never recycled.
func (c *connection) listBlockedRollbacks(isDownloading bool) []*call {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.heartbeatDeadline.IsZero() || (!isDownloading && c.countOutstandingBytes() <= largeRequestBytes) {
		return nil
	}
	return slices.DeleteFunc(slices.AppendSeq(slices.Clone(c.queue), maps.Values(c.sent)), func(call *call) bool { return !call.isRollback })
}

// repeatRollbacks uses a temporary connection, because only the node of c can release the locks. A load balancer may choose another.
func (c *connection) repeatRollbacks(pool *pool, rollbacks []*call) (answered []*call, reachedAnotherNode bool) {
	ctx, cancel := context.WithTimeout(c.ctx, handshakeRoundTripCount*pool.config.SilenceTimeout+parakvv1.DefaultIdleTimeout)
	defer cancel()
	temporary, err := pool.dialNode(ctx, c.node, nil)
	if err != nil {
		return nil, false
	}
	pool.runInBackground(temporary)
	if temporary.identity.ClusterId != c.identity.ClusterId || temporary.identity.NodeId != c.identity.NodeId {
		return nil, true
	}
	repetitions := map[*call]*call{}
	for _, rollback := range rollbacks {
		if repetition, err := temporary.startCall(buildRollbackRequest(rollback.transactionID)); err == nil {
			repetitions[rollback] = repetition
		}
	}
	for rollback, repetition := range repetitions {
		if response, _ := temporary.waitForCall(ctx, repetition); response != nil {
			answered = append(answered, rollback)
		}
	}
	return answered, false
}
