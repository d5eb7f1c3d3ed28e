package mvcc

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/pointread"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// maxPrefetchedKeyCount bounds the reads that one preload has in flight.
const maxPrefetchedKeyCount = 32

// prefetchScan starts the first read of a scan in all runs at once. Pebble's iterator would wait for them one after another.
func (s *Store) prefetchScan(span kv.Span, isReverse bool) {
	tables := s.pinTables()
	defer tables.unpinTables()
	keys := rowcodec.MakeBounds(rowcodec.KeyspaceVersion, span)
	start, end := tables.layout.findIntervals(keys)
	key, intervalIndex := keys.Lower, start
	if isReverse {
		key, intervalIndex = keys.Upper, max(end-1, 0)
	}
	// The oldest runs are the least likely to be in memory, so their reads start first.
	for source := lowerTier; source >= upperTier; source-- {
		storedKey := source.appendStoredKey(nil, key)
		for _, tableIndex := range slices.Backward(tables.files.getStack(intervalIndex, source)) {
			tables.files.byIndex[tableIndex].PrefetchBlocks(storedKey)
		}
	}
}

// prefetchVersions starts one read for each of keys, which are Pebble keys of versions.
func (s *Store) prefetchVersions(keys [][]byte) {
	tables := s.pinTables()
	defer tables.unpinTables()
	for _, key := range keys {
		tables.prefetchVersion(key)
	}
}

// prefetchVersion selects the latest table that may have the version.
func (t *tableSet) prefetchVersion(key []byte) {
	var lookup pointread.Lookup
	var storedKey []byte
	intervalIndex := t.layout.findKeyInterval(key)
	for source := range tierCount {
		storedKey = source.appendStoredKey(storedKey[:0], key)
		lookup.SetKey(storedKey, true)
		for _, tableIndex := range t.files.getStack(intervalIndex, source) {
			if t.files.byIndex[tableIndex].PrefetchRow(&lookup) {
				return
			}
		}
	}
}
