package mvcc

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func TestExpiredHistoryKeepsDeletionsUntilTheirRetentionEnds(t *testing.T) {
	key, deletedAt, abandonedAt := []byte("key"), makeTimestamp(5), makeTimestamp(10)
	source, follower := openCollectedStore(t), openCollectedStore(t)
	source.Put(key, makeVersion(makeTimestamp(4), "value"))
	source.Put(key, kv.Version{Timestamp: deletedAt})
	source.flushStore()
	source.store.SetAbandonmentTime(abandonedAt)
	source.store.ExpireHistory(abandonedAt)
	requireEqual(t, "dropped_count", source.collectAll(2), 0)

	source.flushStore()
	source.closeStore()
	source.openStore()
	source.store.SetAbandonmentTime(abandonedAt)
	follower.store.SetAbandonmentTime(abandonedAt)
	follower.importFrom(source, 0, 1<<20)
	for _, s := range []*collectedStore{source, follower} {
		requireEqual(t, "history_horizon", s.GetHorizons().History, abandonedAt)
		requireEqual(t, "deletion_timestamp", s.Get(key, abandonedAt).Timestamp, deletedAt)
		requireEqual(t, "dropped_count", s.collectAll(3), 0)
		requireEqual(t, "deletion_timestamp after a round", s.Get(key, abandonedAt).Timestamp, deletedAt)

		collection := s.startCollection(makeTimestamp(6))
		requireEqual(t, "expired deletion_timestamp", s.Get(key, abandonedAt).Timestamp, 0)
		requireNoError(t, collection.PublishSpans([]CompleteSpans{wholeStore}))
		requireEqual(t, "dropped_count after the retention", s.store.TakeCollectedCount(), 2)
	}
}
