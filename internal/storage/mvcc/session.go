package mvcc

import (
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// Session reads and writes for one event loop. Writes collect in one atomic
// batch. A read commits the batch first, so a caller must not read between
// writes that have to be atomic.
//
// A read sees every batch that any session committed before it began. It may
// see a part of a concurrent batch, so sessions touch disjoint keys.
// The caller owns all returned bytes, except those of PeekVersion.
// A failure panics with a *StorageError.
type Session struct {
	store *Store
	batch writebuffer.Batch
	// pinned is the buffers of the point reads since the last Commit, or nil.
	pinned *writebuffer.Set
	// tableLookup serves point reads. It pins its tables on use, and until they are replaced.
	tableLookup tableLookup
	keyBuffer   []byte
	valueBuffer []byte
	// cachedRow backs a result of FindRow.
	cachedRow cachedRow
	// peekedValue is the latest value of PeekVersion in a build with invariants.
	peekedValue []byte
	// While isPlanning is set, a read of Pebble only sets needsTables.
	isPlanning, needsTables bool
	// isPrefetched is set if the present lookup was started earlier, so that its wait says nothing about the disk.
	isPrefetched bool
	// filterNegativeCount is added to the store's counter by Commit.
	filterNegativeCount uint64
	// recording receives the rows that are read from Pebble, and preload supplies them.
	recording, preload *Preload
	// scanRecorder is recording for scans.
	scanRecorder *Preload
}

// NewSession returns a session, which must be closed before the store.
func (s *Store) NewSession() *Session { return &Session{store: s} }

// Put writes a version, or a deletion if it does not exist. It is idempotent,
// and versions may arrive in any timestamp order.
func (s *Session) Put(key []byte, version kv.Version) { s.putVersion(key, version) }

// Insert is Put for a key that does not exist just below the version's timestamp.
// Garbage collection then expects no garbage from it.
func (s *Session) Insert(key []byte, version kv.Version) { s.putVersion(key, version).SetInsertion() }

func (s *Session) putVersion(key []byte, version kv.Version) rowcodec.Row {
	s.keyBuffer = rowcodec.AppendVersionKey(s.keyBuffer[:0], key, version.Timestamp)
	s.valueBuffer = rowcodec.AppendVersionValue(s.valueBuffer[:0], version)
	return s.batch.PutRow(s.keyBuffer, s.valueBuffer)
}

// PutOutcome writes the outcome of a transaction. It belongs to the span that
// contains recordKey, which may be empty.
func (s *Session) PutOutcome(recordKey []byte, id kv.TransactionID, commitTimestamp hlc.Timestamp) {
	s.keyBuffer = rowcodec.AppendOutcomeKey(s.keyBuffer[:0], s.store.getOutcomePeriod(id.Deadline), recordKey, id)
	s.valueBuffer = rowcodec.AppendOutcomeValue(s.valueBuffer[:0], commitTimestamp)
	s.batch.PutRow(s.keyBuffer, s.valueBuffer)
}

// PutMetadata writes a metadata key.
func (s *Session) PutMetadata(key, value []byte) {
	s.keyBuffer = rowcodec.AppendPrefix(s.keyBuffer[:0], rowcodec.KeyspaceMetadata, key)
	s.batch.PutRow(s.keyBuffer, value)
}

// DeleteMetadata removes a metadata key.
func (s *Session) DeleteMetadata(key []byte) {
	s.keyBuffer = rowcodec.AppendPrefix(s.keyBuffer[:0], rowcodec.KeyspaceMetadata, key)
	s.batch.DeleteRow(s.keyBuffer)
}

// ClearSpans removes the versions of spans. Their outcomes remain until they expire.
func (s *Session) ClearSpans(spans []kv.Span) {
	if keys := rowcodec.MakeVersionBounds(spans); len(keys) > 0 {
		s.InterruptCollection(spans)
		s.batch.ClearSpans(keys)
	}
}

// InterruptCollection keeps merges from dropping versions of spans until the next Collection. It also ends all imports.
func (s *Session) InterruptCollection(spans []kv.Span) {
	s.store.revocations.appendSpans(spans)
	s.store.clearCount.Add(1)
}

// Commit makes the batch visible, not durable, and releases obsolete tables. It
// is nearly free when idle.
func (s *Session) Commit() {
	s.commitWrites()
	s.unpinBuffers()
	s.unpinStaleTables()
	if s.filterNegativeCount > 0 {
		s.store.counters.filterNegativeCount.Add(s.filterNegativeCount)
		s.filterNegativeCount = 0
	}
	s.store.latch.PanicOnError(nil)
}

func (s *Session) commitWrites() {
	invariants.PoisonBytes(s.peekedValue)
	if s.batch.CountOperations() > 0 {
		err := s.store.commitBatch(&s.batch, nil)
		s.batch.ResetOperations()
		s.store.latch.PanicOnError(err)
	}
}

// Close discards the uncommitted writes. It never panics: Store.Close reports a failure.
func (s *Session) Close() {
	s.unpinBuffers()
	s.unpinTables()
}
