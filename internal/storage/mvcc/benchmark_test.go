package mvcc

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// One node of nine, at 100,000 transfers/s over 1M accounts.
const (
	sessionCount       = 2
	transfersPerSecond = 100_000 / 9
	accountsPerSession = 1_000_000 / 3 / sessionCount
	transfersPerPass   = 4
	// transfersPerCheckpoint write 128 MiB of log.
	transfersPerCheckpoint = 26_000
	memtableBytes          = 128 << 20
)

// ledgerVariant is one departure from the production configuration.
type ledgerVariant struct {
	name      string
	tuneStore func(*Store)
	// isUniform selects accounts without skew.
	isUniform bool
	// keyPrefix precedes the random bytes of every key.
	keyPrefix string
	// scansPerPass is the number of scans of 10 rows.
	scansPerPass int
	// transfersPerSecond replaces the default rate.
	transfersPerSecond int
	// hotVersionsPerPass are added to one key per session.
	hotVersionsPerPass int
	// retention enables garbage collection.
	retention time.Duration
	// scaleDivisor shrinks the buffers, so that a store has the shape of one that many times as large.
	scaleDivisor int
}

var ledgerVariants = []ledgerVariant{
	{name: "default"},
	{name: "peak", transfersPerSecond: 185_000 / 9},
	{name: "uniform", isUniform: true},
	{name: "common_prefix", keyPrefix: "ledger/rows/"},
	{name: "scans", scansPerPass: 1},
	{name: "no_key_filter", tuneStore: func(s *Store) { s.filterTask.run = func() {} }},
	{name: "no_version_cache", tuneStore: func(s *Store) { s.versionCache = newVersionCache(0) }},
	{name: "sustained", transfersPerSecond: 50_000 / 9, retention: time.Hour},
	{name: "short_retention", transfersPerSecond: 50_000 / 9, retention: time.Minute},
	// Within a minute, each hot key gets as many versions as 6,000/s give in half an hour.
	{name: "hot_keys", transfersPerSecond: 50_000 / 9, retention: time.Minute, hotVersionsPerPass: 260},
	{name: "scaled", transfersPerSecond: 50_000 / 9, retention: time.Minute, scaleDivisor: 16},
}

// ledgerWorkload issues the storage calls of one event loop. A node writes as
// many rows as 3 replicas of its share of the transfers, and reads for 1.
type ledgerWorkload struct {
	variant   ledgerVariant
	session   *Session
	number    uint64
	random    *rand.Rand
	accounts  *rand.Zipf
	timestamp hlc.Timestamp
	// balanceTimestamps is the expected newest version of each account.
	balanceTimestamps []hlc.Timestamp
	key, value        []byte
	passNanoseconds   *hdrhistogram.Histogram
}

func newLedgerWorkload(store *Store, variant ledgerVariant, number uint64) *ledgerWorkload {
	random := rand.New(rand.NewPCG(1, number))
	w := &ledgerWorkload{
		variant: variant, session: store.NewSession(), number: number, random: random,
		accounts:          rand.NewZipf(random, 1.01, 1, accountsPerSession/3-1),
		balanceTimestamps: make([]hlc.Timestamp, accountsPerSession), value: make([]byte, 104),
		passNanoseconds: hdrhistogram.New(1, int64(time.Minute), 2),
	}
	w.timestamp = getWallTimestamp()
	for account := range uint64(accountsPerSession) {
		w.putBalance(account)
		w.session.Commit()
	}
	return w
}

func (w *ledgerWorkload) makeKey(id uint64) []byte {
	w.key = binary.BigEndian.AppendUint32(append(w.key[:0], w.variant.keyPrefix...), uint32((id*sessionCount+w.number)*0x9e3779b97f4a7c15>>32))
	w.key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(w.key, w.number), id)
	return w.key
}

func (w *ledgerWorkload) makeNextVersion(valueBytes int) kv.Version {
	w.timestamp++
	for offset := 0; offset < valueBytes; offset += 8 {
		binary.LittleEndian.PutUint64(w.value[offset:], w.random.Uint64())
	}
	return kv.Version{Timestamp: w.timestamp, Exists: true, Value: w.value[:valueBytes]}
}

func (w *ledgerWorkload) putBalance(account uint64) {
	w.session.Put(w.makeKey(account), w.makeNextVersion(8))
	w.balanceTimestamps[account] = w.timestamp
}

// sampleAccount returns one of the accounts of a replica, of which the first leads.
func (w *ledgerWorkload) sampleAccount(replica uint64) uint64 {
	if w.variant.isUniform {
		return 3*w.random.Uint64N(accountsPerSession/3) + replica
	}
	return 3*w.accounts.Uint64() + replica
}

func (w *ledgerWorkload) checkNewestVersion(b *testing.B, id uint64, expected hlc.Timestamp) {
	if actual := w.session.PeekVersion(w.makeKey(id), hlc.MaxTimestamp).Timestamp; actual != expected {
		b.Errorf("key=%x has timestamp=%d, expected %d", w.key, actual, expected)
	}
}

func (w *ledgerWorkload) runPass(b *testing.B) {
	// A transfer reads 2 balances and 6 absent keys.
	var ids [8 * transfersPerPass]uint64
	var expected [len(ids)]hlc.Timestamp
	for index := range ids {
		if ids[index] = w.random.Uint64(); index%4 == 0 {
			ids[index] = w.sampleAccount(0)
			expected[index] = w.balanceTimestamps[ids[index]]
		}
	}
	for _, id := range ids {
		w.session.PrefetchKey(w.makeKey(id))
	}
	for index, id := range ids {
		w.checkNewestVersion(b, id, expected[index])
	}
	for range w.variant.scansPerPass {
		rowCount := 0
		w.session.Scan(kv.Span{Start: w.makeKey(w.random.Uint64())}, w.timestamp, false, func([]byte, kv.Version) bool {
			rowCount++
			return rowCount < 10
		})
	}
	for range w.variant.hotVersionsPerPass {
		w.putBalance(0)
	}
	for replica := range uint64(3 * transfersPerPass) {
		w.putBalance(w.sampleAccount(replica % 3))
		w.putBalance(w.sampleAccount(replica % 3))
		for _, valueBytes := range [...]int{32, 3, 100, 100, 100, 100} {
			w.session.Insert(w.makeKey(w.random.Uint64()), w.makeNextVersion(valueBytes))
		}
		id := kv.TransactionID{Deadline: w.timestamp, Nonce: w.random.Uint64()}
		w.session.PutOutcome(w.makeKey(id.Nonce), id, w.timestamp)
	}
	w.session.Commit()
}

func (w *ledgerWorkload) runTransfers(b *testing.B, transferCount int) {
	defer w.session.Close()
	start := time.Now()
	for index := 0; index < transferCount; index += transfersPerPass {
		time.Sleep(time.Until(start.Add(time.Duration(index) * sessionCount * time.Second / time.Duration(w.variant.transfersPerSecond))))
		passStart := time.Now()
		w.timestamp = max(w.timestamp, getWallTimestamp())
		w.runPass(b)
		_ = w.passNanoseconds.RecordValue(int64(time.Since(passStart)))
	}
}

func getWallTimestamp() hlc.Timestamp { return hlc.MakeTimestamp(uint64(time.Now().UnixMicro()), 0) }

func runPeriodically(stop <-chan struct{}, interval time.Duration, run func()) {
	for ticks := time.Tick(interval); ; run() {
		select {
		case <-stop:
			return
		case <-ticks:
		}
	}
}

func collectPeriodically(b *testing.B, store *Store, retention time.Duration, stop <-chan struct{}) {
	runPeriodically(stop, retention/2, func() {
		horizon := getWallTimestamp().Add(-retention)
		collection := store.StartCollection(horizon, horizon)
		requireNoError(b, errors.Join(store.Flush(), collection.PublishSpans([]CompleteSpans{wholeStore})))
	})
}

// writeCheckpoints writes metadata and flushes periodically, until stop is closed.
func writeCheckpoints(b *testing.B, store *Store, variant ledgerVariant, stop <-chan struct{}) {
	session, image := store.NewSession(), []byte(testcheck.MakeRandomText(0, 256<<10/variant.scaleDivisor))
	defer session.Close()
	runPeriodically(stop, transfersPerCheckpoint*time.Second/time.Duration(variant.transfersPerSecond*variant.scaleDivisor), func() {
		for group := range byte(8) {
			session.PutMetadata([]byte{group}, image)
		}
		session.Commit()
		if err := store.Flush(); err != nil {
			b.Error(err)
		}
	})
}

func readProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// logIntervals shows with -v how even the background work is.
func logIntervals(b *testing.B, store *Store, stop <-chan struct{}) {
	const interval = 10 * time.Second
	previous, previousCPUTime := store.GetStatistics(), readProcessCPUTime(b)
	runPeriodically(stop, interval, func() {
		current, cpuTime := store.GetStatistics(), readProcessCPUTime(b)
		b.Logf("cores=%.2f stored_mib=%d flushed_mib=%d compacted_mib=%d sorted_runs=%d debt_mib=%d garbage_mib=%d false_positives=%d stalls=%d",
			float64(cpuTime-previousCPUTime)/float64(interval), store.getLayout().byteCount>>20, (current.FlushedBytes-previous.FlushedBytes)>>20,
			(current.CompactedBytes-previous.CompactedBytes)>>20, current.SortedRunCount, current.CompactionDebtBytes>>20, current.GarbageBytes>>20,
			current.FilterFalsePositiveCount-previous.FilterFalsePositiveCount, current.WriteStallCount)
		previous, previousCPUTime = current, cpuTime
	})
}

// BenchmarkLedgerNode runs at a fixed rate. It reports the process's CPU time per
// transfer, flushes and compactions included, and the duration of the loops'
// passes. The cost depends on the size of the store, so fix the count:
// -benchtime 666666x is 60 s.
func BenchmarkLedgerNode(b *testing.B) {
	for _, variant := range ledgerVariants {
		b.Run(variant.name, func(b *testing.B) { runLedgerVariant(b, variant) })
	}
}

func runLedgerVariant(b *testing.B, variant ledgerVariant) {
	variant.transfersPerSecond, variant.scaleDivisor = cmp.Or(variant.transfersPerSecond, transfersPerSecond), cmp.Or(variant.scaleDivisor, 1)
	store := newStore(Options{Directory: b.TempDir(), MemtableBytes: memtableBytes / uint64(variant.scaleDivisor), CacheBytes: 512 << 20, KeyFilterBytes: 4 << 30})
	if variant.tuneStore != nil {
		variant.tuneStore(store)
	}
	requireNoError(b, store.openDatabase())
	store.StartScrub()
	var workloads []*ledgerWorkload
	for number := range uint64(sessionCount) {
		workloads = append(workloads, newLedgerWorkload(store, variant, number))
	}
	requireNoError(b, store.Flush())

	startCPUTime, stop := readProcessCPUTime(b), make(chan struct{})
	var loops, tasks sync.WaitGroup
	tasks.Go(func() { writeCheckpoints(b, store, variant, stop) })
	if variant.retention > 0 {
		tasks.Go(func() { collectPeriodically(b, store, variant.retention, stop) })
	}
	tasks.Go(func() { logIntervals(b, store, stop) })
	for _, workload := range workloads {
		loops.Go(func() { workload.runTransfers(b, b.N/sessionCount) })
	}
	start := time.Now()
	loops.Wait()
	b.ReportMetric(float64(b.N)/time.Since(start).Seconds(), "transfers/s")
	b.ReportMetric(float64((readProcessCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
	statistics := store.GetStatistics()
	close(stop)
	tasks.Wait()

	b.ReportAllocs()
	passes := workloads[0].passNanoseconds
	for _, workload := range workloads[1:] {
		passes.Merge(workload.passNanoseconds)
	}
	b.ReportMetric(passes.Mean()/transfersPerPass/1000, "loop-µs/op")
	b.ReportMetric(float64(passes.ValueAtQuantile(99))/1000, "pass-p99-µs")
	b.ReportMetric(float64(passes.ValueAtQuantile(99.9))/1000, "pass-p99.9-µs")
	b.ReportMetric(float64(passes.Max())/1000, "pass-max-µs")
	b.ReportMetric(float64(store.getLayout().byteCount>>20), "stored-MiB")
	b.ReportMetric(1+float64(statistics.CompactedBytes)/float64(statistics.FlushedBytes), "write-amplification")
	requireNoError(b, store.Close())
}

func BenchmarkOpenAndCloseInMemory(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		requireNoError(b, openSmallStore(b, vfs.NewCrashableMem()).Close())
	}
}
