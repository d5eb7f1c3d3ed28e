package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/parity"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

func makeCopiedKey(index int) []byte { return fmt.Appendf(nil, "key%05d", index) }

func makeCopiedSpan(start, end int) kv.Span {
	return kv.Span{Start: makeCopiedKey(start), End: makeCopiedKey(end)}
}

// openCopySource returns a store with runCount runs in the lower tier, and other rows in all other places.
// Some equal keys have different values, as after a repair.
func openCopySource(t *testing.T, random *rand.Rand, keyCount, runCount int) (*Store, *Session) {
	store, session := openSessionWithoutMerges(t, Options{Directory: "source", FS: vfs.NewMem(), MemtableBytes: 1 << 30})
	store.tableBytes = 128 << 10
	for runIndex := range runCount + 3 {
		for range keyCount / 2 {
			key, version := makeCopiedKey(random.IntN(keyCount)), kv.Version{Timestamp: makeTimestamp(1 + random.IntN(8))}
			if version.Exists = random.IntN(10) > 0; version.Exists {
				version.Value = []byte(testcheck.MakeRandomText(random.Int(), 200))
			}
			session.Put(key, version)
			if random.IntN(20) == 0 {
				session.PutChange(key, version)
				session.PutOutcome(key, kv.TransactionID{Deadline: version.Timestamp, Nonce: random.Uint64()}, version.Timestamp)
			}
		}
		session.Commit()
		if runIndex < runCount+2 {
			requireNoError(t, store.Flush())
		}
		if runIndex < runCount {
			mergeIntoTier(t, store, upperTier, lowerTier)
		} else if runIndex == runCount {
			mergeIntoTier(t, store, upperTier, firstMiddleTier)
		}
	}
	return store, session
}

// copySpans runs streams of maxBytes until all keys are copied.
func copySpans(t testReporter, source, receiver *Store, spans []kv.Span, maxBytes, chunkBytes int) (streamCount, blockCount int, err error) {
	request := makeWholeRequest(0)
	for request.MaxBytes = maxBytes; !request.Keys.IsEmpty() && err == nil; streamCount++ {
		exporter, importer := source.NewExporter(ExportSource{Spans: spans}, request), receiver.NewImport(request, ImportTarget{})
		for _, chunk := range readAllChunks(t, exporter, chunkBytes) {
			if err == nil {
				importer.PrepareChunk(chunk)
				request.Keys.Lower, err = importer.Run()
			}
		}
		blockCount += importer.CountReusedBlocks()
		importer.Discard()
		exporter.Close()
	}
	return streamCount, blockCount, err
}

func readRowsOfSpans(t *testing.T, store *Store, spans []kv.Span) map[string]string {
	rows, set := readStoredRows(t, store), kv.MakeSpanSet(spans)
	maps.DeleteFunc(rows, func(key, _ string) bool {
		row, err := rowcodec.DecodeRowKey([]byte(key))
		requireNoError(t, err)
		return !set.Contains(row.Key)
	})
	return rows
}

// requirePointReadsFindAllRows compares the reads that use the key filter and the version cache with a scan.
func requirePointReadsFindAllRows(t *testing.T, store *Store) {
	t.Helper()
	waitUntilFilterLoaded(store)
	session := store.NewSession()
	defer session.Close()
	for key, value := range readStoredRows(t, store) {
		if space := rowcodec.Keyspace(key[0]); !space.HasPointReads() {
			continue
		} else if space == rowcodec.KeyspaceVersion && uint64(rowcodec.GetVersionTimestamp([]byte(key))) > store.newestFlushed.Load() && store.CountBufferedBytes() < 100 {
			t.Fatalf("key=%q is above newest_flushed=%d", key, store.newestFlushed.Load())
		}
		if found := session.findRow([]byte(key)); found == nil || string(found.GetKey()) != key || string(found.GetValue()) != value {
			t.Fatalf("a point read of key=%q returned no row or another one", key)
		}
	}
}

func listStagedNames(t *testing.T, store *Store) []string {
	names, err := store.options.FS.List(store.options.Directory)
	requireNoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !tablefs.IsStagedName(name) })
}

func TestStreamsCopyExactlyTheRowsOfTheSpans(t *testing.T) {
	const keyCount = 3000
	var totalStreamCount, totalBlockCount int
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, session := openCopySource(t, random, keyCount, 1+random.IntN(3))
		sampleSpan := func() kv.Span { start := random.IntN(keyCount); return makeCopiedSpan(start, start+1+random.IntN(300)) }
		// The excise leaves files with rows that are no longer theirs, and the range deletion hides others.
		session.ClearSpans([]kv.Span{sampleSpan()})
		session.Commit()
		if seed%3 > 0 {
			requireNoError(t, source.Flush())
			_, err := source.newMergeStep(lowerTier, lowerTier).mergeBounds(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, sampleSpan()))
			requireNoError(t, err)
		}
		spans := kv.MakeSpanSet([]kv.Span{{}}).RemoveSpans(kv.MakeSpanSet([]kv.Span{sampleSpan(), sampleSpan(), sampleSpan()})).ListSpans()
		receiver, _ := openTestSession(t, vfs.NewMem())
		streamCount, blockCount, err := copySpans(t, source, receiver, spans, []int{20 << 10, 300 << 10, 1 << 30}[seed/4], 1+random.IntN(100<<10))
		requireNoError(t, err)
		if !maps.Equal(readStoredRows(t, receiver), readRowsOfSpans(t, source, spans)) {
			t.Fatalf("seed=%d: the receiver's rows differ from the source's", seed)
		}
		requirePointReadsFindAllRows(t, receiver)
		totalStreamCount, totalBlockCount = totalStreamCount+streamCount, totalBlockCount+blockCount
	}
	if totalStreamCount < 100 || totalBlockCount < 100 {
		t.Fatalf("stream_count=%d and block_count=%d, expected at least 100 of each", totalStreamCount, totalBlockCount)
	}
}

// A failed write stops all later ones, so each run is also a crash at that write.
func TestCrashAtEachWriteOfACopyLeavesReadableFacts(t *testing.T) {
	source, _ := openCopySource(t, rand.New(rand.NewPCG(1, 0)), 400, 2)
	expected := readStoredRows(t, source)
	for failingIndex := int64(1); ; failingIndex++ {
		var remainingCount atomic.Int64
		fs := vfs.NewCrashableMem()
		options := Options{Directory: "store", MergesSynchronously: true, FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && remainingCount.Add(-1) == 0 {
				return errorfs.ErrInjected
			}
			return nil
		}))}
		receiver, err := Open(options)
		requireNoError(t, err)
		requireNoError(t, receiver.Flush())
		remainingCount.Store(failingIndex)
		_, blockCount, copyErr := copySpans(t, source, receiver, wholeStore.Spans, 1<<30, 1<<20)
		isInjected := remainingCount.Swap(0) <= 0
		if err := receiver.Close(); copyErr != nil {
			requireStorageError(t, err, errorfs.ErrInjected)
		}
		options.FS = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(failingIndex%3) * 50, RNG: rand.New(rand.NewPCG(uint64(failingIndex), 0))})
		receiver, err = Open(options)
		requireNoError(t, err)
		requireEqual(t, "staged_table_count", len(listStagedNames(t, receiver)), 0)
		requirePointReadsFindAllRows(t, receiver)
		_, _, err = copySpans(t, source, receiver, wholeStore.Spans, 1<<30, 1<<20)
		requireNoError(t, err)
		requireEqual(t, "has_all_rows", maps.Equal(readStoredRows(t, receiver), expected), true)
		requireNoError(t, receiver.Close())
		if !isInjected {
			requireEqual(t, "covers blocks and many writes", blockCount > 0 && failingIndex > 50, true)
			return
		}
	}
}

func installVersions(t testReporter, store *Store, version kv.Version, keys ...[]byte) {
	ingestion := store.NewIngestion()
	defer ingestion.Discard()
	for _, key := range keys {
		requireNoError(t, ingestion.PutRow(rowcodec.AppendVersionKey(nil, key, version.Timestamp), rowcodec.AppendVersionValue(nil, version)))
	}
	requireNoError(t, ingestion.Install())
}

func TestInstalledVersionReplacesACachedOrBufferedOlderOne(t *testing.T) {
	s, cached, buffered := openCollectedStore(t), []byte("cached"), []byte("in the buffer")
	older, newer := makeVersion(makeTimestamp(20), "older"), makeVersion(makeTimestamp(30), "newer")
	s.Put(cached, makeVersion(makeTimestamp(1), "oldest"))
	s.flushStore()
	s.Get(cached, hlc.MaxTimestamp)
	s.Put(buffered, older)
	s.Commit()
	installVersions(t, s.store, newer, cached, buffered)
	for range 2 {
		requireEqual(t, "cached", s.Get(cached, hlc.MaxTimestamp), newer)
		requireEqual(t, "buffered", s.Get(buffered, hlc.MaxTimestamp), newer)
		// The restart replays the buffered row.
		s.closeStore()
		s.openStore()
		s.Put(buffered, older)
	}
}

func TestClearSpansHidesOnlyEarlierInstallations(t *testing.T) {
	s, key, version := openCollectedStore(t), []byte("key"), makeVersion(1, "value")
	s.ClearSpans(wholeStore.Spans)
	s.Commit()
	installVersions(t, s.store, version, key)
	s.flushStore()
	requireEqual(t, "version after an earlier clear", s.Get(key, hlc.MaxTimestamp), version)
	s.ClearSpans(wholeStore.Spans)
	s.flushStore()
	requireEqual(t, "version after a later clear", s.Get(key, hlc.MaxTimestamp), kv.Version{})
}

func TestInterruptedInstallationAddsNothingUntilItIsRepeated(t *testing.T) {
	s := openCollectedStore(t)
	importer := s.store.NewImport(makeWholeRequest(0), ImportTarget{})
	defer importer.Discard()
	importer.PrepareChunk(encodeChunk(largeVersionRow))
	s.InterruptCollection(wholeStore.Spans)
	_, err := importer.Run()
	requireErrorIs(t, err, ErrSpansCleared)
	requireEqual(t, "version_count", s.countRows(rowcodec.AllVersions), 0)
	importer.PrepareChunk(nil)
	_, err = importer.Run()
	requireNoError(t, err)
	requireEqual(t, "version_count after the repetition", s.countRows(rowcodec.AllVersions), 1)
	requireEqual(t, "staged_table_count", len(listStagedNames(t, s.store)), 0)
	requirePointReadsFindAllRows(t, s.store)
}

// The small write buffer makes the store replace and save its filter several times.
func TestInstalledKeysPassEveryKeyFilter(t *testing.T) {
	const writerCount, batchCount, keysPerBatch = 3, 20, 500
	options := makeSmallOptions(vfs.NewMem())
	options.KeyFilterBytes = 1 << 20
	store, err := Open(options)
	requireNoError(t, err)
	var writers sync.WaitGroup
	for writerIndex := range writerCount {
		writers.Go(func() {
			session := store.NewSession()
			defer session.Close()
			for batchIndex := range batchCount {
				var keys [][]byte
				for index := range keysPerBatch {
					keys = append(keys, fmt.Appendf(nil, "%d/%02d/%03d", writerIndex, batchIndex, index))
				}
				session.Put(keys[0], makeVersion(1, strings.Repeat("older", 2000)))
				session.Commit()
				installVersions(t, store, makeVersion(2, "value"), keys...)
				if slices.ContainsFunc(keys, func(key []byte) bool { return session.Get(key, hlc.MaxTimestamp).Timestamp != 2 }) {
					t.Errorf("writer_index=%d batch_index=%d: an installed version was not read", writerIndex, batchIndex)
				}
			}
		})
	}
	writers.Wait()
	requirePointReadsFindAllRows(t, store)
	requireNoError(t, store.Close())
	store, err = Open(options)
	requireNoError(t, err)
	requirePointReadsFindAllRows(t, store)
	requireNoError(t, store.Close())
}

func TestOnlyAReceiverWithOldVersionsRequiresKeyLists(t *testing.T) {
	source, key := openCollectedStore(t), []byte("deleted")
	source.Put(key, kv.Version{Timestamp: makeTimestamp(2)})
	source.Put([]byte("kept"), makeVersion(makeTimestamp(1), "value"))
	source.collectAll(10)
	request := makeWholeRequest(0)
	request.ListsKeys = false
	exporter := source.store.NewExporter(ExportSource{Spans: wholeStore.Spans, Threshold: hlc.MaxTimestamp}, request)
	defer exporter.Close()
	chunks := readAllChunks(t, exporter, 1<<20)
	for seconds, expected := range map[int]error{1: ErrKeyListsRequired, 11: nil} {
		receiver := openCollectedStore(t)
		receiver.Put(key, makeVersion(makeTimestamp(seconds), "value"))
		receiver.Commit()
		_, err := importChunks(receiver.store, request, ImportTarget{}, chunks...)
		requireErrorIs(t, err, expected)
		requireEqual(t, "is_imported", receiver.Get([]byte("kept"), hlc.MaxTimestamp).Exists, expected == nil)
	}
}

func TestBlocksOmitTheVersionsThatTheReceiverMayHaveCollected(t *testing.T) {
	source, _ := openCopySource(t, rand.New(rand.NewPCG(2, 0)), 1000, 2)
	receiver, _ := openTestSession(t, vfs.NewMem())
	target := ImportTarget{Complete: makeTimestamp(4), IncompleteSpans: kv.MakeSpanSet([]kv.Span{makeCopiedSpan(500, 900)})}
	_, err := importChunks(receiver, makeWholeRequest(0), target, exportAllChunks(t, source, 0, 1<<20)...)
	requireNoError(t, err)
	expected := readStoredRows(t, source)
	maps.DeleteFunc(expected, func(key, _ string) bool {
		row, _ := rowcodec.DecodeRowKey([]byte(key))
		return row.Space == rowcodec.KeyspaceVersion && row.Timestamp < target.Complete && !target.IncompleteSpans.Contains(row.Key)
	})
	requireEqual(t, "has_expected_rows", maps.Equal(readStoredRows(t, receiver), expected), true)
}

func TestBlockThatChangedInTransitIsRejected(t *testing.T) {
	source, _ := openCopySource(t, rand.New(rand.NewPCG(3, 0)), 1000, 1)
	chunk := exportAllChunks(t, source, 0, 1<<30)[0]
	errFound := errors.New("found a block")
	requireErrorIs(t, visitItems(chunk, func(item *chunkItem) error {
		if item.kind != itemBlock {
			return nil
		}
		item.value[len(item.value)/2] ^= 1
		return errFound
	}), errFound)
	receiver, _ := openTestSession(t, vfs.NewMem())
	_, err := importChunks(receiver, makeWholeRequest(0), ImportTarget{}, chunk)
	requireErrorIs(t, err, codec.ErrMalformed)
	requireEqual(t, "row_count", len(readStoredRows(t, receiver)), 0)
	requireEqual(t, "staged_table_count", len(listStagedNames(t, receiver)), 0)
}

func TestInstalledTablesGetParity(t *testing.T) {
	store := openSmallStore(t, vfs.NewMem())
	store.isScrubbing.Store(true)
	installVersions(t, store, makeVersion(1, "value"), []byte("key"))
	requireNoError(t, store.Close())
	for path := range store.listLiveTables() {
		_, err := store.options.FS.Stat(path + parity.FileSuffix)
		requireNoError(t, err)
	}
}

func TestSweepErasesAnInstalledValueThatWasOverwritten(t *testing.T) {
	key, secret, newer := []byte("key"), makeVersion(makeTimestamp(1), testcheck.MakeRandomText(-1, 40)), makeVersion(makeTimestamp(2), "newer")
	flushNewer := func(store *Store, session *Session) {
		session.Put(key, newer)
		session.Commit()
		requireNoError(t, store.Flush())
	}
	for name, addVersions := range map[string]func(*Store, *Session){
		"by a later installation": func(store *Store, _ *Session) {
			installVersions(t, store, secret, key)
			installVersions(t, store, newer, key)
		},
		"by a later flush": func(store *Store, session *Session) {
			installVersions(t, store, secret, key)
			flushNewer(store, session)
		},
		"by an earlier flush": func(store *Store, session *Session) {
			store.ExpectOlderVersions()
			flushNewer(store, session)
			installVersions(t, store, secret, key)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, session := openManualStore(t, vfs.NewMem(), 16<<10, prepareSweep)
			addVersions(store, session)
			requireNoError(t, store.StartCollection(makeTimestamp(10), 0).PublishSpans([]CompleteSpans{wholeStore}))
			for hasStep := true; hasStep; {
				_, hasStep = sweepOnce(t, store)
			}
			for _, value := range readStoredRows(t, store) {
				requireEqual(t, "has_secret", bytes.Contains([]byte(value), secret.Value), false)
			}
		})
	}
}

func TestImportUsesTheWriteBufferOnANearlyFullDisk(t *testing.T) {
	const streamBytes = 1 << 20
	source, _ := openCopySource(t, rand.New(rand.NewPCG(4, 0)), 1000, 2)
	for freeBytes, expectsBlocks := range map[uint64]bool{2 * streamBytes: false, 10 * streamBytes: true} {
		receiver, _ := openTestSession(t, freeBytesFS{vfs.NewMem(), freeBytes})
		_, blockCount, err := copySpans(t, source, receiver, wholeStore.Spans, streamBytes, 16<<10)
		requireNoError(t, err)
		requireEqual(t, "has_blocks", blockCount > 0, expectsBlocks)
		requireEqual(t, "has_all_rows", maps.Equal(readStoredRows(t, receiver), readStoredRows(t, source)), true)
	}
}

func TestImportEndsOnceItsTablesWouldTakeTheReserve(t *testing.T) {
	fs := &freeBytesFS{vfs.NewMem(), 1 << 40}
	receiver := openStoreWithoutMerges(t, Options{Directory: "store", FS: fs})
	importer := receiver.NewImport(makeWholeRequest(0), ImportTarget{})
	for _, expected := range []error{nil, ErrNoSpaceForTables} {
		importer.PrepareChunk(encodeItems(headerItem, makeSectionItem(false), largeVersionRow))
		_, err := importer.Run()
		requireErrorIs(t, err, expected)
		fs.freeBytes = 100 << 10
	}
	importer.Discard()
	requireEqual(t, "staged_table_count", len(listStagedNames(t, receiver)), 0)
	requireNoError(t, receiver.Close())
}
