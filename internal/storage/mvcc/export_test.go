package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

var wholeStore = CompleteSpans{Spans: []kv.Span{{}}, Complete: hlc.MaxTimestamp}

func readAllChunks(t testReporter, exporter *Exporter, targetBytes int) (chunks [][]byte) {
	t.Helper()
	for {
		chunk, done, err := exporter.ReadChunk(targetBytes)
		requireNoError(t, err)
		if chunks = append(chunks, chunk); done {
			return chunks
		}
	}
}

func exportAllChunks(t testReporter, store *Store, since hlc.Timestamp, targetBytes int) [][]byte {
	t.Helper()
	exporter := store.NewExporter(ExportSource{Spans: wholeStore.Spans, Threshold: hlc.MaxTimestamp}, since)
	defer exporter.Close()
	return readAllChunks(t, exporter, targetBytes)
}

func TestChunksDoNotDependOnFlushes(t *testing.T) {
	store, session := openTestSession(t, vfs.NewMem())
	for index := range 200 {
		session.Put(fmt.Appendf(nil, "key%d", index%50), makeVersion(hlc.Timestamp(index+1), "value"))
	}
	session.Commit()
	expected := exportAllChunks(t, store, 120, 256)
	if len(expected) < 2 {
		t.Fatalf("chunk_count=%d, expected several", len(expected))
	}
	requireNoError(t, store.Flush())
	requireEqual(t, "chunks", exportAllChunks(t, store, 120, 256), expected)
}

func TestReadChunkReturnsEarlyAfterManyOmittedKeys(t *testing.T) {
	store, session := openTestSession(t, vfs.NewMem())
	for index := range maxSkipsPerChunk + 1 {
		session.Put(fmt.Appendf(nil, "old%d", index), makeVersion(1, "value"))
	}
	session.Put([]byte("recent"), makeVersion(2, "value"))
	session.Commit()
	lastRow := chunkItem{key: rowcodec.AppendVersionKey(nil, []byte("recent"), 2), value: []byte("\x01value")}
	requireEqual(t, "chunks", exportAllChunks(t, store, 2, 1<<20), [][]byte{nil, encodeChunk(lastRow)})
}

func encodeChunk(rows ...chunkItem) []byte {
	var writer chunkWriter
	writer.writeHeader()
	for _, row := range rows {
		writer.appendItem(row)
	}
	return writer.encoder.Buffer()
}

var (
	validVersionRow = chunkItem{key: rowcodec.AppendVersionKey(nil, []byte("key"), 1), value: []byte("\x01value")}
	validOutcomeRow = chunkItem{key: rowcodec.AppendOutcomeKey(nil, 0, nil, kv.TransactionID{Deadline: 1}), value: rowcodec.AppendOutcomeValue(nil, 2)}
	malformedChunks = map[string][]byte{
		"unknown version": {formatVersion + 1},
		"truncated":       encodeChunk(validVersionRow)[:10],
		"metadata row":    encodeChunk(validVersionRow, chunkItem{key: rowcodec.AppendPrefix(nil, rowcodec.KeyspaceMetadata, []byte("key"))}),
		"missing suffix":  encodeChunk(validVersionRow, chunkItem{key: rowcodec.AppendPrefix(nil, rowcodec.KeyspaceVersion, []byte("a long enough key"))}),
		"unknown marker":  encodeChunk(validOutcomeRow, chunkItem{key: validVersionRow.key, value: []byte{2}}),
		"unsorted list":   encodeChunk(chunkItem{list: &keyList{keys: [][]byte{{2}, {1}}}}),
		"short outcome":   encodeChunk(validVersionRow, chunkItem{key: validOutcomeRow.key, value: []byte{2}}),
	}
)

func TestImportRejectsMalformedChunks(t *testing.T) {
	for name, chunk := range malformedChunks {
		t.Run(name, func(t *testing.T) {
			store, _ := openTestSession(t, vfs.NewMem())
			requireErrorIs(t, store.NewImport(chunk, 0).Run(), codec.ErrMalformed)
		})
	}
}

// FuzzImport requires that a rejected chunk adds nothing, and that the store
// holds exactly the rows of an accepted one, and the deletions of its key lists.
func FuzzImport(f *testing.F) {
	f.Add(encodeChunk(validOutcomeRow, validVersionRow))
	f.Add(encodeChunk(validVersionRow, chunkItem{list: &keyList{keys: [][]byte{[]byte("key")}}}))
	for _, chunk := range malformedChunks {
		f.Add(chunk)
	}
	f.Fuzz(func(t *testing.T, chunk []byte) {
		store, _ := openTestSession(t, vfs.NewMem())
		if store.NewImport(chunk, 0).Run() != nil {
			requireEqual(t, "chunks", exportAllChunks(t, store, 0, 64), [][]byte{encodeChunk()})
			return
		}
		requireNoError(t, store.Flush())
		_, items, err := decodeChunk(chunk)
		requireNoError(t, err)
		expected, stored, hasKeyList := map[string]string{}, readStoredRows(t, store), false
		for _, item := range items {
			if hasKeyList = hasKeyList || item.list != nil; item.list == nil {
				expected[string(item.key)] = string(item.value)
			}
		}
		for key, value := range stored {
			if hasKeyList && value == "" {
				expected[key] = ""
			}
		}
		requireEqual(t, "rows", stored, expected)
	})
}

// readStoredRows returns all versions and outcomes, also those below the horizons.
func readStoredRows(t *testing.T, store *Store) map[string]string {
	view, values := store.openView(), map[string]string{}
	defer view.closeView()
	for _, keys := range []rowcodec.Bounds{rowcodec.AllOutcomes, rowcodec.AllVersions} {
		requireNoError(t, view.iterateBounds(keys, func(iterator *mergedIterator) error {
			for valid := iterator.First(); valid; valid = iterator.Next() {
				value, err := iterator.ValueAndErr()
				if err != nil {
					return err
				}
				values[string(iterator.Key())] = string(value)
			}
			return nil
		}))
	}
	return values
}

func collectRows(t *testing.T, chunks [][]byte) map[string]string {
	values := map[string]string{}
	for _, chunk := range chunks {
		_, items, err := decodeChunk(chunk)
		requireNoError(t, err)
		for _, item := range items {
			values[string(item.key)] = string(item.value)
		}
	}
	return values
}

func TestExportReadsNoTableWithOnlyOlderVersions(t *testing.T) {
	const runCount, keyCount = 10, 200
	meter := &tableReadMeter{FS: vfs.NewMem()}
	store, session := openSessionWithoutMerges(t, Options{Directory: "store", FS: meter, CacheBytes: 1})
	for runIndex := range runCount {
		for index := range keyCount {
			session.Put(makeNumberedKey(index), makeVersion(makeTimestamp(1+runIndex), testcheck.MakeRandomText(runIndex*keyCount+index, 1000)))
		}
		session.Commit()
		requireNoError(t, store.Flush())
		mergeIntoTier(t, store, upperTier, max(lowerTier-tier(runIndex/2), firstMiddleTier))
	}
	// The range deletion is in tables without any version.
	session.ClearSpans([]kv.Span{kv.MakePointSpan(makeNumberedKey(0))})
	session.Commit()
	requireNoError(t, store.Flush())
	exporter := store.NewExporter(ExportSource{Spans: wholeStore.Spans}, makeTimestamp(runCount))
	defer exporter.Close()
	meter.readBytes.Store(0)
	requireEqual(t, "row_count", len(collectRows(t, readAllChunks(t, exporter, 1<<20))), keyCount-1)
	if maxBytes := int64(store.getLayout().byteCount) * 3 / 2 / runCount; meter.readBytes.Load() > maxBytes {
		t.Errorf("read_bytes=%d, expected at most %d", meter.readBytes.Load(), maxBytes)
	}
}
