package control

import (
	"math"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// replayLogFactor multiplies the growth that starts a checkpoint while a restarted node applies its log.
// A checkpoint appends all unapplied entries again, which would stall each loop for about 10 ms per MB.
const replayLogFactor = 2

// A checkpoint replaces a flush of the store if the log has grown by CheckpointConfig.LogBytes/minGrowthDivisor,
// which is one segment by default. An earlier one could release none.
const minGrowthDivisor = 8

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
	// firstFillRatio is the getFillRatio that starts the first checkpoint without a request, or zero.
	firstFillRatio float64
	// requests wait for the next checkpoint, and waiters for the running one.
	requests, waiters []func()
	// requestsDueAt is when the requests start a checkpoint themselves.
	requestsDueAt time.Duration
	// logFilledAt is when the growth of the log last started one, or zero.
	logFilledAt time.Duration
}

// NewCheckpointer returns a Checkpointer for a restored log.
func NewCheckpointer(loop *Loop, config CheckpointConfig) *Checkpointer {
	c := &Checkpointer{loop: loop, config: config, startPosition: config.StartPosition, flushedPosition: config.StartPosition}
	// Nodes that start together fill their logs and write buffers alike, so all would flush within the same
	// seconds of each cycle. Multiples of the golden ratio spread any number of consecutive IDs evenly over it.
	_, phase := math.Modf(float64(loop.NodeID) * math.Phi)
	// A longer log is from a run under load, and keeps the phase of that run.
	if c.CountUnflushedLogBytes() < uint64(config.LogBytes/minGrowthDivisor) {
		c.firstFillRatio = phase
	}
	return c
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
	isLogFull := c.isDueAtGrowth(growthBytes) && (growthBytes >= replayLogFactor*c.dueBytes || !c.config.IsReplaying())
	isRequested := len(c.requests) > 0 && c.loop.Now >= c.requestsDueAt
	if c.isRunning || !isLogFull && !isRequested {
		return
	} else if isLogFull {
		c.logFilledAt, c.firstFillRatio = c.loop.Now, 0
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

func (c *Checkpointer) isDueAtGrowth(growthBytes raftlog.Position) bool {
	switch {
	case growthBytes >= c.dueBytes:
		return true
	case c.firstFillRatio > 0 && c.getFillRatio(growthBytes) >= c.firstFillRatio:
		return true
	default:
		// A checkpoint between two flushes of the store would add a sorted run, and the log would need more segments.
		return growthBytes >= raftlog.Position(c.config.LogBytes/minGrowthDivisor) && c.loop.Store.IsFlushImminent()
	}
}

// getFillRatio reaches 1 when the log or the write buffer causes a flush.
func (c *Checkpointer) getFillRatio(growthBytes raftlog.Position) float64 {
	return max(float64(growthBytes)/float64(c.dueBytes), c.loop.Store.GetBufferFillRatio())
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
