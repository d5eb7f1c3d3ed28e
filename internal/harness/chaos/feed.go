package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

const (
	// feedRestartInterval is how often the consumer restarts, through the client of another zone.
	feedRestartInterval = 3 * time.Second
	// feedCatchUpTimeout is how long the consumer may take to reach the present on a healed cluster.
	feedCatchUpTimeout = 2 * time.Minute
)

// feedConsumer records the change feed during a scenario.
type feedConsumer struct {
	clients clientSet
	// isAbandoning is that of the recorder. An abandonment must end the feed exactly once.
	isAbandoning *atomic.Bool
	// stop waits for the goroutine that owns the other fields.
	stop    func()
	feed    history.Feed
	failure error
	// abandonedFeed is the part before the abandonment, or nil.
	abandonedFeed *history.Feed
	// audit checks the transactions of the benchmark, which the history lacks. feed has all others.
	audit            workload.FeedAudit
	transactionCount int
}

func (r *run) startFeedConsumer(ctx context.Context) error {
	if err := workload.EnableChangeFeed(ctx, r.placement, 24*time.Hour); err != nil {
		return err
	}
	c := &feedConsumer{clients: r.clients, isAbandoning: &r.isAbandoning}
	start, err := c.readClusterTime(ctx)
	if err != nil {
		return err
	}
	c.feed.After, c.feed.Through = history.Timestamp(start), history.Timestamp(start)
	ctx, cancel := context.WithCancel(ctx)
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		for restartCount := 0; ctx.Err() == nil && c.failure == nil; restartCount++ {
			err := c.recordAcrossAbandonment(ctx, c.clients.getClient(restartCount), feedRestartInterval, 0)
			if !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, context.Canceled) {
				c.failure = err
			}
		}
	})
	c.stop = func() {
		cancel()
		goroutine.Wait()
	}
	r.feedConsumer = c
	return nil
}

func (c *feedConsumer) readClusterTime(ctx context.Context) (client.Timestamp, error) {
	snapshot, err := workload.RetryThroughOutage(ctx, func() (*client.Snapshot, error) { return c.clients.getClient(0).OpenSnapshot(ctx, nil) })
	if err != nil {
		return 0, err
	}
	return snapshot.GetTimestamp(), nil
}

// recordAcrossAbandonment is recordFeed, and continues from a snapshot after the first refusal that follows the abandonment.
func (c *feedConsumer) recordAcrossAbandonment(ctx context.Context, db *client.DB, timeout time.Duration, until client.Timestamp) error {
	err := c.recordFeed(ctx, db, timeout, until)
	if !errors.Is(err, client.ErrHistoryExpired) || !strings.Contains(err.Error(), "abandon") || !c.isAbandoning.Load() || c.abandonedFeed != nil {
		return err
	}
	start, err := c.readClusterTime(ctx)
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	c.abandonedFeed, c.feed = new(c.feed), history.Feed{After: history.Timestamp(start), Through: history.Timestamp(start)}
	if until != 0 {
		until = max(until, start)
	}
	return c.recordFeed(ctx, db, timeout, until)
}

func (c *feedConsumer) recordFeed(ctx context.Context, db *client.DB, timeout time.Duration, until client.Timestamp) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for event, err := range db.ReadChanges(ctx, client.ChangeOptions{After: client.Timestamp(c.feed.Through), Until: until}) {
		if err != nil {
			return err
		}
		if timestamp := history.Timestamp(event.Timestamp); timestamp < c.feed.Through || (timestamp == c.feed.Through && len(event.Changes) > 0) {
			return fmt.Errorf("timestamp=%d follows position=%d", timestamp, c.feed.Through)
		}
		c.feed.Through = history.Timestamp(event.Timestamp)
		if len(event.Changes) == 0 {
			continue
		}
		c.transactionCount++
		if c.audit.CheckEvent(event) {
			continue
		}
		changes := make([]history.Change, len(event.Changes))
		for index, change := range event.Changes {
			changes[index] = history.Change{Key: string(change.Key), Value: string(change.Value), IsDeleted: change.IsDeleted}
		}
		c.feed.Transactions = append(c.feed.Transactions, history.FeedTransaction{CommitTimestamp: c.feed.Through, Changes: changes})
	}
	return nil
}

// finishFeed reads the feed up to the present, and adds it to the history.
func (r *run) finishFeed(ctx context.Context) error {
	c := r.feedConsumer
	c.stop()
	end, err := c.readClusterTime(ctx)
	if err != nil {
		return err
	}
	if c.failure == nil {
		c.failure = c.recordAcrossAbandonment(ctx, c.clients.getClient(0), feedCatchUpTimeout, max(end, client.Timestamp(c.feed.Through)))
	}
	if c.failure != nil {
		r.addViolation("the change feed failed: %v", c.failure)
	}
	if c.abandonedFeed != nil {
		r.feeds = append(r.feeds, c.abandonedFeed)
	} else if c.isAbandoning.Load() {
		r.addViolation("the change feed continued across the abandonment, to position=%d", c.feed.Through)
	}
	violationCount, descriptions := c.audit.FinishAudit()
	r.addViolations(violationCount, descriptions...)
	r.feeds, r.report.FeedTransactionCount = append(r.feeds, &c.feed), c.transactionCount
	return nil
}
