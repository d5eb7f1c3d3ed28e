package mvcc

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/sstwriter"
)

var wholeStore = CompleteSpans{Spans: []kv.Span{{}}, Complete: hlc.MaxTimestamp}

// makeWholeRequest returns a request for one stream of all keys, whose sections become tables from 1 KiB on.
func makeWholeRequest(since hlc.Timestamp) ExportRequest {
	return ExportRequest{Keys: rowcodec.AllRows, MaxBytes: 1 << 30, Since: since, MinTableBytes: 1 << 10, ListsKeys: true}
}

// importChunks runs one stream, and returns the result of its last chunk or the first error.
func importChunks(store *Store, request ExportRequest, target ImportTarget, chunks ...[]byte) (end []byte, err error) {
	importer := store.NewImport(request, target)
	defer importer.Discard()
	for index := 0; index < len(chunks) && err == nil; index++ {
		importer.PrepareChunk(chunks[index])
		end, err = importer.Run()
	}
	return end, err
}

func importWholeStream(t testReporter, store *Store, since hlc.Timestamp, chunks [][]byte) {
	t.Helper()
	end, err := importChunks(store, makeWholeRequest(since), ImportTarget{Complete: since}, chunks...)
	requireNoError(t, err)
	requireEqual(t, "end", end, rowcodec.AllRows.Upper)
}

func readAllChunks(t testReporter, exporter *Exporter, targetBytes int) (chunks [][]byte) {
	t.Helper()
	for {
		chunk, done, err := exporter.ReadChunk(nil, targetBytes)
		requireNoError(t, err)
		if chunks = append(chunks, chunk); done {
			return chunks
		}
	}
}

func exportAllChunks(t testReporter, store *Store, since hlc.Timestamp, targetBytes int) [][]byte {
	t.Helper()
	exporter := store.NewExporter(ExportSource{Spans: wholeStore.Spans, Threshold: hlc.MaxTimestamp}, makeWholeRequest(since))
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
	chunks := exportAllChunks(t, store, 2, 1<<20)
	requireEqual(t, "chunk_count", len(chunks), 2)
	requireEqual(t, "rows of the first chunk", collectRows(t, chunks[:1]), map[string]string{})
	requireEqual(t, "rows", collectRows(t, chunks), map[string]string{string(rowcodec.AppendVersionKey(nil, []byte("recent"), 2)): "\x01value"})
}

func encodeItems(items ...chunkItem) []byte {
	var writer chunkWriter
	for _, item := range items {
		writer.appendItem(item)
	}
	return writer.encoder.Buffer()
}

// encodeChunk returns a whole stream, which starts with a section of rows.
func encodeChunk(items ...chunkItem) []byte {
	return encodeItems(slices.Concat([]chunkItem{headerItem, makeSectionItem(false)}, items, []chunkItem{{kind: itemEnd, key: rowcodec.AllRows.Upper}})...)
}

func makeSectionItem(hasBlocks bool) chunkItem {
	return chunkItem{kind: itemSection, section: &streamSection{keys: rowcodec.AllRows, hasBlocks: hasBlocks}}
}

var (
	headerItem      = chunkItem{kind: itemHeader, header: &streamHeader{}}
	validVersionRow = chunkItem{key: rowcodec.AppendVersionKey(nil, []byte("key"), 1), value: []byte("\x01value")}
	largeVersionRow = chunkItem{key: rowcodec.AppendVersionKey(nil, []byte("large"), 1), value: bytes.Repeat([]byte{1}, 2<<10)}
	validOutcomeRow = chunkItem{key: rowcodec.AppendOutcomeKey(nil, 0, nil, kv.TransactionID{Deadline: 1}), value: rowcodec.AppendOutcomeValue(nil, 2)}
	malformedChunks = map[string][]byte{
		"unknown version": {byte(itemHeader), formatVersion + 1},
		"unknown kind":    encodeChunk(validVersionRow, chunkItem{kind: itemEnd + 1}),
		"truncated":       encodeChunk(validVersionRow)[:10],
		"no header":       encodeItems(makeSectionItem(false), validVersionRow),
		"no section":      encodeItems(headerItem, validVersionRow),
		"second end":      encodeChunk(validVersionRow, chunkItem{kind: itemEnd, key: rowcodec.AllRows.Upper}),
		"end at start":    encodeItems(headerItem, chunkItem{kind: itemEnd, key: rowcodec.AllRows.Lower}),
		"metadata row":    encodeChunk(validVersionRow, chunkItem{key: rowcodec.AppendPrefix(nil, rowcodec.KeyspaceMetadata, []byte("key"))}),
		"missing suffix":  encodeChunk(validVersionRow, chunkItem{key: rowcodec.AppendPrefix(nil, rowcodec.KeyspaceVersion, []byte("a long enough key"))}),
		"unknown marker":  encodeChunk(validOutcomeRow, chunkItem{key: validVersionRow.key, value: []byte{2}}),
		"unsorted list":   encodeChunk(chunkItem{kind: itemKeyList, list: &keyList{keys: [][]byte{{2}, {1}}}}),
		"unsorted table":  encodeChunk(largeVersionRow, validVersionRow),
		"unsorted rows":   encodeChunk(validVersionRow, validOutcomeRow),
		"repeated row":    encodeChunk(validVersionRow, validVersionRow),
		"foreign row":     encodeChunk(chunkItem{kind: itemSection, section: &streamSection{keys: rowcodec.AllOutcomes}}, validVersionRow),
		"short outcome":   encodeChunk(validVersionRow, chunkItem{key: validOutcomeRow.key, value: []byte{2}}),
		"short block":     encodeChunk(makeSectionItem(true), chunkItem{kind: itemBlock, value: []byte{1}}),
	}
)

func TestImportRejectsMalformedChunks(t *testing.T) {
	for name, chunk := range malformedChunks {
		t.Run(name, func(t *testing.T) {
			store, _ := openTestSession(t, vfs.NewMem())
			_, err := importChunks(store, makeWholeRequest(0), ImportTarget{}, chunk)
			requireErrorIs(t, err, codec.ErrMalformed)
			requireEqual(t, "rows", readStoredRows(t, store), map[string]string{})
		})
	}
}

// FuzzImport requires that a rejected chunk adds nothing, and that the store
// holds only the rows of an accepted one, and the deletions of its key lists. After the end of a stream it holds all of them.
func FuzzImport(f *testing.F) {
	f.Add(encodeChunk(validOutcomeRow, validVersionRow))
	f.Add(encodeChunk(validVersionRow, largeVersionRow))
	f.Add(encodeChunk(validVersionRow, chunkItem{kind: itemKeyList, list: &keyList{keys: [][]byte{[]byte("key")}}}))
	for _, chunk := range malformedChunks {
		f.Add(chunk)
	}
	f.Fuzz(func(t *testing.T, chunk []byte) {
		store, _ := openTestSession(t, vfs.NewMem())
		end, err := importChunks(store, makeWholeRequest(0), ImportTarget{}, chunk)
		if err != nil {
			requireEqual(t, "rows", readStoredRows(t, store), map[string]string{})
			return
		}
		requireNoError(t, store.Flush())
		stored, sent := readStoredRows(t, store), listSectionRows(t, chunk)
		for key, value := range stored {
			if !slices.Contains(sent.valuesByKey[key], value) && (!sent.hasKeyList || value != "") {
				t.Fatalf("key=%x has value=%x, which the chunk lacks", key, value)
			}
		}
		for key := range sent.valuesByKey {
			if _, isStored := stored[key]; !isStored && end != nil {
				t.Fatalf("key=%x of a complete stream is not stored", key)
			}
		}
	})
}

type sectionRows struct {
	valuesByKey map[string][]string
	hasKeyList  bool
}

// listSectionRows returns the rows of a valid chunk that are within the keys of their sections.
func listSectionRows(t *testing.T, chunk []byte) sectionRows {
	result := sectionRows{valuesByKey: map[string][]string{}}
	var keys rowcodec.Bounds
	requireNoError(t, visitItems(chunk, func(item *chunkItem) (err error) {
		var block sstwriter.StoredBlock
		switch item.kind {
		case itemSection:
			keys = item.section.keys.Intersect(rowcodec.AllRows)
		case itemKeyList:
			result.hasKeyList = true
		case itemRow:
			block.Rows = []sstwriter.BlockRow{{Key: item.key, Value: item.value}}
		case itemBlock:
			keys, err = keys.Intersect(rowcodec.AllVersions), block.DecodeBlock(item.value)
		default:
		}
		for _, row := range block.Rows {
			if keys.Contains(row.Key) {
				result.valuesByKey[string(row.Key)] = append(result.valuesByKey[string(row.Key)], string(row.Value))
			}
		}
		return err
	}))
	return result
}

// readStoredRows returns all versions, outcomes and changes, also those below the horizons.
func readStoredRows(t *testing.T, store *Store) map[string]string {
	view, values := store.openView(), map[string]string{}
	defer view.closeView()
	for _, keys := range []rowcodec.Bounds{rowcodec.AllOutcomes, rowcodec.AllVersions, rowcodec.AllChanges} {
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

// collectRows includes all rows of the blocks.
func collectRows(t testReporter, chunks [][]byte) map[string]string {
	values, err := decodeExportedRows(slices.Concat(chunks...))
	requireNoError(t, err)
	return values
}

func decodeExportedRows(chunk []byte) (values map[string]string, err error) {
	values = map[string]string{}
	return values, visitItems(chunk, func(item *chunkItem) (err error) {
		var stored sstwriter.StoredBlock
		switch item.kind {
		case itemRow:
			values[string(item.key)] = string(item.value)
		case itemBlock:
			err = stored.DecodeBlock(item.value)
		default:
		}
		for _, row := range stored.Rows {
			values[string(row.Key)] = string(row.Value)
		}
		return err
	})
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
	exporter := store.NewExporter(ExportSource{Spans: wholeStore.Spans}, makeWholeRequest(makeTimestamp(runCount)))
	defer exporter.Close()
	meter.readBytes.Store(0)
	requireEqual(t, "row_count", len(collectRows(t, readAllChunks(t, exporter, 1<<20))), keyCount-1)
	if maxBytes := int64(store.getLayout().byteCount) * 3 / 2 / runCount; meter.readBytes.Load() > maxBytes {
		t.Errorf("read_bytes=%d, expected at most %d", meter.readBytes.Load(), maxBytes)
	}
}
