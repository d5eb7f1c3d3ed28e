package mvcc

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// Each round opens the tables of the previous one with the other setting.
func TestTablesAreCompressedUnlessDisabled(t *testing.T) {
	const keyCount, valueBytes = 1000, 1000
	fs, version := vfs.NewMem(), makeVersion(1, strings.Repeat("v", valueBytes))
	for round, isDisabled := range []bool{false, true, false} {
		store, err := Open(Options{Directory: "store", FS: fs, DisablesCompression: isDisabled})
		requireNoError(t, err)
		session, start, end := store.NewSession(), round*keyCount, (round+1)*keyCount
		for index := start; index < end; index++ {
			session.Insert(makeNumberedKey(index), version)
		}
		session.Commit()
		requireNoError(t, store.Flush())
		byteCount, err := store.EstimateSpanBytes(kv.Span{Start: makeNumberedKey(start)})
		requireNoError(t, err)
		if isDisabled && byteCount < keyCount*valueBytes*9/10 || !isDisabled && byteCount > keyCount*valueBytes/5 {
			t.Errorf("stored_bytes=%d for value_bytes=%d in total, with is_disabled=%t", byteCount, keyCount*valueBytes, isDisabled)
		}
		for index := range end {
			requireEqual(t, "version", session.Get(makeNumberedKey(index), 1), version)
		}
		session.Close()
		requireNoError(t, store.Close())
	}
}

func TestSpanEstimatesAgreeBeforeAndAfterAFlush(t *testing.T) {
	const keyCount, valueBytes = 4000, 1000
	store, err := Open(Options{Directory: "store", FS: vfs.NewMem()})
	requireNoError(t, err)
	session := store.NewSession()
	defer func() {
		session.Close()
		requireNoError(t, store.Close())
	}()
	// The squares make the keys sparse at one end, so the middle of the key space is not the median.
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "ledger/accounts/%012d", index*index) }
	for index := range keyCount {
		session.Put(formatKey(index), kv.Version{Timestamp: 1, Exists: true, Value: []byte(testcheck.MakeRandomText(index, valueBytes))})
	}
	session.Commit()
	for _, phase := range []string{"buffered", "flushed"} {
		span := kv.Span{Start: formatKey(1000), End: formatKey(3000)}
		byteCount, err := store.EstimateSpanBytes(span)
		requireNoError(t, err)
		if expected := uint64(2000 * valueBytes); byteCount < expected*9/10 || byteCount > expected*12/10 {
			t.Errorf("%s: bytes=%d, expected about %d", phase, byteCount, expected)
		}
		middle, err := store.FindMiddleKey(span)
		requireNoError(t, err)
		if !(kv.Span{Start: formatKey(1850), End: formatKey(2150)}).Contains(middle) {
			t.Errorf("%s: middle=%q, expected about %q", phase, middle, formatKey(2000))
		}
		middle, err = store.FindMiddleKey(kv.MakePointSpan(formatKey(7)))
		if err != nil || middle != nil {
			t.Errorf("%s: a span of one key has middle=%q error=%v", phase, middle, err)
		}
		requireNoError(t, store.Flush())
	}
}

// The tables have more blocks than a sample, and merges leave parts of them in both tiers.
func TestSpanEstimatesAddUpAndReadEachIndexOnce(t *testing.T) {
	const spanCount, keysPerSpan, roundCount, valueBytes = 10, 600, 6, 1000
	var readCount atomic.Int64
	store, err := Open(Options{Directory: "store", MemtableBytes: 32 << 20, MergesSynchronously: true, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))})
	requireNoError(t, err)
	session := store.NewSession()
	for round := 1; round <= roundCount; round++ {
		for index := range spanCount * keysPerSpan {
			session.Insert(makeNumberedKey(index*roundCount+round-1), makeVersion(1, testcheck.MakeRandomText(index*roundCount+round, valueBytes)))
		}
		session.Commit()
		requireNoError(t, store.Flush())
		totalBytes, err := store.EstimateSpanBytes(kv.Span{})
		requireNoError(t, err)
		readCount.Store(0)
		for index := range spanCount {
			byteCount, err := store.EstimateSpanBytes(kv.Span{Start: makeNumberedKey(index * keysPerSpan * roundCount), End: makeNumberedKey((index + 1) * keysPerSpan * roundCount)})
			if expected := uint64(round * keysPerSpan * valueBytes); err != nil || byteCount < expected*9/10 || byteCount > expected*115/100 {
				t.Errorf("round=%d: bytes=%d and error=%v for span_index=%d, expected about %d", round, byteCount, err, index, expected)
			}
			totalBytes -= byteCount
		}
		requireEqual(t, "uncounted_bytes", totalBytes, 0)
		requireEqual(t, "read_count", readCount.Load(), 0)
	}
	session.Close()
	requireNoError(t, store.Close())
}

// Only the race detector fails this test without Store.annotationMutex.
func TestEstimatesOfNewTablesMayRunConcurrently(t *testing.T) {
	store, session := openTestSession(t, vfs.NewMem())
	for index := range 100 {
		session.Insert(makeNumberedKey(index), makeVersion(1, "value"))
		session.Commit()
		requireNoError(t, store.Flush())
		var estimates sync.WaitGroup
		estimates.Go(func() { store.countPinnedTableBytes() })
		for range 3 {
			estimates.Go(func() {
				if byteCount, err := store.estimateVersionBytes(rowcodec.AllVersions); byteCount == 0 || err != nil {
					t.Errorf("table_bytes=%d and error=%v, expected a size above 0", byteCount, err)
				}
				if byteCount, err := store.EstimateSpanBytes(kv.Span{}); byteCount == 0 || err != nil {
					t.Errorf("byte_count=%d and error=%v, expected a size above 0", byteCount, err)
				}
			})
		}
		estimates.Wait()
	}
}
