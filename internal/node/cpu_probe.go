package node

import (
	"sync/atomic"
	"time"
)

// A kernel runs a light thread at once, also beside busy processes. A node that has given up its leases for lack
// of CPU time would therefore look healthy. So while it has jitter, its first shard uses CPU time as a leader does,
// about a tenth of a core. The slices are short, because the shard handles its events only between them.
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

// sampleCPUWait returns the result of the latest probe, and starts the next one if the node has jitter.
func (c *controlLoop) sampleCPUWait() time.Duration {
	probe := &c.lagSampler.cpuProbe
	waiter, canProbe := c.node.environment.(BusyWaiter)
	if canProbe && c.node.liveness.HasJitter() && probe.isRunning.CompareAndSwap(false, true) {
		probe.postSlice(c.node.shards[0], waiter, cpuProbeSliceCount, 0)
	}
	return time.Duration(probe.longestPreemption.Swap(0))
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
