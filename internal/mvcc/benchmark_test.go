package mvcc

import (
	"encoding/binary"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
)

const accountCount = 1_000_000

// ledgerVariant is one departure from the production configuration.
type ledgerVariant struct {
	name          string
	memtableBytes uint64
	cacheBytes    int64
	tunePebble    func(*pebble.Options)
	// skipsAbsentReads bounds the gain of any filter in front of Pebble.
	skipsAbsentReads bool
	reopensIterator  bool
	hasOneCacheSlot  bool
}

var ledgerVariants = []ledgerVariant{
	{name: "default"},
	{name: "no_absent_reads", skipsAbsentReads: true},
	{name: "no_version_cache", hasOneCacheSlot: true},
	{name: "iterator_per_read", reopensIterator: true},
	{name: "memtable_16MiB", memtableBytes: 16 << 20},
	{name: "memtable_64MiB", memtableBytes: 64 << 20},
	{name: "cache_32MiB", cacheBytes: 32 << 20},
	{name: "no_bloom", tunePebble: func(o *pebble.Options) { o.Levels[0].FilterPolicy = nil }},
	{name: "compression_fastest", tunePebble: func(o *pebble.Options) {
		o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	}},
	{name: "l0_threshold_4", tunePebble: func(o *pebble.Options) { o.L0CompactionThreshold = 4 }},
	{name: "l0_threshold_16", tunePebble: func(o *pebble.Options) { o.L0CompactionThreshold = 16 }},
	{name: "block_4KiB", tunePebble: func(o *pebble.Options) { o.Levels[0].BlockSize = 4 << 10 }},
	{name: "block_8KiB", tunePebble: func(o *pebble.Options) { o.Levels[0].BlockSize = 8 << 10 }},
	{name: "index_4KiB", tunePebble: func(o *pebble.Options) { o.Levels[0].IndexBlockSize = 4 << 10 }},
	{name: "columnar_blocks", tunePebble: func(o *pebble.Options) { o.FormatMajorVersion = pebble.FormatTableFormatV6 }},
	{name: "read_sampling", tunePebble: func(o *pebble.Options) { o.Experimental.ReadSamplingMultiplier = 0 }},
	{name: "unbuffered_writes", tunePebble: func(o *pebble.Options) { o.FS = o.FS.(bufferedFS).FS }},
	{name: "base_level_1GiB", tunePebble: func(o *pebble.Options) { o.LBaseMaxBytes = 1 << 30 }},
	{name: "no_flush_split", tunePebble: func(o *pebble.Options) { o.FlushSplitBytes = 1 << 30 }},
}

// ledgerWorkload issues the storage calls of transfers, summed over 3 replicas.
type ledgerWorkload struct {
	variant   ledgerVariant
	session   *Session
	random    *rand.Rand
	accounts  *rand.Zipf
	timestamp hlc.Timestamp
	// balanceTimestamps is the expected newest version of each account.
	balanceTimestamps []hlc.Timestamp
	key, value        []byte
}

func (w *ledgerWorkload) makeKey(kind string, id uint64) []byte {
	w.key = binary.BigEndian.AppendUint32(w.key[:0], uint32(id*0x9e3779b97f4a7c15>>32))
	w.key = binary.BigEndian.AppendUint64(append(w.key, kind...), id)
	return w.key
}

// putValue writes 100 bytes, of which 32 are incompressible.
func (w *ledgerWorkload) putValue(key []byte) {
	w.timestamp++
	for offset := 0; offset < 32; offset += 8 {
		binary.LittleEndian.PutUint64(w.value[offset:], w.random.Uint64())
	}
	w.session.Put(key, kv.Version{Timestamp: w.timestamp, Exists: true, Value: w.value})
}

func (w *ledgerWorkload) putBalance(account uint64) {
	w.putValue(w.makeKey("/balance/", account))
	w.balanceTimestamps[account] = w.timestamp
}

func (w *ledgerWorkload) checkNewestVersion(b *testing.B, key []byte, expected hlc.Timestamp) {
	if actual := w.session.Get(key, hlc.MaxTimestamp).Timestamp; actual != expected {
		b.Fatalf("key=%x has timestamp=%d, expected %d", key, actual, expected)
	}
	if w.variant.reopensIterator {
		w.session.Commit()
	}
}

func (w *ledgerWorkload) runTransfer(b *testing.B) {
	if !w.variant.skipsAbsentReads {
		for range 6 {
			w.checkNewestVersion(b, w.makeKey("/entry/", w.random.Uint64()), 0)
		}
	}
	for range 2 {
		account := w.accounts.Uint64()
		w.checkNewestVersion(b, w.makeKey("/balance/", account), w.balanceTimestamps[account])
	}
	for range 6 {
		w.putBalance(w.accounts.Uint64())
	}
	for range 18 {
		w.putValue(w.makeKey("/entry/", w.random.Uint64()))
	}
	for range 3 {
		id := kv.TransactionID{Deadline: w.timestamp, Nonce: w.random.Uint64()}
		w.session.PutOutcome(w.makeKey("/entry/", id.Nonce), id, w.timestamp)
	}
	w.session.Commit()
}

func readProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func waitUntilCompacted(b *testing.B, store *Store) {
	requireNoError(b, store.Flush())
	for store.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

// BenchmarkLedgerTransfer reports the process's CPU time per transfer, flushes
// and compactions included. The cost depends on the size of the store, so fix
// the count: -benchtime 200000x.
func BenchmarkLedgerTransfer(b *testing.B) {
	for _, variant := range ledgerVariants {
		b.Run(variant.name, func(b *testing.B) { runLedgerVariant(b, variant) })
	}
}

func runLedgerVariant(b *testing.B, variant ledgerVariant) {
	options := Options{Directory: b.TempDir(), MemtableBytes: variant.memtableBytes, CacheBytes: variant.cacheBytes}.applyDefaults()
	latch := newFailureLatch(options.Logger)
	pebbleOptions := makePebbleOptions(options, latch)
	if variant.tunePebble != nil {
		variant.tunePebble(pebbleOptions)
	}
	store, err := openStore(options, pebbleOptions, latch)
	requireNoError(b, err)
	if variant.hasOneCacheSlot {
		store.versionCache = newVersionCache(0)
	}
	random := rand.New(rand.NewPCG(1, 2))
	workload := ledgerWorkload{
		variant: variant, session: store.NewSession(), random: random, accounts: rand.NewZipf(random, 1.01, 1, accountCount-1),
		balanceTimestamps: make([]hlc.Timestamp, accountCount), value: make([]byte, 100),
	}
	for account := range uint64(accountCount) {
		workload.putBalance(account)
		if account%100 == 99 {
			workload.session.Commit()
		}
	}
	waitUntilCompacted(b, store)

	startCPUTime := readProcessCPUTime(b)
	var maxLatency time.Duration
	for b.Loop() {
		start := time.Now()
		workload.runTransfer(b)
		maxLatency = max(maxLatency, time.Since(start))
	}
	waitUntilCompacted(b, store)
	b.ReportMetric(float64((readProcessCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(maxLatency.Seconds()*1000, "max-ms")
	total := store.db.Metrics().Total()
	b.ReportMetric(float64(total.TablesSize>>20), "stored-MiB")
	b.ReportMetric(float64((total.TableBytesFlushed+total.TableBytesCompacted)>>20), "written-MiB")
	workload.session.Close()
	requireNoError(b, store.Close())
}

func BenchmarkOpenAndCloseInMemory(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		requireNoError(b, openSmallStore(b, vfs.NewCrashableMem()).Close())
	}
}
