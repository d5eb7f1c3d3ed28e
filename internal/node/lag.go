package node

import (
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/node/admission"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// meanLagSampleInterval is randomized by half, so that the samples cannot stay in
// phase with a periodic stall.
const meanLagSampleInterval = 50 * time.Millisecond

// maxTableReadTime is the part of one read of a table that is no lag.
const maxTableReadTime = 100 * time.Millisecond

// lagProbe measures how long one loop or the log takes to get to new work.
type lagProbe struct {
	startedAt time.Duration
	// finishedAt is below startedAt while the probe is pending.
	finishedAt atomic.Int64
}

func (p *lagProbe) isPending() bool { return time.Duration(p.finishedAt.Load()) < p.startedAt }

func (p *lagProbe) measureLag(now time.Duration) time.Duration {
	if p.isPending() {
		return now - p.startedAt
	}
	return time.Duration(p.finishedAt.Load()) - p.startedAt
}

// lagSampler is the control loop's state for sampleLagIfDue.
type lagSampler struct {
	dueAt       time.Duration
	shardProbes [MaxShardCount]lagProbe
	logProbe    lagProbe
	cpuProbe    cpuProbe
	// probedPosition is the end of the log when logProbe started.
	probedPosition raftlog.Position
	// leaderStalls has each shard's latest result of MeasureLeaderStall.
	leaderStalls [MaxShardCount]atomic.Int64
	isStalled    atomic.Bool
}

// IsStalled reports whether the node is slow, and a read of a table or its replication has stalled since it became so.
func (n *Node) IsStalled() bool { return n.control.lagSampler.isStalled.Load() }

// measureStalls returns the waits that occupy no loop, and so delay no probe.
func (c *controlLoop) measureStalls() (readStall, leaderStall time.Duration) {
	readStall = max(c.node.config.Store.MeasureReadStall(c.context.Now)-maxTableReadTime, 0)
	for index := range c.node.shards {
		leaderStall = max(leaderStall, time.Duration(c.lagSampler.leaderStalls[index].Load()))
	}
	return readStall, leaderStall
}

// IsSlow reports whether the node lags far more than its peers, so that clients should use those.
func (n *Node) IsSlow() bool { return n.liveness.IsSlow(n.id) }

// sampleLagIfDue passes the longest wait for this loop, a shard, the log, a table or the followers to the
// liveness tracker, and starts the next probes.
func (c *controlLoop) sampleLagIfDue() {
	sampler, now := &c.lagSampler, c.context.Now
	if now < sampler.dueAt {
		return
	}
	lag, isPending := sampler.logProbe.measureLag(now), sampler.logProbe.isPending()
	if sampler.dueAt != 0 {
		lag = max(lag, now-sampler.dueAt)
		c.sampleJitter(now - sampler.dueAt)
	}
	sampler.dueAt = now + meanLagSampleInterval/2 + time.Duration(c.context.Random.Int64N(int64(meanLagSampleInterval)))
	for index, s := range c.node.shards {
		probe := &sampler.shardProbes[index]
		if lag = max(lag, probe.measureLag(now)); !probe.isPending() {
			s.post(c.startLagProbe(probe), func() { sampler.leaderStalls[index].Store(int64(s.host.MeasureLeaderStall())) })
		} else {
			isPending = true
		}
	}
	if !isPending {
		// The probe of an idle log rarely meets a sync.
		c.node.liveness.ObserveCompletedLag(now, max(lag, time.Duration(c.node.lastSyncDuration.Load())))
	}
	c.startLogProbe()
	c.sampleSyncDuration()
	c.node.config.Store.SetBackgroundShare(c.node.diskCongestion.UpdateShare(now))
	readStall, leaderStall := c.measureStalls()
	hasChanged := c.node.liveness.ObserveLag(now, max(lag, readStall, leaderStall), c.node.getBusyLag())
	sampler.isStalled.Store(c.node.IsSlow() && (readStall+leaderStall > 0 || sampler.isStalled.Load()))
	switch {
	case !hasChanged:
	case c.node.IsSlow():
		c.context.Metrics.Count(metrics.SlownessDetected)
		c.context.Logger.Warn("the node lags behind its peers; moving its leases and clients to them",
			"local_lag", lag, "table_read_stall", readStall, "replication_stall", leaderStall)
	default:
		c.context.Metrics.Count(metrics.SlownessEnded)
		c.context.Logger.Info("the node no longer lags; accepting leases and clients")
	}
}

// waitForCopy is replica.Config.WaitForCopy.
func (n *Node) waitForCopy(byteCount int) {
	wait, isLimited := n.diskCongestion.ReserveCopyBytes(n.environment.ReadMonotonic(), byteCount)
	if isLimited {
		n.config.Metrics.Count(metrics.SnapshotChunkPaced)
		n.config.SleepInBackground(wait)
	}
}

func (c *controlLoop) sampleSyncDuration() {
	duration := time.Duration(c.node.lastSyncDuration.Load())
	switch hasChanged, hasSlowDisk := c.node.liveness.ObserveSync(c.context.Now, duration, c.node.getBusyLag()); {
	case !hasChanged:
	case hasSlowDisk:
		c.context.Metrics.Count(metrics.SlowDiskDetected)
		c.context.Logger.Warn("the node's log syncs take far longer than its peers'; moving its leases to them", "sync_duration", duration)
	default:
		c.context.Logger.Info("the node's log syncs are no longer slow")
	}
}

func (c *controlLoop) sampleJitter(wakeDelay time.Duration) {
	var shardLag time.Duration
	for index := range c.node.shards {
		shardLag = max(shardLag, c.lagSampler.shardProbes[index].measureLag(c.context.Now))
	}
	c.advanceCPUTrial()
	switch hasChanged, jitter := c.node.liveness.ObserveLoopDelays(c.context.Now, wakeDelay, shardLag, c.node.getBusyLag()); {
	case !hasChanged:
	case c.node.liveness.HasJitter():
		c.context.Metrics.Count(metrics.JitterDetected)
		c.context.Logger.Warn("the node pauses or loses packets far more than its peers; moving its leases and clients to them", "jitter", jitter)
	default:
		c.context.Logger.Info("the node's jitter is no longer above its peers'")
	}
}

// getBusyLag returns the lag that a load within the node's capacity explains. Admission holds a
// saturated loop near its target, and a probe waits for up to two batches of varying length.
func (n *Node) getBusyLag() time.Duration {
	const batchCount = 3
	return batchCount * min(n.getQueueDelay(), 2*admission.TargetDelay)
}

// startLogProbe appends nothing: it waits for the unsynced records of any loop. An
// idle log therefore keeps the result of its last probe.
func (c *controlLoop) startLogProbe() {
	sampler, end := &c.lagSampler, c.node.log.GetEndPosition()
	if sampler.logProbe.isPending() || end == sampler.probedPosition {
		return
	}
	sampler.probedPosition = end
	finish := c.startLagProbe(&sampler.logProbe)
	// SyncLog wakes the loop if it ends after this store.
	c.appendedPosition.Store(uint64(end))
	if c.node.durablePosition.Load() >= uint64(end) {
		finish()
	} else {
		c.syncWaiters = append(c.syncWaiters, syncWaiter{position: end, done: finish})
	}
}

// startLagProbe returns the function that ends the probe on any goroutine.
func (c *controlLoop) startLagProbe(probe *lagProbe) (finish func()) {
	probe.startedAt = c.context.Now
	return func() { probe.finishedAt.Store(int64(c.node.environment.ReadMonotonic())) }
}
