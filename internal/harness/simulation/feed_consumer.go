package simulation

import (
	"fmt"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// feedMode is how a scenario uses the change feed.
type feedMode string

const (
	feedOff      feedMode = "off"
	feedRetained feedMode = "retained"
	// With feedExpiring the retention is shorter than an outage, and with feedToggled it is sometimes zero.
	feedExpiring feedMode = "expiring"
	feedToggled  feedMode = "toggled"
)

func (s *scenario) sampleFeedMode(r random) {
	s.feedMode = sampleElement(r, feedOff, feedRetained, feedRetained, feedRetained, feedExpiring, feedToggled)
	if s.feedMode == feedExpiring {
		s.config.Settings.ChangeRetention = r.sampleDuration(500*time.Millisecond, 3*time.Second)
	} else if s.feedMode != feedOff {
		s.config.Settings.ChangeRetention = time.Hour
	}
}

// feedConsumer reads the change feed during a whole run. It restarts at random times, on a random node.
type feedConsumer struct {
	*run
	random     random
	feed       *history.Feed
	isFinished bool
}

func (r *run) startFeedConsumers() {
	if r.scenario.feedMode == feedOff {
		return
	}
	random := newRandom(r.scenario.config.Seed, streamFeedConsumers)
	samplePrefix := func() string { return formatPartition(random.IntN(r.scenario.partitionCount)) }
	for _, prefixes := range [][]string{nil, {samplePrefix(), samplePrefix()}} {
		c := &feedConsumer{run: r, random: random}
		c.startFeed(prefixes, r.readClusterTime())
		r.feedConsumers = append(r.feedConsumers, c)
		r.cluster.startTask(c.consumeFeed)
	}
}

func (r *run) readClusterTime() hlc.Timestamp {
	for _, host := range r.cluster.Hosts {
		host.sampleClusterTime()
	}
	return r.cluster.highestClusterTime
}

func (c *feedConsumer) startFeed(prefixes []string, after hlc.Timestamp) {
	c.feed = &history.Feed{Prefixes: prefixes, After: history.Timestamp(after), Through: history.Timestamp(after)}
	c.feeds = append(c.feeds, c.feed)
}

func (c *feedConsumer) consumeFeed(t *task) {
	const checkInterval = 50 * time.Millisecond
	for !c.isFinished {
		t.sleep(sampleElement(c.random, checkInterval, checkInterval, checkInterval, 2*time.Second))
		host := sampleElement(c.random, c.cluster.Hosts...)
		if host.GetNode() == nil {
			continue
		}
		stream := host.OpenFeedStream(c.feed, sampleElement(c.random, 64, 2<<10, eventloop.DefaultPieceBytes))
		closeAt := c.cluster.now + c.random.sampleDuration(checkInterval, 5*time.Second)
		for !stream.HasEnded() && !c.isFinished && c.cluster.now < closeAt {
			t.sleep(checkInterval)
		}
		stream.Close()
		c.workload.counts["feed_restart"]++
		c.handleFailure(stream.Failure)
	}
}

// handleFailure starts a new feed after a gap, in the recent past so that it may meet that gap again.
func (c *feedConsumer) handleFailure(failure *parakvv1.Error) {
	switch failure.GetReason() {
	case parakvv1.ErrorReason_ERROR_REASON_UNSPECIFIED, parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE:
	case parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED:
		if c.scenario.feedMode == feedRetained && !c.scenario.skewsAllClocks && hlc.Timestamp(c.feed.Through) >= c.cluster.abandonmentKnownAt {
			c.cluster.recordFailure("the feed has a gap within its retention: %s", failure.Message)
		}
		c.workload.counts["feed_gap"]++
		c.startFeed(c.feed.Prefixes, c.readClusterTime().Add(-c.random.sampleDuration(time.Millisecond, time.Second)))
	default:
		// A node that has missed a step of cluster time takes the position for a future one.
		if !c.scenario.skewsAllClocks {
			c.cluster.recordFailure("the feed failed with reason=%v: %s", failure.Reason, failure.Message)
		}
	}
}

// finishFeedConsumers requires every consumer to reach the present.
func (r *run) finishFeedConsumers() error {
	end := history.Timestamp(r.readClusterTime())
	for _, c := range r.feedConsumers {
		if err := r.cluster.RunUntil(clientTimeout, func() bool { return c.feed.Through >= end }); err != nil {
			return fmt.Errorf("the feed is at position=%d, expected %d: %w", c.feed.Through, end, err)
		}
		c.isFinished = true
	}
	for _, feed := range r.feeds {
		r.workload.counts["feed_transaction"] += uint64(len(feed.Transactions))
	}
	return nil
}
