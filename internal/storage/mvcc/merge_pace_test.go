package mvcc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// No flush interrupts a merge of the lower tier, and the next round of merges is the first to see a new collection plan.
func TestSlowMergeEndsSoonAfterACollection(t *testing.T) {
	const tableBytes, valueBytes, flushInterval = 8 << 20, 16 << 10, 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		store, session := openManualStore(t, vfs.NewMem(), tableBytes)
		for run := range minMergeHeight {
			for index := run; index < tableBytes/valueBytes; index += minMergeHeight {
				session.Put(makeNumberedKey(index), makeVersion(1, testcheck.MakeRandomText(index, valueBytes)))
			}
			session.Commit()
			requireNoError(t, store.Flush())
			mergeAllKeys(t, store, upperTier, lowerTier)
		}
		for range flushHistoryLength + 1 {
			time.Sleep(flushInterval)
			store.pace.startFlush(0, flushInterval)
		}
		result := make(chan error, 1)
		go func() {
			_, err := store.mergeSection(store.getLayout(), lowerSection)
			result <- err
		}()
		time.Sleep(2 * flushInterval / 3)
		requireEqual(t, "finished_round_count before the collection", len(result), 0)

		requireNoError(t, store.StartCollection(2, 0).PublishSpans([]CompleteSpans{wholeStore}))
		start := time.Now()
		for len(result) == 0 {
			if time.Sleep(time.Second); time.Since(store.pace.history.Load()[flushHistoryLength]) >= flushInterval {
				store.pace.startFlush(0, flushInterval)
			}
		}
		requireNoError(t, <-result)
		if delay, maxDelay := time.Since(start), (tableBytes/minMergeBytesPerSecond+2)*time.Second; delay > maxDelay {
			t.Errorf("the round ended delay=%v after the collection, expected at most %v", delay, maxDelay)
		}
	})
}
