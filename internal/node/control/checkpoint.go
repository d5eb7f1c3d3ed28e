package control

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// replayLogFactor multiplies the growth that starts a checkpoint while a restarted node applies its log.
// A checkpoint appends all unapplied entries again, which would stall each loop for about 10 ms per MB.
const replayLogFactor = 2

// CheckpointConfig connects a Checkpointer to the node's log and records.
type CheckpointConfig struct {
	Log *raftlog.Log
	// LogBytes is the mean growth of the log that starts a checkpoint.
	LogBytes int
	// StartPosition is where the log ended when the latest stored checkpoint started.
	StartPosition raftlog.Position
	// IsReplaying reports whether the replicas may still have a large backlog from before a restart.
	IsReplaying func() bool
	// WriteRecord writes to the store that a checkpoint covers the log up to position.
	WriteRecord func(position raftlog.Position)
	// OnFlushed reports that the store has flushed that record.
	OnFlushed func()
	// PersistNodeState calls done once the log has the node's own state after the checkpoint's position.
	PersistNodeState func(done func())
}

// Checkpointer truncates the shared log. The store has no write-ahead log of its
// own, so a record is dropped only after the store has flushed its effects.
type Checkpointer struct {
	loop      *Loop
	config    CheckpointConfig
	isRunning bool
	// startPosition is where the log ended when the latest checkpoint started, and flushedPosition is that of the latest flushed one.
	startPosition, flushedPosition raftlog.Position
	// dueBytes is the growth of the log at which the next checkpoint starts, or zero.
	dueBytes raftlog.Position
	// requests wait for the next checkpoint, and waiters for the running one.
	requests, waiters []func()
	// requestsDueAt is when the requests start a checkpoint themselves.
	requestsDueAt time.Duration
	// logFilledAt is when the growth of the log last started one, or zero.
	logFilledAt time.Duration
}

// NewCheckpointer returns a Checkpointer for a restored log.
func NewCheckpointer(loop *Loop, config CheckpointConfig) *Checkpointer {
	return &Checkpointer{loop: loop, config: config, startPosition: config.StartPosition, flushedPosition: config.StartPosition}
}

// CountUnflushedLogBytes returns the size of the records that no flushed checkpoint covers.
func (c *Checkpointer) CountUnflushedLogBytes() uint64 {
	return uint64(c.config.Log.GetEndPosition() - c.flushedPosition)
}

// releaseLogSpares lets the log return the spare segments that a nearly full disk needs. It may block.
func (c *Checkpointer) releaseLogSpares() error { return c.config.Log.ReleaseSpares() }

// RequestCheckpoint calls done once a checkpoint that starts after the call is durable. A node
// whose log caused one within maxDelay waits that long for the next, so that a request that
// all busy nodes make at once adds no flush.
func (c *Checkpointer) RequestCheckpoint(maxDelay time.Duration, done func()) {
	dueAt := c.loop.Now
	if c.logFilledAt != 0 {
		dueAt = max(dueAt, c.logFilledAt+maxDelay)
	}
	if len(c.requests) == 0 || dueAt < c.requestsDueAt {
		c.requestsDueAt = dueAt
	}
	c.requests = append(c.requests, done)
	c.StartIfDue()
}

// StartIfDue starts a checkpoint if the log has grown enough or a request is due.
func (c *Checkpointer) StartIfDue() {
	if c.dueBytes == 0 {
		// The logs of a group's replicas grow alike. With equal limits they would all flush at
		// once, and a commit could not proceed on a majority that is not flushing.
		c.dueBytes = raftlog.Position(float64(c.config.LogBytes) * (0.75 + 0.5*c.loop.Random.Float64()))
	}
	end := c.config.Log.GetEndPosition()
	growthBytes := end - c.startPosition
	// A checkpoint shortly after the store's own flush would add a small sorted run, so it replaces that flush.
	isDue := growthBytes >= c.dueBytes || growthBytes >= c.dueBytes/2 && c.loop.Store.IsFlushImminent()
	isLogFull := isDue && (growthBytes >= replayLogFactor*c.dueBytes || !c.config.IsReplaying())
	isRequested := len(c.requests) > 0 && c.loop.Now >= c.requestsDueAt
	if c.isRunning || !isLogFull && !isRequested {
		return
	} else if isLogFull {
		c.logFilledAt = c.loop.Now
	}
	c.waiters, c.requests = c.requests, nil
	c.isRunning, c.startPosition, c.dueBytes = true, end, 0
	pendingCount := c.loop.HostCount
	onShardDone := func() {
		if pendingCount--; pendingCount == 0 {
			c.finishCheckpoint()
		}
	}
	c.loop.PostToHosts(func(host *replica.Host) { host.StartCheckpoint(func() { c.loop.Post(onShardDone) }) })
}

func (c *Checkpointer) finishCheckpoint() {
	position := c.startPosition
	c.config.WriteRecord(position)
	c.loop.RunDiskTask(c.loop.Store.Flush, func() {
		c.flushedPosition = position
		c.config.OnFlushed()
		for _, done := range c.waiters {
			done()
		}
		c.config.PersistNodeState(func() {
			c.loop.RunDiskTask(func() error { return c.config.Log.Truncate(position) }, func() {
				c.loop.Metrics.Count(metrics.LogTruncated)
				c.isRunning = false
			})
		})
	})
}
