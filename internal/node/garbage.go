package node

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// A round needs a checkpoint, which wakes an idle node. Garbage outlives its retention by up to a period.
const (
	minCollectionPeriod = 100 * time.Millisecond
	maxCollectionPeriod = 15 * time.Minute
)

// collector runs the rounds of garbage collection. Each node collects its own
// store, without a message or a log entry.
type collector struct {
	isRunning bool
	// periodNumber is the period of cluster time in which the last round began.
	periodNumber uint64
}

func getCollectionPeriod(settings *directory.Settings) time.Duration {
	return min(max(min(settings.HistoryRetention, settings.OutcomeRetention)/2, minCollectionPeriod), maxCollectionPeriod)
}

// startCollectionIfDue takes the horizons from cluster time, which one wrong wall
// clock cannot move. Every shard has seen them before anything is deleted.
func (c *control) startCollectionIfDue() {
	c.context.Metrics.Add(metrics.VersionCollected, c.node.config.Store.TakeCollectedCount())
	// A round truncates the log, which may be the only copy of a log-only node's latest rows.
	if c.collector.isRunning || !c.node.IsReady() || c.node.config.Store.HasLostRows() {
		return
	}
	now, settings := c.node.clock.Peek(), &c.context.Directory.Settings
	previous, period := c.collector.periodNumber, getCollectionPeriod(settings)
	c.collector.periodNumber = now.Microseconds() / uint64(period.Microseconds())
	if previous == 0 || previous >= c.collector.periodNumber {
		return
	}
	c.collector.isRunning = true
	collection := c.node.config.Store.StartCollection(c.context.Directory.GetHistoryHorizon(now), c.context.Directory.GetOutcomeHorizon(now))
	var owners []mvcc.CompleteSpans
	pendingCount := len(c.node.shards)
	for _, s := range c.node.shards {
		s.post(func() {
			listed := s.host.ListCompleteSpans()
			c.post(func() {
				owners = append(owners, listed...)
				if pendingCount--; pendingCount == 0 {
					// After the checkpoint, no replay starts before the states that were listed.
					c.requestCheckpoint(period/2, func() { c.finishCollection(collection, owners) })
				}
			})
		})
	}
}

// finishCollection leaves the garbage to the store's merges.
func (c *control) finishCollection(collection *mvcc.Collection, owners []mvcc.CompleteSpans) {
	c.runDiskTask(func() error { return collection.PublishSpans(owners) }, func() {
		c.collector.isRunning = false
		c.context.Metrics.Count(metrics.CollectionFinished)
	})
}
