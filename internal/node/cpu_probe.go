package node

import (
	"sync/atomic"
	"time"
)

// A CPU probe keeps the first shard busy for longer than a kernel's time slice. Its own slices are short,
// because the shard handles its events only between them.
const (
	cpuProbeSlice      = 250 * time.Microsecond
	cpuProbeSliceCount = 20
)

// BusyWaiter is an Environment whose threads compete for cores.
type BusyWaiter interface {
	// BusyWait uses CPU time for duration, and returns the longest time for which the thread was preempted.
	BusyWait(duration time.Duration) (preemption time.Duration)
}

// cpuProbe is safe for any goroutine.
type cpuProbe struct {
	isRunning atomic.Bool
	// longestPreemption is that of the latest finished probe.
	longestPreemption atomic.Int64
}

// advanceCPUTrial reports the latest probe, and starts the next one.
func (c *controlLoop) advanceCPUTrial() {
	probe, tracker := &c.lagSampler.cpuProbe, c.node.liveness
	tracker.ObserveCPUProbe(c.context.Now, time.Duration(probe.longestPreemption.Swap(0)))
	waiter, canProbe := c.node.environment.(BusyWaiter)
	if canProbe && tracker.IsInCPUTrial(c.context.Now) && probe.isRunning.CompareAndSwap(false, true) {
		probe.postSlice(c.node.shards[0], waiter, cpuProbeSliceCount, 0)
	}
}

func (p *cpuProbe) postSlice(s *shard, waiter BusyWaiter, remainingCount int, longestPreemption time.Duration) {
	if remainingCount == 0 {
		p.longestPreemption.Store(int64(longestPreemption))
		p.isRunning.Store(false)
		return
	}
	s.post(func() {
		p.postSlice(s, waiter, remainingCount-1, max(longestPreemption, waiter.BusyWait(cpuProbeSlice)))
	})
}
