package mvcc

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

func makeCompleteKey(key string) CompleteSpans {
	return CompleteSpans{Spans: []kv.Span{kv.MakePointSpan([]byte(key))}, Complete: hlc.MaxTimestamp}
}

func TestMoveOfOneReplicaStopsTheCollectionOfNoOther(t *testing.T) {
	s := openCollectedStore(t)
	arriving, leaving, staying := makeCompleteKey("arriving"), makeCompleteKey("leaving"), makeCompleteKey("staying")
	collection := s.startCollection(makeTimestamp(5))
	s.InterruptCollection(arriving.Spans)
	s.ClearSpans(leaving.Spans)
	for _, key := range []string{"arriving", "leaving", "staying"} {
		s.Put([]byte(key), makeVersion(makeTimestamp(1), "value"))
		s.Put([]byte(key), kv.Version{Timestamp: makeTimestamp(2)})
	}
	s.flushStore()
	requireNoError(t, collection.PublishSpans([]CompleteSpans{arriving, leaving, staying}))
	var versionCounts []int
	for _, owner := range []CompleteSpans{arriving, leaving, staying} {
		versionCounts = append(versionCounts, s.countRows(rowcodec.MakeVersionBounds(owner.Spans)[0]))
	}
	requireEqual(t, "version_counts", versionCounts, []int{2, 2, 0})
}

func TestRunningMergeIsCanceledOnlyByARevocationOfItsCollectedKeys(t *testing.T) {
	for revokedKey, expectedCount := range map[string]int{"deleted": 2, "incomplete": 1, "unmerged": 1} {
		var isRevoking atomic.Bool
		var session *Session
		store, session := openManualStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && isRevoking.Swap(false) {
				session.InterruptCollection(makeCompleteKey(revokedKey).Spans)
			}
			return nil
		})), 4<<10)
		session.Put([]byte("deleted"), kv.Version{Timestamp: 1})
		session.Put([]byte("live"), makeVersion(1, "value"))
		session.Commit()
		requireNoError(t, errors.Join(store.Flush(), store.StartCollection(10, 0).PublishSpans([]CompleteSpans{makeCompleteKey("deleted"), makeCompleteKey("unmerged")})))
		isRevoking.Store(true)
		_, err := store.newMergeStep(upperTier, lowerTier).mergeBounds(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, kv.Span{End: []byte("m")}))
		requireNoError(t, err)
		requireEqual(t, "revoked_key="+revokedKey+" leaves version_count", (&collectedStore{Session: session, t: t}).countRows(rowcodec.AllVersions), expectedCount)
	}
}
