package node

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// checkpointer truncates the shared log. The store has no write-ahead log of its
// own, so a record is dropped only after the store has flushed its effects.
type checkpointer struct {
	isRunning bool
	// startPosition is where the log ended when the latest checkpoint started.
	startPosition raftlog.Position
	// dueBytes is the growth of the log at which the next checkpoint starts, or zero.
	dueBytes raftlog.Position
	// durableGeneration is the number of checkpoints that the store has flushed.
	durableGeneration uint64
	// requests wait for the next checkpoint, and waiters for the running one.
	requests, waiters []func()
	// requestsDueAt is when the requests start a checkpoint themselves.
	requestsDueAt time.Duration
	// logFilledAt is when the growth of the log last started one, or zero.
	logFilledAt time.Duration
}

// requestCheckpoint calls done once a checkpoint that starts after the call is durable. A node
// whose log caused one within maxDelay waits that long for the next, so that a request that
// all busy nodes make at once adds no flush.
func (c *control) requestCheckpoint(maxDelay time.Duration, done func()) {
	dueAt := c.context.Now
	if c.checkpointer.logFilledAt != 0 {
		dueAt = max(dueAt, c.checkpointer.logFilledAt+maxDelay)
	}
	if len(c.checkpointer.requests) == 0 || dueAt < c.checkpointer.requestsDueAt {
		c.checkpointer.requestsDueAt = dueAt
	}
	c.checkpointer.requests = append(c.checkpointer.requests, done)
	c.startCheckpointIfDue()
}

func (c *control) startCheckpointIfDue() {
	if c.checkpointer.dueBytes == 0 {
		// The logs of a group's replicas grow alike. With equal limits they would all flush at
		// once, and a commit could not proceed on a majority that is not flushing.
		c.checkpointer.dueBytes = raftlog.Position(float64(c.node.config.CheckpointLogBytes) * (0.75 + 0.5*c.context.Random.Float64()))
	}
	end := c.node.log.GetEndPosition()
	isLogFull := end-c.checkpointer.startPosition >= c.checkpointer.dueBytes
	isRequested := len(c.checkpointer.requests) > 0 && c.context.Now >= c.checkpointer.requestsDueAt
	if c.checkpointer.isRunning || !isLogFull && !isRequested {
		return
	} else if isLogFull {
		c.checkpointer.logFilledAt = c.context.Now
	}
	c.checkpointer.waiters, c.checkpointer.requests = c.checkpointer.requests, nil
	c.checkpointer.isRunning, c.checkpointer.startPosition, c.checkpointer.dueBytes = true, end, 0
	pendingCount := len(c.node.shards)
	onShardDone := func() {
		if pendingCount--; pendingCount == 0 {
			c.finishCheckpoint()
		}
	}
	for _, s := range c.node.shards {
		s.post(func() { s.host.StartCheckpoint(func() { c.post(onShardDone) }) })
	}
}

func (c *control) finishCheckpoint() {
	position := c.checkpointer.startPosition
	c.identity.generation++
	c.identity.truncationPosition = position
	c.writeIdentity()
	c.runDiskTask(c.node.config.Store.Flush, func() {
		c.checkpointer.durableGeneration = c.identity.generation
		for _, done := range c.checkpointer.waiters {
			done()
		}
		c.persistLiveness(c.node.liveness.GetState(), func() {
			c.runDiskTask(func() error { return c.node.log.Truncate(position) }, func() {
				c.context.Metrics.Count(metrics.LogTruncated)
				c.checkpointer.isRunning = false
			})
		})
	})
}
