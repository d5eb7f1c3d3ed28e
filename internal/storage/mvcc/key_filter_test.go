package mvcc

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func waitUntilFilterLoaded(store *Store) {
	for filter, isLoaded := store.keyFilter, false; !isLoaded; runtime.Gosched() {
		filter.mutex.Lock()
		isLoaded = filter.isComplete || filter.isDropped
		filter.mutex.Unlock()
	}
}

func putNumberedKeys(t *testing.T, store *Store, start, end int) {
	session := store.NewSession()
	defer session.Close()
	for index := start; index < end; index++ {
		session.Put(fmt.Appendf(nil, "%d-present", index), makeVersion(1, "value"))
		session.Commit()
	}
	requireNoError(t, store.Flush())
}

// checkNumberedKeys returns the fraction of absent keys that pass the filter.
func checkNumberedKeys(t *testing.T, store *Store, keyCount int) float64 {
	session, passedCount := store.NewSession(), 0
	defer session.Close()
	for index := range keyCount {
		requireEqual(t, "version", session.Get(fmt.Appendf(nil, "%d-present", index), hlc.MaxTimestamp), makeVersion(1, "value"))
		absent := fmt.Appendf(nil, "%d-absent", index)
		requireEqual(t, "version", session.Get(absent, hlc.MaxTimestamp), kv.Version{})
		if store.keyFilter.mayContain(hashPrefix(appendVersionKey(nil, absent, 1)).hash) {
			passedCount++
		}
	}
	return float64(passedCount) / float64(keyCount)
}

func TestKeyFilterGrowsAndIsRebuiltOrDropped(t *testing.T) {
	const keyCount = 20_000
	for name, test := range map[string]struct {
		cacheBytes               int64
		minFraction, maxFraction float64
	}{
		"enough memory":     {cacheBytes: 1 << 20, maxFraction: 0.02},
		"too little memory": {cacheBytes: 1 << 10, minFraction: 1, maxFraction: 1},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{Directory: "store", FS: vfs.NewMem(), CacheBytes: test.cacheBytes, MemtableBytes: 256 << 10}
			for writtenCount := keyCount; writtenCount <= 2*keyCount; writtenCount += keyCount {
				store, err := Open(options)
				requireNoError(t, err)
				// After the restart, these flushes run while the filter is loaded.
				putNumberedKeys(t, store, writtenCount-keyCount, writtenCount)
				waitUntilFilterLoaded(store)
				if fraction := checkNumberedKeys(t, store, writtenCount); fraction < test.minFraction || fraction > test.maxFraction {
					t.Errorf("false_positive_fraction=%v, expected %v to %v", fraction, test.minFraction, test.maxFraction)
				}
				requireNoError(t, store.Close())
			}
		})
	}
}
