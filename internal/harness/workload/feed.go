package workload

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	// feedRetention is set for a run with Config.Feed, unless the cluster already has a change retention.
	feedRetention = time.Hour
	// A delayed consumer has caught up once its lag is below caughtUpLag.
	caughtUpLag = 250 * time.Millisecond
	// clockSampleInterval bounds the drift of cluster time between two samples to a few milliseconds.
	clockSampleInterval = 250 * time.Millisecond
	// maxFeedStall is how long the feed may make no progress after the load.
	maxFeedStall = time.Minute
)

// feedConsumer reads the change feed during the load.
type feedConsumer struct {
	*run
	feedChecker *feedChecker
	lags        latencyHistogram
	// clockOffset is at least the lead of cluster time over the local clock, so no lag is understated.
	clockOffset atomic.Int64
	// end is zero until the load is over, and then above all its commits.
	end              atomic.Uint64
	catchUpPerSecond float64
}

// runLoadWithFeed is runCheckedLoad and the end of the replay, beside a consumer if Config.Feed is set.
func (r *run) runLoadWithFeed(ctx context.Context, report *Report) error {
	runLoad := func(ctx context.Context) error {
		err := r.runCheckedLoad(ctx, report)
		if err == nil {
			r.checker.finishReplay()
		}
		return err
	}
	if !r.config.Feed {
		return runLoad(ctx)
	}
	if err := EnableChangeFeed(ctx, r.admin.NewPlacement(r.config.Endpoints), feedRetention+r.config.FeedDelay); err != nil {
		return err
	}
	c := &feedConsumer{run: r, feedChecker: newFeedChecker(r.ledger, &r.violations), lags: newLatencyHistogram(3)}
	start, err := c.readClusterTime(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.consumeFeed(ctx, start) })
	group.Go(func() (err error) {
		for err == nil && c.end.Load() == 0 && timers.SleepFor(ctx, clockSampleInterval) == nil {
			_, err = c.readClusterTime(ctx)
		}
		return err
	})
	group.Go(func() error {
		if err := runLoad(ctx); err != nil {
			return err
		}
		end, err := c.readClusterTime(ctx)
		c.end.Store(uint64(end))
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	c.feedChecker.compareTotals(r.checker.getFeedTotals())
	report.FeedLagP50MS, report.FeedLagP99MS = c.lags.getMilliseconds(50), c.lags.getMilliseconds(99)
	report.FeedTransferCount, report.FeedCatchUpPerSecond = c.feedChecker.transferCount, c.catchUpPerSecond
	return nil
}

// EnableChangeFeed sets the cluster's change retention, unless it has one.
func EnableChangeFeed(ctx context.Context, cluster *adminclient.Placement, retention time.Duration) error {
	settings, err := cluster.GetClusterSettings(ctx)
	if err == nil && settings.GetChangeRetentionMicroseconds() == 0 {
		_, err = cluster.SetClusterSettings(ctx, &parakvv1.ClusterSettings{ChangeRetentionMicroseconds: new(uint64(retention.Microseconds()))})
	}
	if err != nil {
		return fmt.Errorf("enable the change feed: %w", err)
	}
	return nil
}

// readClusterTime returns a timestamp above all acknowledged commits, and updates clockOffset.
func (c *feedConsumer) readClusterTime(ctx context.Context) (client.Timestamp, error) {
	return RetryThroughOutage(ctx, func() (client.Timestamp, error) {
		sentAt := time.Now()
		snapshot, err := c.clients.getClient(0).OpenSnapshot(ctx, nil)
		if err != nil {
			return 0, err
		}
		c.clockOffset.Store(int64(snapshot.GetTimestamp().ToTime().Sub(sentAt)))
		return snapshot.GetTimestamp(), nil
	})
}

// consumeFeed measures the lag after the warm-up, and with Config.FeedDelay only once it has caught up.
func (c *feedConsumer) consumeFeed(ctx context.Context, position client.Timestamp) error {
	measuredFrom, isBehind := time.Now().Add(c.config.Warmup), c.config.FeedDelay > 0
	if err := timers.SleepFor(ctx, c.config.FeedDelay); err != nil {
		return err
	}
	startedAt, advancedAt := time.Now(), time.Now()
	for event, err := range c.clients.getClient(0).ReadChanges(ctx, client.ChangeOptions{After: position}) {
		if err != nil {
			return fmt.Errorf("read the change feed: %w", err)
		}
		now := time.Now()
		lag := now.Sub(event.Timestamp.ToTime()) + time.Duration(c.clockOffset.Load())
		c.feedChecker.checkEvent(event)
		if isBehind {
			isBehind, c.catchUpPerSecond = lag > caughtUpLag, float64(c.feedChecker.transferCount)/now.Sub(startedAt).Seconds()
		} else if len(event.Changes) > 0 && now.After(measuredFrom) {
			c.lags.recordLatency(max(lag, 0))
		}
		if event.Timestamp > position {
			position, advancedAt = event.Timestamp, now
		}
		switch end := client.Timestamp(c.end.Load()); {
		case end == 0:
		case position >= end:
			return nil
		case now.Sub(advancedAt) > maxFeedStall:
			return fmt.Errorf("the change feed has stalled for %v: %s", maxFeedStall, event.StallCause)
		}
	}
	return nil
}
