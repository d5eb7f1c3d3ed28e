package mvcc

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// openSessionWithoutMerges returns a store and a session that close with the test.
func openSessionWithoutMerges(t *testing.T, options Options) (*Store, *Session) {
	store := openStoreWithoutMerges(t, options)
	session := store.NewSession()
	t.Cleanup(func() {
		session.Close()
		requireNoError(t, store.Close())
	})
	return store, session
}

// The tables get versions in random order, equal keys with different values, range deletions,
// excises, and a key whose history fills several of them.
func TestTableLookupMatchesPebblesIterator(t *testing.T) {
	const keyCount, timestampCount = 40, 200
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		options := makeSmallOptions(vfs.NewMem())
		options.TableFilterBytes = 8 << 10
		store, session := openSessionWithoutMerges(t, options)
		store.tableBytes = 1 << 10
		sampleKey := func() []byte { return []byte{byte(max(random.IntN(keyCount+10)-10, 0)+keyCount/2) % keyCount} }
		for round := range 40 {
			if random.IntN(8) == 0 {
				start := sampleKey()
				session.ClearSpans([]kv.Span{{Start: start, End: []byte{start[0] + 3}}})
			}
			oldest := random.IntN(timestampCount)
			for range random.IntN(60) {
				session.Put(sampleKey(), makeVersion(hlc.Timestamp(1+oldest+random.IntN(20)), fmt.Sprint(round, strings.Repeat("v", 80))))
			}
			session.Commit()
			requireNoError(t, store.Flush())
			for range random.IntN(2 * int(tierCount)) {
				source := tier(random.IntN(int(tierCount)))
				_, err := store.newMergeStep(source, min(source+1+tier(random.IntN(2)), lowerTier)).mergeBounds(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, kv.Span{Start: sampleKey()}))
				requireNoError(t, err)
			}
			for range 40 {
				key := rowcodec.AppendVersionKey(nil, sampleKey(), hlc.Timestamp(random.IntN(timestampCount+30)))
				checkTableLookup(t, store, key)
				checkTableLookup(t, store, rowcodec.GetPrefix(key))
			}
		}
	}
}

func checkTableLookup(t *testing.T, store *Store, key []byte) {
	tables := store.pinTables()
	defer tables.unpinTables()
	actual, expected := tableLookup{tables: tables}, tableLookup{tables: tables}
	for source := range tierCount {
		requireNoError(t, expected.searchWithIterator(source, key))
	}
	found, err := actual.findRow(key)
	requireNoError(t, err)
	requireEqual(t, fmt.Sprintf("row of key=%x", key), found, expected.found)
}

func TestLookupReadsOnlyTheTableWithTheVisibleVersion(t *testing.T) {
	const runCount = 10
	meter := &tableReadMeter{FS: vfs.NewMem()}
	store, session := openSessionWithoutMerges(t, Options{Directory: "store", FS: meter})
	for timestamp := hlc.Timestamp(1); timestamp <= runCount; timestamp++ {
		for _, key := range []string{"a", "balance", "z"} {
			session.Put([]byte(key), makeVersion(timestamp, "value"))
		}
		session.Commit()
		requireNoError(t, store.Flush())
	}
	readCount := meter.readCount.Load()
	requireEqual(t, "timestamp", session.Get([]byte("balance"), runCount/2).Timestamp, runCount/2)
	requireEqual(t, "read_count", meter.readCount.Load()-readCount, 1)
}

func TestRestartHasFiltersBeforeTheKeyFilterIsBuilt(t *testing.T) {
	const keyCount = 1000
	meter, ledger := &tableReadMeter{FS: vfs.NewMem()}, newScaledLedger(1000)
	options := Options{Directory: "store", FS: meter, MemtableBytes: 8 << 20}
	previous := openStoreWithoutMerges(t, options)
	session := previous.NewSession()
	ledger.writeTransfers(session, 10_000, true)
	session.Close()
	requireNoError(t, previous.Flush())
	requireNoError(t, previous.Close())

	meter.readBytes.Store(0)
	store := newStore(options)
	store.mergeTask.run, store.filterTask.run, store.indexTask.run = func() {}, func() {}, func() {}
	requireNoError(t, store.openDatabase())
	requireEqual(t, "has_filters", store.HasFilters(), false)
	store.loadAllIndexes()
	requireEqual(t, "has_filters", store.HasFilters(), true)
	if maxBytes := int64(store.getLayout().byteCount / 10); meter.readBytes.Load() > maxBytes {
		t.Errorf("read_bytes=%d, expected at most %d", meter.readBytes.Load(), maxBytes)
	}
	meter.readCount.Store(0)
	session = store.NewSession()
	for index := range keyCount {
		requireEqual(t, "version", session.Get(ledger.makeKey(absentTable, index), hlc.MaxTimestamp), kv.Version{})
	}
	if meter.readCount.Load() > keyCount/10 {
		t.Errorf("read_count=%d, expected at most %d", meter.readCount.Load(), keyCount/10)
	}
	session.Close()
	requireNoError(t, store.Close())
}
