package mvcc

import (
	"encoding/binary"
	"math"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
	"github.com/lemonfield-pay/parakv/internal/storage/pagecache"
)

// tableReadMeter counts the reads of tables.
type tableReadMeter struct {
	vfs.FS
	readCount, readBytes, prefetchCount atomic.Int64
}

type meteredTable struct {
	vfs.File
	meter *tableReadMeter
}

func (m *tableReadMeter) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(path, options...)
	if err != nil || !tablefs.IsTableName(path) {
		return file, err
	}
	return meteredTable{file, m}, nil
}

func (t meteredTable) ReadAt(buffer []byte, offset int64) (int, error) {
	t.meter.readCount.Add(1)
	t.meter.readBytes.Add(int64(len(buffer)))
	return t.File.ReadAt(buffer, offset)
}

func (t meteredTable) Prefetch(offset, length int64) error {
	t.meter.prefetchCount.Add(1)
	return t.File.Prefetch(offset, length)
}

// largeReadBenchmark is a part of the keys of a large store, with all of its runs, and with tables and blocks of full size.
type largeReadBenchmark struct {
	*scaledLedger
	shape     storeShape
	directory string
	meter     *tableReadMeter
	store     *Store
	session   *Session
}

// buildStore writes one old run with the remaining rows, and then the later runs of all tiers.
func (l *largeReadBenchmark) buildStore(b *testing.B) {
	store := openStoreWithoutMerges(b, Options{Directory: l.directory, MemtableBytes: memtableBytes, KeyFilterBytes: int64(l.shape.memoryBytes / 4 / l.scale)})
	session := store.NewSession()
	writeRun := func(target tier, transferCount int) {
		l.writeTransfers(session, transferCount, false)
		requireNoError(b, store.Flush())
		if target != upperTier {
			mergeIntoTier(b, store, upperTier, target)
		}
	}
	var runTransfers [tierCount]int
	runCounts, oldTransfers := l.shape.runCounts, l.shape.storedBytes/storedBytesPerTransfer/l.scale
	runCounts[lowerTier]--
	nextRunTransfers := nodeTransfersPerFlush / l.scale
	for source := range tierCount {
		runTransfers[source] = nextRunTransfers
		oldTransfers -= runCounts[source] * nextRunTransfers
		if runCounts[source] > 0 {
			nextRunTransfers *= int(tierPlan{}.getTargetDepth(getVersionSection(source)))
		}
	}
	l.createAccounts(session, 0, len(l.balanceTimestamps))
	writeRun(lowerTier, oldTransfers)
	for source := lowerTier; source >= upperTier; source-- {
		if source == firstMiddleTier {
			saveKeyFilter(b, store)
		}
		for range runCounts[source] {
			writeRun(source, runTransfers[source])
		}
	}
	session.Close()
	requireNoError(b, store.Close())
}

func evictPageCache(b *testing.B, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	requireNoError(b, err)
	for _, path := range paths {
		file, err := vfs.Default.Open(path)
		requireNoError(b, err)
		requireNoError(b, pagecache.EvictFile(file))
		requireNoError(b, file.Close())
	}
}

// restartStore reports the seconds until absent keys need few reads, and until the key filter exists. Both grow with the data.
func (l *largeReadBenchmark) restartStore(b *testing.B) {
	const batchKeyCount, maxBatchReadCount = 100, 75
	l.closeStore(b)
	evictPageCache(b, l.directory)
	start := time.Now()
	// The sizes are those that a server derives from its memory.
	l.store = newStore(Options{
		Directory: l.directory, FS: l.meter, MemtableBytes: uint64(memtableBytes / l.scale),
		CacheBytes: int64(l.shape.memoryBytes / 16 / l.scale), TableFilterBytes: int64(l.shape.memoryBytes / 8 / l.scale),
		KeyFilterBytes: int64(l.shape.memoryBytes / 4 / l.scale), PageCacheBytes: uint64(l.shape.memoryBytes / 2 / l.scale),
	})
	l.store.mergeTask.run = func() {}
	l.store.versionCache = newVersionCache(0) // Every balance is cold.
	requireNoError(b, l.store.openDatabase())
	l.session = l.store.NewSession()
	for isFast := false; !isFast && !l.store.HasKeyFilter(); {
		readCount := l.meter.readCount.Load()
		for range batchKeyCount {
			l.readAbsentKey(b)
		}
		isFast = l.meter.readCount.Load()-readCount <= maxBatchReadCount
	}
	b.ReportMetric(time.Since(start).Seconds()*float64(l.scale), "full-scale-s-to-few-reads")
	for !l.store.HasKeyFilter() {
		time.Sleep(time.Millisecond)
	}
	b.ReportMetric(time.Since(start).Seconds()*float64(l.scale), "full-scale-s-to-key-filter")
}

func (l *largeReadBenchmark) closeStore(b *testing.B) {
	if l.store != nil {
		l.session.Close()
		requireNoError(b, l.store.Close())
	}
}

func (l *largeReadBenchmark) readBalance(b *testing.B, account int) {
	requireEqual(b, "timestamp", l.session.PeekVersion(l.makeKey(balanceTable, account), hlc.MaxTimestamp).Timestamp, l.balanceTimestamps[account])
}

func (l *largeReadBenchmark) readAbsentKey(b *testing.B) {
	if l.session.PeekVersion(l.makeKey(absentTable, l.random.Int()), hlc.MaxTimestamp).Exists {
		b.Fatalf("key=%x exists, expected no version", l.key)
	}
}

// readStatement scans the latest entries of a busy account.
func (l *largeReadBenchmark) readStatement(b *testing.B) {
	const expectedRowCount = 20
	prefix := copyBytes(l.makeKey(entryTable, l.sampleBusyAccount()))
	span, rowCount := kv.Span{Start: prefix, End: binary.BigEndian.AppendUint32(prefix, math.MaxUint32)}, 0
	var preload Preload
	l.session.PlanRead(&preload, func(session *Session) {
		session.Scan(span, hlc.MaxTimestamp, true, func([]byte, kv.Version) bool {
			rowCount++
			return rowCount < expectedRowCount
		})
	})
	preload.Run()
	requireEqual(b, "row_count", rowCount, expectedRowCount)
}

// readBalances reads 8 balances as one request does.
func (l *largeReadBenchmark) readBalances(b *testing.B) {
	var accounts [8]int
	var preload Preload
	for index := range accounts {
		accounts[index] = l.sampleOccasionalAccount()
		l.session.PlanGet(&preload, l.makeKey(balanceTable, accounts[index]), hlc.MaxTimestamp)
	}
	preload.Run()
	l.session.UsePreload(&preload)
	for _, account := range accounts {
		l.readBalance(b, account)
	}
	l.session.UsePreload(nil)
}

// measureReads warms the store's caches with as many reads as it measures. The page cache stays cold.
func (l *largeReadBenchmark) measureReads(b *testing.B, name string, read func(*testing.B)) {
	const readsPerEviction = 50
	b.Run(name, func(b *testing.B) {
		for range b.N {
			read(b)
		}
		readCount, readBytes := l.meter.readCount.Load(), l.meter.readBytes.Load()
		b.ResetTimer()
		for index := range b.N {
			if index%readsPerEviction == 0 {
				b.StopTimer()
				evictPageCache(b, l.directory)
				b.StartTimer()
			}
			read(b)
		}
		b.ReportMetric(float64(l.meter.readCount.Load()-readCount)/float64(b.N), "reads/op")
		b.ReportMetric(float64(l.meter.readBytes.Load()-readBytes)/float64(b.N)/1e3, "read-KB/op")
	})
}

// BenchmarkLargeStoreReads counts the reads of tables, with the memory in proportion to the data.
// It needs 4 GB of disk. Run it with -benchtime 2000x.
func BenchmarkLargeStoreReads(b *testing.B) {
	for _, shape := range storeShapes {
		b.Run(shape.name, func(b *testing.B) {
			l := &largeReadBenchmark{scaledLedger: newScaledLedger(shape.readScale), shape: shape, directory: b.TempDir(), meter: &tableReadMeter{FS: vfs.Default}}
			l.buildStore(b)
			l.restartStore(b)
			defer l.closeStore(b)
			b.Logf("stored_bytes=%d run_count=%d", l.store.getLayout().byteCount, l.store.GetStatistics().SortedRunCount)
			b.Run("restart", func(b *testing.B) {
				l.restartStore(b)
				b.ReportMetric(0, "ns/op")
			})
			l.measureReads(b, "dormant_balance", func(b *testing.B) { l.readBalance(b, l.sampleDormantAccount()) })
			l.measureReads(b, "busy_balance", func(b *testing.B) { l.readBalance(b, l.sampleBusyAccount()) })
			l.measureReads(b, "absent_key", l.readAbsentKey)
			l.measureReads(b, "eight_balances", l.readBalances)
			l.measureReads(b, "statement", l.readStatement)
		})
	}
}
