package mvcc

import (
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/pointread"
)

// maxPrefetchedKeyCount bounds the reads that one preload has in flight.
const maxPrefetchedKeyCount = 32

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
