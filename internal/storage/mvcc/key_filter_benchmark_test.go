package mvcc

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkKeyFilterBuild measures both sources of the filter of a store with b.N keys.
func BenchmarkKeyFilterBuild(b *testing.B) {
	options := Options{Directory: b.TempDir(), MemtableBytes: memtableBytes, KeyFilterBytes: 4 << 30}
	store, err := Open(options)
	requireNoError(b, err)
	session, random, version := store.NewSession(), rand.New(rand.NewPCG(1, 1)), makeVersion(1, string(make([]byte, 70)))
	for range b.N {
		session.Insert(binary.BigEndian.AppendUint64(make([]byte, 0, 20), random.Uint64())[:20], version)
		session.Commit()
	}
	session.Close()
	requireNoError(b, store.Flush())
	requireNoError(b, store.Close())

	start := time.Now()
	store, err = Open(options)
	requireNoError(b, err)
	waitUntilFilterLoaded(store)
	b.ReportMetric(float64(time.Since(start))/float64(b.N), "restart-ns/key")
	store.filterBuilder.mutex.Lock() // The scan causes flushes, which request maintenance.
	store.keyFilter.Store(nil)
	start = time.Now()
	requireNoError(b, store.buildKeyFilter(float64(b.N), store.rewriteKeyLog))
	b.ReportMetric(float64(time.Since(start))/float64(b.N), "scan-ns/key")
	requireNoError(b, store.Close())
}
