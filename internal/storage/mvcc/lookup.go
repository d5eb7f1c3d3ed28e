package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// storedBytesPerFilterByte is the size of tables relative to their filters, for rows of 125 bytes.
const storedBytesPerFilterByte = 100

// Get returns the newest version of key at or below at, which may be a
// deletion, or the zero Version if there is none. A deletion at or below the
// history horizon counts as none, whether or not it was collected yet.
func (s *Session) Get(key []byte, at hlc.Timestamp) kv.Version {
	version := s.PeekVersion(key, at)
	version.Value = copyBytes(version.Value)
	return version
}

// PeekVersion is Get without an allocation. The version's Value must not be
// modified, and is valid until the session's next call.
func (s *Session) PeekVersion(key []byte, at hlc.Timestamp) kv.Version {
	s.keyBuffer = appendVersionKey(s.keyBuffer[:0], key, at)
	found := s.findRow(s.keyBuffer)
	if found == nil {
		return kv.Version{}
	}
	version, err := decodeVersionRow(found.getKey(), found.getValue())
	s.store.latch.panicOnError(err)
	if !version.Exists && version.Timestamp <= s.GetHorizons().History {
		return kv.Version{}
	}
	if len(version.Value) == 0 {
		version.Value = nil
	} else if invariants.Enabled {
		s.peekedValue = copyBytes(version.Value)
		version.Value = s.peekedValue
	}
	return version
}

// PrefetchKey starts the cache misses of a following Get of key, and does not wait
// for them. Unlike a read, it does not commit the batch.
func (s *Session) PrefetchKey(key []byte) {
	s.keyBuffer = appendPrefix(s.keyBuffer[:0], keyspaceVersion, key)
	hash := hashPrefix(s.keyBuffer).hash
	s.store.buffers.Load().prefetchSlots(hash)
	s.store.keyFilter.prefetchWords(hash)
	s.store.versionCache.prefetchBucket(hash)
}

func (s *bufferSet) prefetchSlots(hash uint64) {
	s.active.index.prefetchSlots(hash)
	if s.sealed != nil {
		s.sealed.index.prefetchSlots(hash)
	}
}

// GetOutcome returns the commit timestamp that PutOutcome stored.
func (s *Session) GetOutcome(recordKey []byte, id kv.TransactionID) (hlc.Timestamp, bool) {
	s.keyBuffer = appendOutcomeKey(s.keyBuffer[:0], s.store.getOutcomePeriod(id.Deadline), recordKey, id)
	found := s.findRow(s.keyBuffer)
	if found == nil || !bytes.Equal(found.getKey(), s.keyBuffer) {
		return 0, false
	}
	commitTimestamp, err := decodeOutcome(found.getValue())
	s.store.latch.panicOnError(err)
	return commitTimestamp, true
}

// findRow returns the first row at or above key that has its prefix, or nil. The
// row is valid until the next call. Versions arrive in any timestamp order, so a
// row in a buffer ends the search only if it is newer than all that are flushed.
func (s *Session) findRow(key []byte) row {
	s.commitWrites()
	s.store.latch.panicOnError(nil)
	prefix, buffers := hashPrefix(key), s.pinBuffers()
	// The cache misses of the indexes and of the filter overlap.
	buffers.prefetchSlots(prefix.hash)
	mayBeFlushed := s.store.keyFilter.mayContain(prefix.hash)
	found, isCleared := buffers.active.findRow(prefix, key)
	if !isCleared && buffers.sealed != nil {
		var sealed row
		sealed, isCleared = buffers.sealed.findRow(prefix, key)
		found = chooseFirstRow(found, sealed)
	}
	if !mayBeFlushed {
		s.filterNegativeCount++
		return found
	}
	if isCleared || s.store.isAboveFlushedRows(found) {
		return found
	}
	return chooseFirstRow(found, s.findFlushedRow(buffers, prefix, key))
}

func (s *Store) isAboveFlushedRows(found row) bool {
	return found != nil && keyspace(found.getKey()[0]) == keyspaceVersion && uint64(getVersionTimestamp(found.getKey())) > s.newestFlushed.Load()
}

// findFlushedRow is findRow for Pebble. It may return a row of buffers.sealed.
func (s *Session) findFlushedRow(buffers *bufferSet, prefix hashedPrefix, key []byte) row {
	if keyspace(key[0]) != keyspaceVersion {
		return s.seekTables(key)
	}
	newest := s.store.versionCache.copyRow(&s.cachedRow, prefix)
	if newest == nil {
		if newest = s.seekTables(prefix.prefix); newest == nil {
			if !s.isPlanning && s.recording == nil {
				s.store.counters.filterFalsePositiveCount.Add(1)
			}
			return nil
		}
		if buffers.sealed != nil {
			newest = chooseFirstRow(buffers.sealed.index.findFirstRow(prefix), newest)
		}
		if s.store.versionCache.insertRow(prefix, newest, func() bool { return s.store.buffers.Load() == buffers }) {
			s.store.background.startGoroutine(s.store.versionCache.growTable)
		}
	}
	if bytes.Compare(newest.getKey(), key) >= 0 {
		return newest
	}
	return s.seekTables(key)
}

// seekTables returns Pebble's first row at or above key that has its prefix, or nil.
func (s *Session) seekTables(key []byte) row {
	if s.store.hasLostRows {
		return nil
	}
	if s.isPlanning {
		s.needsTables = true
		return nil
	}
	found, isPreloaded := s.findPreloadedRow(key)
	if !isPreloaded {
		found = s.seekIterator(key)
		s.store.readWait.observeLookup(s.iterator)
	}
	if s.recording != nil {
		s.recording.recordRow(key, found)
	}
	return found
}

func (s *Session) seekIterator(key []byte) row {
	s.closeStaleIterator()
	if s.iterator == nil {
		s.iteratorGeneration = s.store.tableGeneration.Load()
		iterator, err := s.store.newPointIterator()
		s.iterator = iterator
		s.store.latch.panicOnError(err)
	}
	if !s.iterator.SeekPrefixGE(key) {
		s.store.latch.panicOnError(s.iterator.Error())
		return nil
	}
	value, err := s.iterator.ValueAndErr()
	s.store.latch.panicOnError(err)
	s.tableRow = appendRow(s.tableRow[:0], s.iterator.Key(), value)
	return s.tableRow
}

// newPointIterator uses the filters of the last level too, because most point
// reads are of absent keys. That ends once the filters outgrow the cache: loading
// one costs far more than the data block that it saves.
func (s *Store) newPointIterator() (*pebble.Iterator, error) {
	return s.db.NewIter(&pebble.IterOptions{UseL6Filters: s.tableBytes.Load()/storedBytesPerFilterByte <= s.options.CacheBytes/2})
}

// closeStaleIterator closes an iterator that lacks a flush or pins obsolete tables.
// The last user of those waits for Pebble's mutex, so it closes in the background.
func (s *Session) closeStaleIterator() {
	if s.iterator != nil && s.iteratorGeneration != s.store.tableGeneration.Load() {
		store, stale := s.store, s.iterator
		if store.background.startGoroutine(func() { _ = store.latch.recordError(stale.Close()) }) {
			s.iterator = nil
		}
		store.latch.panicOnError(s.closeIterator())
	}
}

func (s *Session) closeIterator() error {
	iterator := s.iterator
	if iterator == nil {
		return nil
	}
	s.iterator = nil
	return iterator.Close()
}
