package mvcc

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// BenchmarkKeyFilterRestart loads the full-size filter of each shape from a cold disk, just before it would be saved
// again. The store has that file and the later key log, but no rows. It needs 11 GB of disk. Run it with -benchtime 1x.
func BenchmarkKeyFilterRestart(b *testing.B) {
	// A transfer adds 8 versions and an outcome.
	const hashesPerTransfer = 9
	for _, shape := range storeShapes {
		b.Run(shape.name, func(b *testing.B) {
			options := Options{Directory: b.TempDir(), MemtableBytes: memtableBytes, KeyFilterBytes: int64(shape.memoryBytes / 4)}
			store := openStoreWithoutMerges(b, options)
			store.filterTask.run = func() {}
			filter := newKeyFilter(store.getFilterWordCount(float64(shape.storedBytes / storedBytesPerTransfer * hashesPerTransfer)))
			requireNoError(b, store.saveKeyFilter(filter))
			hashCount := int(filter.getAllocatedBytes() / filterBytesPerUnsavedHash)
			appendRandomKeyLog(b, store, hashCount)
			requireNoError(b, store.Close())
			evictPageCache(b, options.Directory)

			start := time.Now()
			store, err := Open(options)
			requireNoError(b, err)
			for !store.HasKeyFilter() {
				requireNoError(b, store.latch.GetError())
				time.Sleep(time.Millisecond)
			}
			b.ReportMetric(time.Since(start).Seconds(), "restart-s")
			b.ReportMetric(float64(store.GetStatistics().KeyFilterBytes)/1e9, "filter-GB")
			b.ReportMetric(float64(store.keyFilter.Load().keyCount.Load())/1e6, "million-added-keys")
			b.ReportMetric(0, "ns/op")
			requireNoError(b, store.Close())
		})
	}
}

func appendRandomKeyLog(b *testing.B, store *Store, hashCount int) {
	var rows writebuffer.Batch
	log := keyLogWriter{log: &store.keyLog, putRow: func(key, value []byte) { rows.PutRow(key, value) }}
	random, hashes := rand.New(rand.NewPCG(1, 1)), make([]filterHash, writebuffer.PrefetchCount)
	for range hashCount / len(hashes) {
		for index := range hashes {
			hashes[index] = filterHash(random.Uint64() >> (64 - 8*filterHashBytes))
		}
		log.addHashes(hashes)
		requireNoError(b, store.commitInBackground(&rows, nil))
	}
	requireNoError(b, store.Flush())
}
