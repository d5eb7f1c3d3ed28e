package history

import (
	"fmt"
	"slices"
	"strings"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Feed is what one consumer of the change feed received, over all its restarts.
type Feed struct {
	// Prefixes select the keys. None means all keys.
	Prefixes []string
	// The consumer started above After, and its last position was Through.
	After, Through Timestamp
	// Transactions are in the order of their arrival.
	Transactions []FeedTransaction
}

// FeedTransaction is one transaction of a Feed.
type FeedTransaction struct {
	CommitTimestamp Timestamp
	Changes         []Change
}

// Change is the state in which a transaction left a key.
type Change struct {
	Key, Value string
	IsDeleted  bool
	// DeletionCause is that of the transaction.
	DeletionCause parakvv1.DeletionCause
}

func (f *Feed) containsKey(key string) bool {
	return len(f.Prefixes) == 0 || slices.ContainsFunc(f.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// checkFeed executes the committed writers in timestamp order, and requires exactly their effects from the
// feed. checkReplay compares the same states with all reads, so a replay of the feed gives the final state.
func (c *checker) checkFeed(feed *Feed) {
	state, received := make([]content, len(c.keys.sorted)), feed.Transactions
	for _, writer := range c.writers {
		expected := slices.DeleteFunc(c.applyWriter(state, writer), func(change Change) bool { return !feed.containsKey(change.Key) })
		if len(expected) == 0 || writer.timestamp <= feed.After || writer.timestamp > feed.Through {
			continue
		}
		if problem := describeFeedDifference(received, FeedTransaction{writer.timestamp, expected}); problem != "" {
			c.addViolation(KindFeed, writer, "the feed with after=%d and prefixes=%q %s", feed.After, feed.Prefixes, problem)
			return
		}
		received = received[1:]
	}
	if len(received) > 0 {
		c.addViolation(KindFeed, &transaction{index: -1}, "the feed with after=%d and through=%d has the extra commit_timestamp=%d", feed.After, feed.Through, received[0].CommitTimestamp)
	}
}

// applyWriter returns the changes of the writer in key order.
func (c *checker) applyWriter(state []content, writer *transaction) (changes []Change) {
	var keys []int
	for index, operation := range writer.Operations {
		if key := writer.operationKeys[index]; operation.isWrite() {
			state[key], _ = operation.applyTo(state[key])
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		changes = append(changes, Change{Key: c.keys.sorted[key], Value: state[key].value, IsDeleted: !state[key].exists, DeletionCause: writer.DeletionCause})
	}
	return changes
}

// describeFeedDifference returns "" if received starts with expected.
func describeFeedDifference(received []FeedTransaction, expected FeedTransaction) string {
	switch {
	case len(received) == 0:
		return fmt.Sprintf("ends without commit_timestamp=%d", expected.CommitTimestamp)
	case received[0].CommitTimestamp != expected.CommitTimestamp:
		return fmt.Sprintf("continues with commit_timestamp=%d, expected %d", received[0].CommitTimestamp, expected.CommitTimestamp)
	case !slices.Equal(received[0].Changes, expected.Changes):
		return fmt.Sprintf("has changes=%.1000s at commit_timestamp=%d, expected %.1000s", fmt.Sprint(received[0].Changes), expected.CommitTimestamp, fmt.Sprint(expected.Changes))
	}
	return ""
}
