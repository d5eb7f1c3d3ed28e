package control

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// A round needs a checkpoint, which wakes an idle node. Garbage outlives its retention by up to a period.
const (
	minCollectionPeriod = 100 * time.Millisecond
	maxCollectionPeriod = 15 * time.Minute
)

// roundsPerRetirement bounds the time for which the log's files keep a value. It is 6 hours at maxCollectionPeriod.
const roundsPerRetirement = 24

// Collector runs the rounds of garbage collection. Each node collects its own
// store. A round first refreshes the directory, which may have a new history hold.
type Collector struct {
	loop         *Loop
	checkpointer *Checkpointer
	cache        *DirectoryCache
	isRunning    bool
	// periodNumber is the period of cluster time in which the last round began.
	periodNumber uint64
	// isRetirementDue is set until a round has retired the log's segments.
	isRetirementDue bool
}

// NewCollector returns a Collector whose rounds each wait for a checkpoint.
func NewCollector(loop *Loop, checkpointer *Checkpointer, cache *DirectoryCache) *Collector {
	return &Collector{loop: loop, checkpointer: checkpointer, cache: cache}
}

func getCollectionPeriod(settings *directory.Settings) time.Duration {
	retention := min(settings.HistoryRetention, settings.OutcomeRetention)
	if settings.ChangeRetention != 0 {
		retention = min(retention, settings.ChangeRetention)
	}
	return min(max(retention/2, minCollectionPeriod), maxCollectionPeriod)
}

// StartIfDue takes the horizons from cluster time, which one wrong wall
// clock cannot move. Every shard has seen them before anything is deleted.
func (c *Collector) StartIfDue() {
	c.loop.Metrics.Add(metrics.VersionCollected, c.loop.Store.TakeCollectedCount())
	// A round truncates the log, which may be the only copy of a log-only node's latest rows.
	if c.isRunning || !c.loop.IsReady() || c.loop.Store.HasLostRows() {
		return
	}
	now, settings := c.loop.Clock.Peek(), &c.loop.Directory.Settings
	previous, period := c.periodNumber, getCollectionPeriod(settings)
	c.periodNumber = now.Microseconds() / uint64(period.Microseconds())
	// An abandonment starts a round at once, so that the store's horizons have it before any rollback to v0.1.1.
	horizons := c.loop.Store.GetHorizons()
	lacksAbandonment := horizons.Change < c.loop.Directory.GetAbandonmentTime() || horizons.History < c.loop.Directory.GetRollbackHorizon()
	if previous == 0 || (previous >= c.periodNumber && !lacksAbandonment) {
		return
	}
	c.isRetirementDue = c.isRetirementDue || startsRetirement(previous, c.periodNumber, c.loop.NodeID)
	c.isRunning = true
	c.cache.RefreshDirectory(func(err error) {
		if c.isRunning = err == nil; c.isRunning {
			c.startCollection(now, period)
		} else {
			c.periodNumber = previous
		}
	})
}

// startsRetirement follows cluster time, so that a restart does not postpone the retirement.
// The node's ID keeps the replicas of a group from writing new segments at the same time.
func startsRetirement(previousPeriod, period uint64, node kv.NodeID) bool {
	return (previousPeriod+uint64(node))/roundsPerRetirement != (period+uint64(node))/roundsPerRetirement
}

// startCollection requires a directory with all changes that were committed before now.
func (c *Collector) startCollection(now hlc.Timestamp, period time.Duration) {
	d, step := c.loop.Directory, c.loop.Liveness.GetClockStep()
	c.loop.Store.ExpireChanges(d.GetChangeHorizon(now, step))
	if horizon := d.GetRollbackHorizon(); c.loop.Store.GetHorizons().History < horizon {
		c.loop.Store.ExpireHistory(horizon)
		// v0.1.1 starts with the stored horizon, and the next checkpoint can be minutes away.
		c.loop.RunDiskTask(c.loop.Store.PersistHorizons, func() {})
	}
	collection := c.loop.Store.StartCollection(d.GetHistoryHorizon(now, step), d.GetOutcomeHorizon(step.DiscountTime(now, d.Settings.OutcomeRetention)))
	var owners []mvcc.CompleteSpans
	pendingCount := c.loop.HostCount
	c.loop.PostToHosts(func(host *replica.Host) {
		listed := host.ListCompleteSpans()
		c.loop.Post(func() {
			owners = append(owners, listed...)
			if pendingCount--; pendingCount == 0 {
				// After the checkpoint, no replay starts before the states that were listed.
				c.checkpointer.RequestCheckpoint(period/2, func() { c.finishCollection(collection, owners) })
			}
		})
	})
}

// finishCollection leaves the garbage to the store's merges.
func (c *Collector) finishCollection(collection *mvcc.Collection, owners []mvcc.CompleteSpans) {
	isRetirementDue := c.isRetirementDue
	c.isRetirementDue = false
	c.loop.RunDiskTask(func() error {
		if isRetirementDue {
			c.checkpointer.config.Log.RetireSegments()
		}
		return collection.PublishSpans(owners)
	}, func() {
		c.isRunning = false
		c.loop.Metrics.Count(metrics.CollectionFinished)
	})
}
