package mvcc

import (
	"bytes"
	"fmt"
	"maps"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

func TestExportKeepsItsRowsWhenLaterWritesReuseTheBuffer(t *testing.T) {
	// A garbage collection would empty the pool of large rows.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for _, valueBytes := range []int{100, writebuffer.LargeRowBytes - 30, writebuffer.LargeRowBytes, 1 << 20} {
		for _, writesMetadata := range []bool{false, true} {
			t.Run(fmt.Sprintf("value_bytes=%d,writes_metadata=%t", valueBytes, writesMetadata), func(t *testing.T) {
				const rowCount = 4
				store, err := Open(Options{Directory: "store", FS: vfs.NewMem(), MemtableBytes: 16 << 20})
				requireNoError(t, err)
				session := store.NewSession()
				defer func() {
					session.Close()
					requireNoError(t, store.Close())
				}()
				for index := range rowCount {
					session.Put(makeNumberedKey(index), makeVersion(1, strings.Repeat("a", valueBytes)))
				}
				session.Commit()
				expected := collectRows(t, exportAllChunks(t, store, 0, 1))
				exporter := store.NewExporter(ExportSource{Spans: wholeStore.Spans, Threshold: hlc.MaxTimestamp}, makeWholeRequest(0))
				defer exporter.Close()
				firstChunk, _, err := exporter.ReadChunk(nil, 1)
				requireNoError(t, err)

				requireNoError(t, store.Flush())
				for index := range rowCount {
					if key := makeNumberedKey(rowCount + index); writesMetadata {
						session.PutMetadata(key, bytes.Repeat([]byte("b"), valueBytes))
					} else {
						session.Put(key, makeVersion(2, strings.Repeat("b", valueBytes)))
					}
				}
				session.Commit()
				actual := collectRows(t, append(readAllChunks(t, exporter, 1), firstChunk))
				requireEqual(t, "row_count", len(actual), rowCount)
				requireEqual(t, "are_rows_equal", maps.Equal(actual, expected), true)
			})
		}
	}
}

func TestRepairedRowIsVisibleAfterItsCachedDeletionWasCollected(t *testing.T) {
	s, key := openCollectedStore(t), []byte("balance")
	restored := makeVersion(makeTimestamp(1), "100")
	s.Put(key, restored)
	s.flushStore()
	requireEqual(t, "version", s.Get(key, hlc.MaxTimestamp), restored)
	deletion := restored
	deletion.Timestamp, deletion.Exists, deletion.Value = restored.Timestamp+1, false, nil
	s.Put(key, deletion)
	s.flushStore()
	requireEqual(t, "dropped_count", s.collectAll(2), 2)

	row := StoredRow{Key: rowcodec.AppendVersionKey(nil, key, restored.Timestamp), Value: rowcodec.AppendVersionValue(nil, restored)}
	requireNoError(t, s.store.NewRepair([]StoredRow{row}, s.GetHorizons()).Run())
	requireEqual(t, "buffered version", s.Get(key, hlc.MaxTimestamp), restored)
	s.flushStore()
	requireEqual(t, "flushed version", s.Get(key, hlc.MaxTimestamp), restored)
}
