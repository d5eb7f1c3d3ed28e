package node

import (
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
}

// requestCheckpoint calls done once a checkpoint that starts after the call is durable.
func (c *control) requestCheckpoint(done func()) {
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
	isDue := len(c.checkpointer.requests) > 0 || end-c.checkpointer.startPosition >= c.checkpointer.dueBytes
	if c.checkpointer.isRunning || !isDue {
		return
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
