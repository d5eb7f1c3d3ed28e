package control

import (
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/rangestatistics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
)

// minStatisticsPeriod is the shortest time between two updates of the range statistics.
const minStatisticsPeriod = 500 * time.Millisecond

// StatisticsCollector updates the range statistics on demand, so a node that
// nobody asks measures nothing.
type StatisticsCollector struct {
	loop      *Loop
	spanSizes rangestatistics.Store
	latest    atomic.Pointer[[]wire.RangeStatistics]
	estimator rangestatistics.Estimator
	sampledAt time.Duration
	isRunning bool
}

// NewStatisticsCollector returns a collector that measures the ranges in spanSizes.
func NewStatisticsCollector(loop *Loop, spanSizes rangestatistics.Store) *StatisticsCollector {
	return &StatisticsCollector{loop: loop, spanSizes: spanSizes, sampledAt: loop.ReadMonotonic()}
}

// GetRangeStatistics returns the latest statistics of the ranges whose lease the node holds, and
// starts an update for the next call. Any goroutine may call it. The caller must not change them.
func (c *StatisticsCollector) GetRangeStatistics() []wire.RangeStatistics {
	c.loop.Post(c.startUpdate)
	if latest := c.latest.Load(); latest != nil {
		return *latest
	}
	return nil
}

func (c *StatisticsCollector) startUpdate() {
	period := c.loop.Now - c.sampledAt
	if c.isRunning || period < minStatisticsPeriod {
		return
	}
	c.isRunning, c.sampledAt = true, c.loop.Now
	var groups []kv.GroupID
	var samples []rangestatistics.Sample
	c.loop.PostToHosts(func(host *replica.Host) {
		served, sample := host.ListServedGroups(), host.TakeKeySample()
		c.loop.Post(func() {
			if groups, samples = append(groups, served...), append(samples, sample); len(samples) == c.loop.HostCount {
				c.estimateRanges(groups, samples, period)
			}
		})
	})
}

func (c *StatisticsCollector) estimateRanges(groups []kv.GroupID, samples []rangestatistics.Sample, period time.Duration) {
	d := c.loop.Directory
	c.loop.RunDiskTask(func() error {
		statistics, err := c.estimator.Update(c.spanSizes, d, groups, samples, period)
		c.latest.Store(&statistics)
		return err
	}, func() { c.isRunning = false })
}
