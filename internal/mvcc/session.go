package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
)

// Session reads and writes for one event loop. Writes buffer in one atomic
// batch. A read commits the batch first, so a caller must not read between
// writes that have to be atomic.
//
// Point reads share one iterator until the next commit, and until then may miss
// the writes of other sessions; sessions must therefore touch disjoint keys. A
// key may move to another session once both have called Commit.
// The caller owns all returned bytes. A failure panics with a *StorageError.
type Session struct {
	store *Store
	batch *pebble.Batch
	// iterator is nil until the first point read after a commit.
	iterator    *pebble.Iterator
	keyBuffer   []byte
	valueBuffer []byte
}

// NewSession returns a session, which must be closed before the store.
func (s *Store) NewSession() *Session { return &Session{store: s, batch: s.db.NewBatch()} }

// Get returns the newest version of key at or below at, which may be a
// deletion, or the zero Version if there is none.
func (s *Session) Get(key []byte, at hlc.Timestamp) kv.Version {
	s.commitWrites()
	if version, found := s.store.versionCache.getVersion(key, at); found {
		s.store.latch.panicOnError(nil)
		return version
	}
	s.keyBuffer = appendVersionKey(s.keyBuffer[:0], key, at)
	if !s.seekWithinPrefix(s.keyBuffer) {
		return kv.Version{}
	}
	version, err := readVersion(s.iterator)
	s.store.latch.panicOnError(err)
	if at == hlc.MaxTimestamp {
		s.store.versionCache.insertVersion(key, version)
	}
	return version
}

// GetOutcome returns the commit timestamp that PutOutcome stored.
func (s *Session) GetOutcome(recordKey []byte, id kv.TransactionID) (hlc.Timestamp, bool) {
	s.commitWrites()
	s.keyBuffer = appendOutcomeKey(s.keyBuffer[:0], recordKey, id)
	if !s.seekWithinPrefix(s.keyBuffer) || !bytes.Equal(s.iterator.Key(), s.keyBuffer) {
		return 0, false
	}
	value, err := s.iterator.ValueAndErr()
	s.store.latch.panicOnError(err)
	commitTimestamp, err := decodeOutcome(value)
	s.store.latch.panicOnError(err)
	return commitTimestamp, true
}

// seekWithinPrefix moves the iterator to the first row at or above encodedKey
// that has its prefix, and reports whether there is one.
func (s *Session) seekWithinPrefix(encodedKey []byte) bool {
	if s.iterator == nil {
		// Most point reads are of absent keys, so the last level's filters pay too.
		iterator, err := s.store.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
		s.iterator = iterator
		s.store.latch.panicOnError(err)
	}
	found := s.iterator.SeekPrefixGE(encodedKey)
	s.store.latch.panicOnError(s.iterator.Error())
	return found
}

// Put writes a version, or a deletion if it does not exist. It is idempotent,
// and versions may arrive in any timestamp order.
func (s *Session) Put(key []byte, version kv.Version) {
	s.store.versionCache.observeWrite(key, version)
	s.keyBuffer = appendVersionKey(s.keyBuffer[:0], key, version.Timestamp)
	s.valueBuffer = appendVersionValue(s.valueBuffer[:0], version)
	s.putRow(s.keyBuffer, s.valueBuffer)
}

// PutOutcome writes the outcome of a transaction. It belongs to the span that
// contains recordKey, which may be empty.
func (s *Session) PutOutcome(recordKey []byte, id kv.TransactionID, commitTimestamp hlc.Timestamp) {
	s.keyBuffer = appendOutcomeKey(s.keyBuffer[:0], recordKey, id)
	s.valueBuffer = appendOutcomeValue(s.valueBuffer[:0], commitTimestamp)
	s.putRow(s.keyBuffer, s.valueBuffer)
}

// PutMetadata writes a metadata key.
func (s *Session) PutMetadata(key, value []byte) {
	s.keyBuffer = appendPrefix(s.keyBuffer[:0], keyspaceMetadata, key)
	s.putRow(s.keyBuffer, value)
}

func (s *Session) putRow(encodedKey, encodedValue []byte) {
	s.store.latch.panicOnError(s.batch.Set(encodedKey, encodedValue, nil))
}

// DeleteMetadata removes a metadata key.
func (s *Session) DeleteMetadata(key []byte) {
	s.keyBuffer = appendPrefix(s.keyBuffer[:0], keyspaceMetadata, key)
	s.store.latch.panicOnError(s.batch.Delete(s.keyBuffer, nil))
}

// ClearSpans removes the versions and outcomes of spans.
func (s *Session) ClearSpans(spans []kv.Span) {
	s.store.versionCache.invalidateAll()
	for _, keys := range makeReplicatedBounds(spans) {
		s.store.latch.panicOnError(s.batch.DeleteRange(keys.lower, keys.upper, nil))
	}
}

// Commit makes the buffered writes visible, not durable, and releases the
// iterator, which pins memtables and tables. It is nearly free when idle.
func (s *Session) Commit() {
	s.commitWrites()
	s.store.latch.panicOnError(s.closeIterator())
}

func (s *Session) commitWrites() {
	if s.batch.Empty() {
		return
	}
	s.store.latch.panicOnError(s.closeIterator())
	s.store.throttle.admitBatch(uint64(s.batch.Len()))
	err := s.batch.Commit(pebble.NoSync)
	s.batch.Reset()
	s.store.latch.panicOnError(err)
}

func (s *Session) closeIterator() error {
	iterator := s.iterator
	if iterator == nil {
		return nil
	}
	s.iterator = nil
	return iterator.Close()
}

// Close discards the buffered writes. It never panics: Store.Close reports a failure.
func (s *Session) Close() {
	if !s.batch.Empty() {
		s.store.versionCache.invalidateAll()
	}
	_ = s.store.latch.recordError(s.closeIterator())
	_ = s.store.latch.recordError(s.batch.Close())
}
