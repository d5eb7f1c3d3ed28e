package mvcc

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// The buffer is large enough for chunks, tables and entries outside Go's heap.
func TestLargeBuffersReadCorrectlyAndReturnAllTheirMemory(t *testing.T) {
	const keyCount, rowCount, roundCount = 50_000, 70_000, 3
	store, err := Open(Options{Directory: "store", FS: vfs.NewMem(), CacheBytes: 64 << 20, MemtableBytes: 32 << 20})
	requireNoError(t, err)
	session, pool := store.NewSession(), store.pool
	makeKey := func(timestamp hlc.Timestamp) []byte {
		return binary.LittleEndian.AppendUint32(nil, uint32(timestamp%keyCount))
	}
	makeExpected := func(timestamp hlc.Timestamp) kv.Version { return makeVersion(timestamp, string(makeKey(timestamp/2))) }
	var newest hlc.Timestamp
	for range roundCount {
		// An open view delays the recycling of sorted runs.
		view := store.openView()
		for range rowCount {
			newest++
			session.Put(makeKey(newest), makeExpected(newest))
			session.Commit()
		}
		view.closeView()
		pool.ReleaseBlocks(time.Now())
		runtime.GC()
		for at := hlc.Timestamp(1); at <= newest; at += 997 {
			requireEqual(t, "version", session.Get(makeKey(at), at), makeExpected(at))
		}
		requireNoError(t, store.Flush())
	}
	session.Close()
	requireNoError(t, store.Close())
	store.buffers.Load().UnpinBuffers()
	pool.ReleaseBlocks(time.Now().Add(time.Hour))
	requireEqual(t, "mapping_count", pool.CountMappings(), 0)
}

func TestPeekOfABufferedVersionDoesNotAllocate(t *testing.T) {
	if invariants.Enabled {
		t.Skip("PeekVersion copies the value in order to poison it")
	}
	store, session := openTestSession(t, vfs.NewMem())
	store.background.stopGoroutines()
	key := []byte("key")
	session.Put(key, makeVersion(1, "old"))
	session.Put(key, makeVersion(2, "new"))
	requireEqual(t, "allocation_count", testing.AllocsPerRun(1000, func() {
		session.PrefetchKey(key)
		if string(session.PeekVersion(key, 1).Value) != "old" || string(session.PeekVersion(key, 2).Value) != "new" {
			t.Fatal("a peeked value differs from the written one")
		}
	}), 0)
}

func TestPrefetchDoesNotCommitTheBatch(t *testing.T) {
	store, session := openTestSession(t, vfs.NewMem())
	session.PutMetadata([]byte("name"), []byte("value"))
	session.PrefetchKey([]byte("key"))
	_, found, err := store.GetMetadata([]byte("name"))
	requireNoError(t, err)
	requireEqual(t, "found", found, false)
}

func TestIdleStoreReleasesItsSpareMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, err := Open(Options{Directory: "store", FS: vfs.NewMem(), MemtableBytes: 1 << 20})
		requireNoError(t, err)
		requireNoError(t, store.Flush())
		pool := store.pool
		time.Sleep(2 * spareCheckInterval) // Virtual time, as below.
		requireEqual(t, "has_free_blocks", pool.ReleaseBlocks(time.Time{}), true)
		time.Sleep(2 * spareRetention)
		requireEqual(t, "has_free_blocks", pool.ReleaseBlocks(time.Time{}), false)
		requireNoError(t, store.Close())
	})
}

// The limit is that of docs/design/storage.md. All parts are small enough for Go's heap, except that a build with cgo has the block cache outside it.
func TestMemoryStaysWithinItsLimitsWhileTheDataGrows(t *testing.T) {
	const roundCount, keysPerRound, valueBytes, bytesPerTable = 8, 60_000, 100, 32 << 10
	options := Options{Directory: t.TempDir(), MemtableBytes: 4 << 20, CacheBytes: 2 << 20, KeyFilterBytes: 512 << 10, MergesSynchronously: true}
	measureHeap := func() int64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.GC() // The second collection empties each sync.Pool.
		runtime.ReadMemStats(&memory)
		return int64(memory.HeapAlloc)
	}
	initialBytes, random := measureHeap(), rand.New(rand.NewPCG(1, 1))
	store, err := Open(options)
	requireNoError(t, err)
	session := store.NewSession()
	fixedBytes := 5*int64(options.MemtableBytes)/2 + options.CacheBytes + options.CacheBytes/versionCacheDivisor + 2*options.KeyFilterBytes
	for round := 1; round <= roundCount; round++ {
		for index := range keysPerRound {
			key := binary.BigEndian.AppendUint64(nil, random.Uint64())
			requireEqual(t, "exists", index%10 == 0 && session.Get(key, 1).Exists, false)
			session.Insert(key, makeVersion(1, testcheck.MakeRandomText(round*keysPerRound+index, valueBytes)))
			if session.Commit(); store.buffers.Load().Active.GetFillRatio() >= imminentFillRatio {
				requireNoError(t, store.Flush())
			}
		}
		_, err := store.EstimateSpanBytes(kv.Span{})
		requireNoError(t, err)
		tableCount := int64(len(store.getLayout().tables))
		if heapBytes, limitBytes := measureHeap()-initialBytes, fixedBytes+tableCount*bytesPerTable; heapBytes > limitBytes {
			t.Errorf("heap_bytes=%d with table_count=%d after round=%d, expected at most limit_bytes=%d", heapBytes, tableCount, round, limitBytes)
		}
	}
	requireEqual(t, "filter_bytes", int64(store.GetStatistics().KeyFilterBytes), options.KeyFilterBytes)
	session.Close()
	requireNoError(t, store.Close())
}
