package mvcc

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func TestScanCostDoesNotGrowWithHistory(t *testing.T) {
	const versionCount, maxPointCount = 50_000, 200
	store, session := openTestSession(t, vfs.NewMem())
	session.Put([]byte("a"), makeVersion(1, "value"))
	session.Put([]byte("z"), makeVersion(1, "value"))
	// The history spans several tables and the write buffer.
	for timestamp := hlc.Timestamp(2); timestamp <= versionCount; timestamp++ {
		session.Put([]byte("hot"), makeVersion(timestamp, "value"))
		if timestamp%(versionCount/3) == 0 {
			session.Commit()
			requireNoError(t, store.Flush())
		}
	}
	for _, at := range []hlc.Timestamp{1, 2, versionCount / 2, hlc.MaxTimestamp} {
		for _, reverse := range []bool{false, true} {
			var actual []scannedRow
			var pointCount uint64
			session.iterateVersions(kv.Span{}, func(iterator *mergedIterator) error {
				defer func() {
					for _, tier := range iterator.tiers {
						pointCount += tier.Stats().InternalStats.PointCount
					}
				}()
				return scanVersions(iterator, MakeUnlimitedPiece(), at, reverse, func(key []byte, version kv.Version) bool {
					actual = append(actual, scannedRow{string(key), version})
					return true
				})
			})
			expected := []scannedRow{{"a", makeVersion(1, "value")}, {"z", makeVersion(1, "value")}}
			if at > 1 {
				expected = slices.Insert(expected, 1, scannedRow{"hot", makeVersion(min(at, versionCount), "value")})
			}
			if reverse {
				slices.Reverse(expected)
			}
			requireEqual(t, "rows", actual, expected)
			if pointCount == 0 || pointCount > maxPointCount {
				t.Errorf("at=%d reverse=%t read point_count=%d, expected 1 to %d", at, reverse, pointCount, maxPointCount)
			}
		}
	}
}

func TestBloomFiltersServeReadsOfAbsentKeys(t *testing.T) {
	const keyCount = 1000
	store, session := openTestSession(t, vfs.NewMem())
	for index := range keyCount {
		session.Put(fmt.Appendf(nil, "%d-present", index), makeVersion(1, "value"))
	}
	session.Commit()
	requireNoError(t, store.Flush())
	waitUntilFilterLoaded(store)
	store.keyFilter.Store(nil)
	countBlockAccesses := func() int64 {
		metrics := store.db.Metrics().BlockCache
		return metrics.Hits + metrics.Misses
	}
	initialCount := countBlockAccesses()
	for index := range keyCount {
		requireEqual(t, "version", session.Get(fmt.Appendf(nil, "%d-absent", index), hlc.MaxTimestamp), kv.Version{})
	}
	if accessCount := countBlockAccesses() - initialCount; accessCount > keyCount/10 {
		t.Fatalf("block_access_count=%d, expected at most %d", accessCount, keyCount/10)
	}
}

func TestScanVisitorMayUseTheSession(t *testing.T) {
	_, session := openTestSession(t, vfs.NewMem())
	session.Put([]byte("a"), makeVersion(1, "first"))
	session.Put([]byte("b"), makeVersion(1, "second"))
	var visited []string
	session.Scan(kv.Span{}, hlc.MaxTimestamp, false, func(key []byte, version kv.Version) bool {
		visited = append(visited, string(key))
		session.Put(kv.NextKey(key), version)
		requireEqual(t, "version", session.Get(kv.NextKey(key), 1), version)
		return true
	})
	requireEqual(t, "visited", visited, []string{"a", "b"})
}
