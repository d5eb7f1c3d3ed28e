package mvcc

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// One node of 60, in a cluster with 50,000 transfers/s and 300 million accounts.
const (
	accountsPerNode        = 15_000_000
	nodeTransferRate       = 2500
	nodeTransfersPerFlush  = 3 * transfersPerCheckpoint
	storedBytesPerTransfer = 700
)

// storeShape is a node that the large benchmarks scale down.
type storeShape struct {
	name                     string
	storedBytes, memoryBytes int
	// runCounts is the mean depth of each tier in BenchmarkLargeStoreWrites, rounded.
	runCounts [tierCount]int
	// The benchmarks divide the data and the memory by these.
	readScale, writeScale int
}

var storeShapes = []storeShape{
	{name: "100GB", storedBytes: 100e9, memoryBytes: 16 << 30, runCounts: [tierCount]int{6, 3, 2, 0, 3}, readScale: 64, writeScale: 256},
	{name: "1TB", storedBytes: 1e12, memoryBytes: 32 << 30, runCounts: [tierCount]int{7, 3, 2, 3, 3}, readScale: 512, writeScale: 2048},
}

// ledgerTable is a kind of row of a scaledLedger.
type ledgerTable byte

const (
	balanceTable ledgerTable = iota
	entryTable
	// absentTable has no rows.
	absentTable
	// firstTransferTable and its successors have one row for each transfer.
	firstTransferTable
)

// scaledLedger writes one in scale of the accounts and transfers of a node. The first 5% of the accounts
// are busy and get half of the balance updates. The last 20% are dormant and get none.
type scaledLedger struct {
	scale, transferCount int
	random               *rand.Rand
	valueSource          *rand.ChaCha8
	// balanceTimestamps has the newest version of each account.
	balanceTimestamps []hlc.Timestamp
	key               []byte
	value             [100]byte
}

func newScaledLedger(scale int) *scaledLedger {
	return &scaledLedger{
		scale: scale, random: rand.New(rand.NewPCG(1, 1)), valueSource: rand.NewChaCha8([32]byte{}),
		balanceTimestamps: make([]hlc.Timestamp, accountsPerNode/scale),
	}
}

func (l *scaledLedger) getTimestamp() hlc.Timestamp {
	const startMicroseconds = 1_800_000_000_000_000
	return hlc.MakeTimestamp(startMicroseconds+uint64(l.transferCount*l.scale)*1e6/nodeTransferRate, 0)
}

// makeKey returns 20 bytes that start with a hash. They are valid until the next call.
func (l *scaledLedger) makeKey(table ledgerTable, id int) []byte {
	l.key = binary.BigEndian.AppendUint64(append(append(l.key[:0], "hashledger/"...), byte(table)), uint64(id))
	binary.BigEndian.PutUint32(l.key, uint32(xxhash.Sum64(l.key)))
	return l.key
}

func (l *scaledLedger) makeRandomVersion(valueBytes int) kv.Version {
	_, _ = l.valueSource.Read(l.value[:valueBytes]) // It never fails.
	return kv.Version{Timestamp: l.getTimestamp(), Exists: true, Value: l.value[:valueBytes]}
}

func (l *scaledLedger) sampleAccount(startPercent, endPercent int) int {
	start, end := len(l.balanceTimestamps)*startPercent/100, len(l.balanceTimestamps)*endPercent/100
	return start + l.random.IntN(end-start)
}

func (l *scaledLedger) sampleBusyAccount() int       { return l.sampleAccount(0, 5) }
func (l *scaledLedger) sampleOccasionalAccount() int { return l.sampleAccount(5, 80) }
func (l *scaledLedger) sampleDormantAccount() int    { return l.sampleAccount(80, 100) }

func (l *scaledLedger) createAccounts(session *Session, start, end int) {
	for account := start; account < end; account++ {
		session.Insert(l.makeKey(balanceTable, account), l.makeRandomVersion(8))
		l.balanceTimestamps[account] = l.getTimestamp()
		session.Commit()
	}
}

// writeTransfers gives each transfer two balances with their entries, an idempotency key, a fee and two audit rows.
func (l *scaledLedger) writeTransfers(session *Session, transferCount int, hasOutcomes bool) {
	for range transferCount {
		l.transferCount++
		for _, account := range [...]int{l.sampleBusyAccount(), l.sampleOccasionalAccount()} {
			session.Put(l.makeKey(balanceTable, account), l.makeRandomVersion(8))
			l.balanceTimestamps[account] = l.getTimestamp()
			l.key = binary.BigEndian.AppendUint32(l.makeKey(entryTable, account), uint32(l.transferCount))
			session.Insert(l.key, l.makeRandomVersion(100))
		}
		for index, valueBytes := range [...]int{32, 3, 100, 100} {
			session.Insert(l.makeKey(firstTransferTable+ledgerTable(index), l.transferCount), l.makeRandomVersion(valueBytes))
		}
		if hasOutcomes {
			session.PutOutcome(l.key, kv.TransactionID{Deadline: l.getTimestamp(), Nonce: l.random.Uint64()}, l.getTimestamp())
		}
		session.Commit()
	}
}

// openStoreWithoutMerges returns a store that merges only when the caller runs a step, and paces nothing.
func openStoreWithoutMerges(t testReporter, options Options) *Store {
	options.MergesSynchronously = true
	store := newStore(options)
	store.mergeTask.run = func() {}
	requireNoError(t, store.openDatabase())
	store.SuspendFlushPacing()
	return store
}

// makeEqualSpans divides all keys by their first byte.
func makeEqualSpans(spanCount int) CompleteSpans {
	owner := CompleteSpans{Spans: make([]kv.Span, spanCount), Complete: hlc.MaxTimestamp}
	for index := 1; index < spanCount; index++ {
		boundary := []byte{byte(index * 256 / spanCount)}
		owner.Spans[index-1].End, owner.Spans[index].Start = boundary, boundary
	}
	return owner
}

func mergeIntoLowerTier(t testReporter, store *Store, source tier) {
	mergeIntoTier(t, store, source, lowerTier)
}

// mergeIntoTier turns all versions of source into one run of target.
func mergeIntoTier(t testReporter, store *Store, source, target tier) {
	for rest := sections[lowerSection].keys; !rest.IsEmpty() && store.getLayout().hasTables(source, rest); {
		var err error
		rest.Lower, err = store.newMergeStep(source, target).mergeBounds(rest)
		requireNoError(t, err)
	}
}
