package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/bulkshare"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func TestReadsOfManyFeedsWaitInAQueueAndNoFeedFails(t *testing.T) {
	const feedCount, readTime = 16, time.Second
	s := startFeedScript(t, simulation.Config{})
	start := s.readClusterTime()
	end := s.commitBatch(makeTransfer(10)...)
	s.awaitLockCount(bob, 0)
	leader, _, _ := s.getInitialMembers(bob)
	leader.BackgroundResultDelay = readTime
	s.heals = append(s.heals, func() { leader.BackgroundResultDelay = 0 })
	results := s.recordMessages(messages{class: changeResults, from: leader})
	var consumers []feed
	for range feedCount {
		consumers = append(consumers, s.openFeed(start))
	}
	s.runFor(readTime * 3 / 2)
	requireEqual(s, "result_count", results.countMessages(), bulkshare.MaxJobCount)

	// The resent copies of the waiting reads must take no turn.
	s.runFor(readTime * (feedCount/bulkshare.MaxJobCount - 1))
	s.requireEvent("request_resent")
	for _, consumer := range consumers {
		consumer.requireTransactions(end, "alice=90 bob=110")
	}
}
