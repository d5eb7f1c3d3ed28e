package node

import (
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/rangestatistics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// minStatisticsPeriod is the shortest time between two updates of the range statistics.
const minStatisticsPeriod = 500 * time.Millisecond

// statisticsCollector updates the range statistics on demand, so a node that
// nobody asks measures nothing. Only latest is used off the control loop.
type statisticsCollector struct {
	latest    atomic.Pointer[[]wire.RangeStatistics]
	estimator rangestatistics.Estimator
	sampledAt time.Duration
	isRunning bool
}

// GetRangeStatistics returns the latest statistics of the ranges whose lease the
// node holds, and starts an update for the next call. The caller must not change them.
func (n *Node) GetRangeStatistics() []wire.RangeStatistics {
	n.control.post(n.control.startStatisticsUpdate)
	if latest := n.control.statistics.latest.Load(); latest != nil {
		return *latest
	}
	return nil
}

func (c *control) startStatisticsUpdate() {
	collector := &c.statistics
	period := c.context.Now - collector.sampledAt
	if collector.isRunning || period < minStatisticsPeriod {
		return
	}
	collector.isRunning, collector.sampledAt = true, c.context.Now
	var groups []kv.GroupID
	var samples []rangestatistics.Sample
	for _, s := range c.node.shards {
		s.post(func() {
			served, sample := s.host.ListServedGroups(), s.host.TakeKeySample()
			c.post(func() {
				if groups, samples = append(groups, served...), append(samples, sample); len(samples) == len(c.node.shards) {
					c.estimateRanges(groups, samples, period)
				}
			})
		})
	}
}

func (c *control) estimateRanges(groups []kv.GroupID, samples []rangestatistics.Sample, period time.Duration) {
	collector, d := &c.statistics, c.context.Directory
	c.runDiskTask(func() error {
		statistics, err := collector.estimator.Update(c.node.config.SpanSizes, d, groups, samples, period)
		collector.latest.Store(&statistics)
		return err
	}, func() { collector.isRunning = false })
}
