package sstwriter

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// testRow is a tombstone if value is nil.
type testRow struct{ key, value []byte }

func sortRows(rows []testRow) []testRow {
	slices.SortFunc(rows, func(left, right testRow) int { return rowcodec.CompareKeys(left.key, right.key) })
	return slices.CompactFunc(rows, func(left, right testRow) bool { return bytes.Equal(left.key, right.key) })
}

func makeRandomBytes(random *rand.Rand, byteCount, alphabetSize int) []byte {
	data := make([]byte, byteCount)
	for index := range data {
		data[index] = byte(random.IntN(alphabetSize))
	}
	return data
}

// makeRandomRows has long histories, keys that are prefixes of others, tombstones and values above a block.
func makeRandomRows(random *rand.Rand, rowCount int, keyPrefix []byte) (rows []testRow) {
	for alphabetSize := 1 << random.IntN(9); len(rows) < rowCount; {
		key := append(slices.Clip(keyPrefix), makeRandomBytes(random, random.IntN(1<<random.IntN(9)), alphabetSize)...)
		for range 1 + random.IntN(1<<random.IntN(7)) {
			row := testRow{key: rowcodec.AppendVersionKey(nil, key, hlc.Timestamp(random.Uint64()>>random.IntN(64)))}
			if random.IntN(500) == 0 {
				row.value = makeRandomBytes(random, random.IntN(100_000), alphabetSize)
			} else if random.IntN(20) > 0 {
				row.value = makeRandomBytes(random, random.IntN(1<<random.IntN(10)), alphabetSize)
			}
			rows = append(rows, row)
		}
	}
	return sortRows(rows)
}

// makeLedgerRows returns the rows of one flush with nine runs of `parakv bench` at once.
func makeLedgerRows(rowCount int, makeValue func(random *rand.Rand, byteCount int) []byte) (rows []testRow) {
	random := rand.New(rand.NewPCG(1, 2))
	accounts := rand.NewZipf(random, 1.01, 1, 100_000)
	for index := range uint64(rowCount) {
		run, id, value := random.Uint64N(9), 1<<25+2*index, makeValue(random, [...]int{0, 0, 32, 1, 100, 100, 100, 100}[index%8])
		if index%8 < 2 {
			id, value = accounts.Uint64()<<4|15, fmt.Append(nil, 1_000_000_000-random.Int64N(1e6))
		}
		key := binary.BigEndian.AppendUint32(nil, uint32(rand.NewPCG(run, id).Uint64()))
		key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, rand.NewPCG(run, 0).Uint64()), id)
		timestamp := hlc.MakeTimestamp(1<<50+7*index, 0) + hlc.Timestamp(random.IntN(9))
		rows = append(rows, testRow{rowcodec.AppendVersionKey(nil, key, timestamp), append([]byte{1}, value...)})
	}
	return sortRows(rows)
}

func makeRandomValue(random *rand.Rand, byteCount int) []byte {
	return makeRandomBytes(random, byteCount, 256)
}

func makeTextValue(random *rand.Rand, _ int) []byte {
	return fmt.Appendf(nil, `{"amount":%d,"currency":"EUR","reason":"card payment","merchant":%d,"status":"settled"}`, random.IntN(1e4), random.IntN(1e6))
}

func writeRows(t testing.TB, output io.Writer, rows []testRow, deleted []rowcodec.Bounds, isCompressed bool) (tableBytes uint64) {
	w := New(output, isCompressed)
	for _, keys := range deleted {
		testcheck.RequireNoError(t, w.DeleteRange(keys))
	}
	for _, row := range rows {
		if row.value == nil {
			_ = w.DeleteRow(row.key) // FinishTable returns the first error.
		} else {
			_ = w.PutRow(row.key, row.value)
		}
	}
	tableBytes, err := w.FinishTable(map[string][]byte{"user": []byte("\x00value")})
	testcheck.RequireNoError(t, err)
	return tableBytes
}

func writeRowsWithPebble(t testing.TB, output objstorage.Writable, rows []testRow, deleted []rowcodec.Bounds, compression *sstable.CompressionProfile, blockBytes int) (tableBytes uint64) {
	w := sstable.NewWriter(output, sstable.WriterOptions{
		TableFormat: tablefs.PebbleFormat.MaxTableFormat(), Comparer: rowcodec.Comparer, FilterPolicy: tablefs.FilterPolicy,
		Compression: compression, BlockSize: blockBytes, IndexBlockSize: indexBlockBytes, DisableValueBlocks: true,
	})
	for _, keys := range deleted {
		testcheck.RequireNoError(t, w.DeleteRange(keys.Lower, keys.Upper))
	}
	for _, row := range rows {
		if row.value == nil {
			_ = w.Delete(row.key) // Close returns the first error.
		} else {
			_ = w.Set(row.key, row.value)
		}
	}
	testcheck.RequireNoError(t, w.Close())
	metadata, err := w.Metadata()
	testcheck.RequireNoError(t, err)
	return metadata.Size
}

func openTable(t *testing.T, table []byte) (*sstable.Reader, sstable.Properties) {
	reader, err := sstable.NewMemReader(table, sstable.ReaderOptions{Comparer: rowcodec.Comparer, Filters: map[string]sstable.FilterPolicy{tablefs.FilterPolicy.Name(): tablefs.FilterPolicy}})
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, reader.Close()) })
	testcheck.RequireNoError(t, reader.ValidateBlockChecksums())
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	testcheck.RequireNoError(t, err)
	return reader, properties
}

// checkRows reads rows in both directions, by prefix, and with a seek to each.
func checkRows(t *testing.T, reader *sstable.Reader, rows []testRow) {
	iterator, err := reader.NewPointIter(context.Background(), sstable.IterOptions{FilterBlockSizeLimit: sstable.AlwaysUseFilterBlock})
	testcheck.RequireNoError(t, err)
	defer func() { testcheck.RequireNoError(t, iterator.Close()) }()
	row := iterator.First()
	checkRow := func(operation string, index int) {
		if index < 0 || index == len(rows) {
			if row != nil {
				t.Fatalf("%s returned key=%x, expected the end", operation, row.K.UserKey)
			}
		} else if expected := rows[index]; row == nil || !bytes.Equal(row.K.UserKey, expected.key) ||
			!bytes.Equal(row.InPlaceValue(), expected.value) || (row.Kind() == sstable.InternalKeyKindDelete) != (expected.value == nil) {
			t.Fatalf("%s returned row=%v, expected key=%x at index=%d", operation, row, expected.key, index)
		}
	}
	for index := range rows {
		checkRow("Next", index)
		row = iterator.Next()
	}
	checkRow("Next", len(rows))
	row = iterator.Last()
	for index := range slices.Backward(rows) {
		checkRow("Prev", index)
		row = iterator.Prev()
	}
	checkRow("Prev", -1)
	row = iterator.First()
	for index := range rows {
		if prefix := rowcodec.GetPrefix(rows[index].key); index == len(rows)-1 || !bytes.Equal(prefix, rowcodec.GetPrefix(rows[index+1].key)) {
			row = iterator.NextPrefix(rowcodec.MakePrefixSuccessor(prefix))
			checkRow("NextPrefix", index+1)
		}
	}
	for index := range rows {
		row = iterator.SeekPrefixGE(rowcodec.GetPrefix(rows[index].key), rows[index].key, 0)
		checkRow("SeekPrefixGE", index)
	}
}

func FuzzPebbleReadsTheRows(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		rows := makeRandomRows(random, random.IntN(1<<random.IntN(13)), nil)
		var table bytes.Buffer
		if tableBytes := writeRows(t, &table, rows, nil, seed%4 > 0); tableBytes != uint64(table.Len()) {
			t.Fatalf("table_bytes=%d, expected %d", tableBytes, table.Len())
		}
		reader, _ := openTable(t, table.Bytes())
		checkRows(t, reader, rows)
	})
}

func TestLargeIndexHasTwoLevels(t *testing.T) {
	rows := makeRandomRows(rand.New(rand.NewPCG(1, 0)), 2000, make([]byte, 3000))
	for index := range rows {
		rows[index].value = make([]byte, 2000)
	}
	var table bytes.Buffer
	writeRows(t, &table, rows, nil, true)
	reader, properties := openTable(t, table.Bytes())
	if checkRows(t, reader, rows); properties.IndexPartitions < 2 {
		t.Errorf("index_partition_count=%d, expected at least 2", properties.IndexPartitions)
	}
}

// Both writers end their blocks at different rows, so the tables of this test have one data block.
func TestBlocksAndPropertiesEqualThoseOfPebble(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		rows, rowBytes := makeRandomRows(random, random.IntN(200), nil), 0
		rows = slices.DeleteFunc(rows, func(row testRow) bool {
			rowBytes += len(row.key) + len(row.value) + 16
			return rowBytes > DataBlockBytes-2*maxRowOverheadBytes
		})
		// Pebble marks a block without rows as obsolete, which saves no read in the store.
		rows = append(rows, testRow{key: rowcodec.AllVersions.Upper})
		var deleted []rowcodec.Bounds
		for index := range byte(seed % 3) {
			deleted = append(deleted, rowcodec.Bounds{Lower: []byte{4, index, 0}, Upper: []byte{4, index + 1, 0}})
		}
		var actual bytes.Buffer
		var expected objstorage.MemObj
		writeRows(t, &actual, rows, deleted, false)
		writeRowsWithPebble(t, &expected, rows, deleted, sstable.NoCompression, 4*DataBlockBytes)
		_, actualProperties := openTable(t, actual.Bytes())
		_, p := openTable(t, expected.Data())
		blockBytes := p.DataSize + p.FilterSize + block.TrailerLen + p.IndexSize
		for _, keys := range deleted {
			blockBytes += uint64(3 + len(keys.Lower) + trailerBytes + len(keys.Upper))
		}
		if !bytes.HasPrefix(actual.Bytes(), expected.Data()[:blockBytes]) {
			t.Fatalf("seed=%d: the table starts with %x, expected %x", seed, actual.Bytes(), expected.Data()[:blockBytes])
		}
		// The other properties are only descriptions.
		p.CompressionName, p.CompressionOptions, p.CompressionStats, p.PropertyCollectorNames, p.NumTombstoneDenseBlocks = "", "", "", "", 0
		p.UserProperties, p.Loaded = map[string]string{"user": "\x00value"}, actualProperties.Loaded
		if actualProperties.String() != p.String() {
			t.Fatalf("seed=%d: properties=%s, expected %s", seed, &actualProperties, &p)
		}
	}
}

func TestCompressionIsNearlyAsGoodAsThatOfPebble(t *testing.T) {
	for name, makeValue := range map[string]func(*rand.Rand, int) []byte{"random": makeRandomValue, "text": makeTextValue} {
		rows := makeLedgerRows(50_000, makeValue)
		var table bytes.Buffer
		actualBytes, expectedBytes := writeRows(t, &table, rows, nil, true), writeRowsWithPebble(t, &objstorage.MemObj{}, rows, nil, sstable.SnappyCompression, DataBlockBytes)
		if 100*actualBytes > 105*expectedBytes {
			t.Errorf("values=%s: table_bytes=%d, expected at most 5%% above %d", name, actualBytes, expectedBytes)
		}
		reader, _ := openTable(t, table.Bytes())
		checkRows(t, reader, rows)
	}
}

func TestKeyEncoderServesRandomValuesOfInterleavedRuns(t *testing.T) {
	w := New(io.Discard, true)
	for index, row := range makeLedgerRows(50_000, makeRandomValue) {
		if testcheck.RequireNoError(t, w.PutRow(row.key, row.value)); w.compressor.usesGeneralEncoder {
			t.Fatalf("the general encoder is selected at row_index=%d, expected the key encoder", index)
		}
	}
}

func TestKeysOutOfOrderFailTheTable(t *testing.T) {
	makeKey := func(key string, timestamp hlc.Timestamp) []byte {
		return rowcodec.AppendVersionKey(nil, []byte(key), timestamp)
	}
	for _, key := range [][]byte{makeKey("bb", 5), makeKey("bb", 6), makeKey("ba", 1), makeKey("b", 1)} {
		w := New(io.Discard, true)
		testcheck.RequireNoError(t, w.PutRow(makeKey("bb", 5), nil))
		err := w.PutRow(key, nil)
		if _, finishErr := w.FinishTable(nil); err == nil || !errors.Is(finishErr, err) {
			t.Errorf("key=%x: error=%v and finish_error=%v, expected the same error", key, err, finishErr)
		}
	}
	w := New(io.Discard, true)
	testcheck.RequireNoError(t, w.DeleteRange(rowcodec.Bounds{Lower: []byte{4, 1, 0}, Upper: []byte{4, 3, 0}}))
	if w.DeleteRange(rowcodec.Bounds{Lower: []byte{4, 2, 0}, Upper: []byte{4, 4, 0}}) == nil {
		t.Error("overlapping range deletions have no error")
	}
}

type discardingWritable struct{ objstorage.MemObj }

func (*discardingWritable) Write([]byte) error { return nil }

func BenchmarkLedgerTable(b *testing.B) {
	for _, values := range []struct {
		name      string
		makeValue func(*rand.Rand, int) []byte
	}{{"random", makeRandomValue}, {"text", makeTextValue}} {
		// The copy puts the rows in the order in which they are read.
		rows := makeLedgerRows(300_000, values.makeValue)
		for index, row := range rows {
			data := slices.Concat(row.key, row.value)
			rows[index] = testRow{data[:len(row.key)], data[len(row.key):]}
		}
		runWriter := func(name string, writeTable func() uint64) {
			b.Run(values.name+"/"+name, func(b *testing.B) {
				var tableBytes uint64
				for b.Loop() {
					tableBytes = writeTable()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(rows)), "ns/row")
				b.ReportMetric(float64(tableBytes)/float64(len(rows)), "B/row")
			})
		}
		runWriter("compressed", func() uint64 { return writeRows(b, io.Discard, rows, nil, true) })
		runWriter("uncompressed", func() uint64 { return writeRows(b, io.Discard, rows, nil, false) })
		runWriter("pebble", func() uint64 {
			return writeRowsWithPebble(b, &discardingWritable{}, rows, nil, sstable.SnappyCompression, DataBlockBytes)
		})
	}
}
