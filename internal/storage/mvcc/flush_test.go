package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func TestFlushesSplitAtTheSameKeys(t *testing.T) {
	options := makeSmallOptions(vfs.NewMem())
	options.MemtableBytes = 1 << 20
	store, err := Open(options)
	requireNoError(t, err)
	session, random := store.NewSession(), rand.New(rand.NewPCG(1, 1))
	var expected [][]byte
	for _, rowCount := range []int{10_000, 9000, 100, 11_000} {
		for range rowCount {
			session.Put(fmt.Appendf(nil, "%016x", random.Uint64()), makeVersion(1, "value"))
		}
		session.Commit()
		requireNoError(t, store.Flush())
		if expected == nil {
			expected = slices.Clone(store.splitter.splitKeys)
		}
		requireEqual(t, "split_keys", store.splitter.splitKeys, expected)
	}
	requireEqual(t, "has_split_keys", len(expected) > 0, true)
	session.Close()
	requireNoError(t, store.Close())
}

func TestOpenRemovesTheTablesOfAnInterruptedFlush(t *testing.T) {
	fs := vfs.NewMem()
	store := openSmallStore(t, fs)
	session := store.NewSession()
	session.Put([]byte("key"), makeVersion(1, "value"))
	session.Commit()
	session.Close()
	store.sealActiveBuffer()
	_, err := store.writeTables(store.buffers.Load().sealed)
	requireNoError(t, err)
	requireNoError(t, store.Close())

	store, session = openTestSession(t, fs)
	requireEqual(t, "version", session.Get([]byte("key"), hlc.MaxTimestamp), kv.Version{})
	names, err := fs.List(store.options.Directory)
	requireNoError(t, err)
	requireEqual(t, "has_staged_table", strings.Contains(strings.Join(names, " "), stagedTablePrefix), false)
}

func TestLargeAndSmallValuesShareABuffer(t *testing.T) {
	store, session := openTestSession(t, vfs.NewMem())
	var expected []scannedRow
	for index, valueBytes := range []int{1, 1 << 20, 2, largeRowBytes - 30, largeRowBytes, 3, maxChunkBytes, maxChunkBytes, 4} {
		row := scannedRow{fmt.Sprint(index), makeVersion(1, strings.Repeat(fmt.Sprint(index), valueBytes))}
		session.Put([]byte(row.key), row.version)
		expected = append(expected, row)
	}
	for range 2 {
		for _, row := range expected {
			requireEqual(t, "is_equal", string(session.Get([]byte(row.key), 1).Value) == string(row.version.Value), true)
		}
		requireEqual(t, "row_count", len(collectRows(t, exportAllChunks(t, store, 0, 1<<20))), len(expected))
		requireNoError(t, store.Flush())
	}
}

func TestTableWritesArePacedUnlessTheStoreIsBehind(t *testing.T) {
	for isBehind, expected := range map[bool]time.Duration{false: 9 * time.Second, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			const pieceBytes = 4 << 10
			fs := &pacedFS{FS: vfs.Default, pieceBytes: pieceBytes, getBytesPerSecond: func(bool) int64 { return pieceBytes }, isBehind: func() bool { return isBehind }}
			path, start := fs.PathJoin(t.TempDir(), "000001.sst"), time.Now()
			file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			for _, byteCount := range []int{100, 9 * pieceBytes} {
				_, err = file.Write(make([]byte, byteCount))
				requireNoError(t, err)
			}
			requireNoError(t, file.Close())
			requireEqual(t, "duration", time.Since(start), expected)
			info, err := fs.Stat(path)
			requireNoError(t, err)
			requireEqual(t, "file_bytes", info.Size(), 9*pieceBytes+100)
		})
	}
}

// Level 0 gains a sublevel each second, and loses 16 for each 16 seconds of demand.
func TestCompactionRateConvergesToTheDemand(t *testing.T) {
	for _, demand := range []int64{20 << 20, 80 << 20, 300 << 20} {
		pace, sublevelCount, compactedBytes := newDiskPace(), 0, int64(0)
		for second := range 1000 {
			rate := pace.getBytesPerSecond(false)
			if sublevelCount++; sublevelCount >= levelZeroDepth {
				if compactedBytes += rate; compactedBytes >= levelZeroDepth*demand {
					sublevelCount, compactedBytes = sublevelCount-levelZeroDepth, 0
				}
			}
			pace.adjustCompactionRate(sublevelCount, sublevelCount >= levelZeroDepth)
			if second > 200 && (rate > 4*demand || sublevelCount > 2*levelZeroDepth) {
				t.Fatalf("demand=%d: bytes_per_second=%d and sublevel_count=%d after %d flushes", demand, rate, sublevelCount, second)
			}
		}
	}
}

func TestOutcomesInTimeOrderDoNotDeepenLevelZero(t *testing.T) {
	s := openCollectedStore(t)
	for second := range 4 * levelZeroDepth {
		// Each table overlaps the previous one only.
		s.PutOutcome([]byte("a"), kv.TransactionID{Deadline: makeTimestamp(second)}, 1)
		s.PutOutcome([]byte("b"), kv.TransactionID{Deadline: makeTimestamp(second + 1)}, 1)
		s.flushStore()
	}
	for s.store.sublevelCount.Load() > levelZeroDepth {
		time.Sleep(time.Millisecond)
	}
	requireEqual(t, "outcome_count", s.countRows(allOutcomes), 8*levelZeroDepth)
}
