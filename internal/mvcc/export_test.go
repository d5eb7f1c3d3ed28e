package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
)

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
	exporter := store.NewExporter([]kv.Span{{}}, since)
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
	lastRow := chunkRow{key: appendVersionKey(nil, []byte("recent"), 2), value: []byte("\x01value")}
	requireEqual(t, "chunks", exportAllChunks(t, store, 2, 1<<20), [][]byte{nil, encodeChunk(lastRow)})
}

func encodeChunk(rows ...chunkRow) []byte {
	var writer chunkWriter
	for _, row := range rows {
		writer.appendRow(row)
	}
	return writer.encoder.Buffer()
}

var (
	validVersionRow = chunkRow{key: appendVersionKey(nil, []byte("key"), 1), value: []byte("\x01value")}
	validOutcomeRow = chunkRow{key: appendOutcomeKey(nil, nil, kv.TransactionID{Deadline: 1}), value: appendOutcomeValue(nil, 2)}
	malformedChunks = map[string][]byte{
		"unknown version": {formatVersion + 1},
		"truncated":       encodeChunk(validVersionRow)[:10],
		"metadata row":    encodeChunk(validVersionRow, chunkRow{key: appendPrefix(nil, keyspaceMetadata, []byte("key"))}),
		"missing suffix":  encodeChunk(validVersionRow, chunkRow{key: appendPrefix(nil, keyspaceVersion, []byte("a long enough key"))}),
		"unknown marker":  encodeChunk(validOutcomeRow, chunkRow{key: validVersionRow.key, value: []byte{2}}),
		"short outcome":   encodeChunk(validVersionRow, chunkRow{key: validOutcomeRow.key, value: []byte{2}}),
	}
)

func TestImportRefusesMalformedChunks(t *testing.T) {
	for name, chunk := range malformedChunks {
		t.Run(name, func(t *testing.T) {
			_, session := openTestSession(t, vfs.NewMem())
			requireErrorIs(t, session.Import(chunk), codec.ErrMalformed)
		})
	}
}

// FuzzImport requires that a refused chunk adds nothing, and that the store
// holds exactly the rows of an accepted one.
func FuzzImport(f *testing.F) {
	f.Add(encodeChunk(validOutcomeRow, validVersionRow))
	for _, chunk := range malformedChunks {
		f.Add(chunk)
	}
	f.Fuzz(func(t *testing.T, chunk []byte) {
		store, session := openTestSession(t, vfs.NewMem())
		var expectedChunks [][]byte
		if session.Import(chunk) == nil {
			expectedChunks = append(expectedChunks, chunk)
		}
		session.Commit()
		requireNoError(t, store.Flush())
		requireEqual(t, "rows", collectRows(t, exportAllChunks(t, store, 0, 64)), collectRows(t, expectedChunks))
	})
}

func collectRows(t *testing.T, chunks [][]byte) map[string]string {
	values := map[string]string{}
	for _, chunk := range chunks {
		rows, err := decodeChunk(chunk)
		requireNoError(t, err)
		for _, row := range rows {
			values[string(row.key)] = string(row.value)
		}
	}
	return values
}
