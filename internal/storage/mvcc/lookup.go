package mvcc

import (
	"bytes"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// Get returns the newest version of key at or below at, which may be a
// deletion, or the zero Version if there is none. A deletion at or below
// getGarbageHorizon counts as none, whether or not it was collected yet.
func (s *Session) Get(key []byte, at hlc.Timestamp) kv.Version {
	version := s.PeekVersion(key, at)
	version.Value = copyBytes(version.Value)
	return version
}

// PeekVersion is Get without an allocation. The version's Value must not be
// modified, and is valid until the session's next call.
func (s *Session) PeekVersion(key []byte, at hlc.Timestamp) kv.Version {
	s.keyBuffer = rowcodec.AppendVersionKey(s.keyBuffer[:0], key, at)
	found := s.findRow(s.keyBuffer)
	if found == nil {
		return kv.Version{}
	}
	version, err := rowcodec.DecodeVersionRow(found.GetKey(), found.GetValue())
	s.store.latch.PanicOnError(err)
	if !version.Exists && version.Timestamp <= s.store.getGarbageHorizon(s.GetHorizons()) {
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
	s.keyBuffer = rowcodec.AppendPrefix(s.keyBuffer[:0], rowcodec.KeyspaceVersion, key)
	hash := rowcodec.HashPrefix(s.keyBuffer).Hash
	s.store.buffers.Load().PrefetchSlots(hash)
	s.store.keyFilter.Load().prefetchBlock(hashFilterKey(s.keyBuffer))
	s.store.versionCache.prefetchBucket(hash)
}

// MakeOutcomeKey returns the Pebble key under which PutOutcome stores an outcome.
func (s *Session) MakeOutcomeKey(recordKey []byte, id kv.TransactionID) []byte {
	return rowcodec.AppendOutcomeKey(nil, s.store.getOutcomePeriod(id.Deadline), recordKey, id)
}

// GetOutcome returns the commit timestamp that PutOutcome stored.
func (s *Session) GetOutcome(recordKey []byte, id kv.TransactionID) (hlc.Timestamp, bool) {
	s.keyBuffer = rowcodec.AppendOutcomeKey(s.keyBuffer[:0], s.store.getOutcomePeriod(id.Deadline), recordKey, id)
	found := s.findRow(s.keyBuffer)
	if found == nil || !bytes.Equal(found.GetKey(), s.keyBuffer) {
		return 0, false
	}
	commitTimestamp, err := rowcodec.DecodeOutcome(found.GetValue())
	s.store.latch.PanicOnError(err)
	return commitTimestamp, true
}

// FindRow returns the first row at or above key that has its prefix, or nil. The
// row is valid until the next call. Versions arrive in any timestamp order, so a
// row in a buffer ends the search only if it is newer than all that are flushed.
func (s *Session) findRow(key []byte) rowcodec.Row {
	s.commitWrites()
	s.store.latch.PanicOnError(nil)
	prefix, buffers := rowcodec.HashPrefix(key), s.pinBuffers()
	// The cache misses of the indexes and of the filter overlap. The filter is loaded after
	// the buffers, so it has the keys of all flushes that have left them.
	buffers.PrefetchSlots(prefix.Hash)
	mayBeFlushed := s.store.keyFilter.Load().mayContain(hashFilterKey(prefix.Prefix))
	found, isCleared := buffers.Active.FindRow(prefix, key)
	if !isCleared && buffers.Sealed != nil {
		var sealed rowcodec.Row
		sealed, isCleared = buffers.Sealed.FindRow(prefix, key)
		found = rowcodec.ChooseFirstRow(found, sealed)
	}
	if !mayBeFlushed {
		s.filterNegativeCount++
		return found
	}
	if isCleared || s.store.isAboveFlushedRows(found) {
		return found
	}
	return rowcodec.ChooseFirstRow(found, s.findFlushedRow(buffers, prefix, key))
}

func (s *Store) isAboveFlushedRows(found rowcodec.Row) bool {
	return found != nil && rowcodec.Keyspace(found.GetKey()[0]) == rowcodec.KeyspaceVersion && uint64(rowcodec.GetVersionTimestamp(found.GetKey())) > s.newestFlushed.Load()
}

// findFlushedRow is FindRow for Pebble. It may return a row of buffers.sealed.
func (s *Session) findFlushedRow(buffers *writebuffer.Set, prefix rowcodec.HashedPrefix, key []byte) rowcodec.Row {
	if rowcodec.Keyspace(key[0]) != rowcodec.KeyspaceVersion {
		return s.seekTables(key)
	}
	newest := s.store.versionCache.copyRow(&s.cachedRow, prefix)
	if newest != nil && s.store.mayBeCollected(newest) {
		s.store.versionCache.removeRow(prefix)
		newest = nil
	}
	if newest == nil {
		generation := s.store.flushGeneration.Load()
		if newest = s.seekTables(prefix.Prefix); newest == nil {
			if !s.isPlanning && s.recording == nil {
				s.store.counters.filterFalsePositiveCount.Add(1)
			}
			return nil
		}
		if buffers.Sealed != nil {
			newest = rowcodec.ChooseFirstRow(buffers.Sealed.FindNewestRow(prefix), newest)
		}
		isCurrent := func() bool { return s.store.buffers.Load() == buffers && s.store.flushGeneration.Load() == generation }
		if !s.store.mayBeCollected(newest) && s.store.versionCache.insertRow(prefix, newest, isCurrent) {
			s.store.background.startGoroutine(s.store.versionCache.growTable)
		}
	}
	if bytes.Compare(newest.GetKey(), key) >= 0 {
		return newest
	}
	return s.seekTables(key)
}

// mayBeCollected reports whether version is a deletion that a merge may have dropped. A cached
// copy of it would hide an older version that a repair or an import adds afterwards.
func (s *Store) mayBeCollected(version rowcodec.Row) bool {
	return len(version.GetValue()) == 0 && rowcodec.GetVersionTimestamp(version.GetKey()) <= s.GetHorizons().Deletion
}

// seekTables returns Pebble's first row at or above key that has its prefix, or nil.
func (s *Session) seekTables(key []byte) rowcodec.Row {
	if s.store.hasLostRows {
		return nil
	}
	if s.isPlanning {
		s.needsTables = true
		return nil
	}
	found, isPreloaded := s.findPreloadedRow(key)
	if !isPreloaded {
		found = s.readTables(key)
	}
	if s.recording.IsCancelled() {
		return nil // found may lack the row of one table, so no cache may keep it.
	} else if s.recording != nil {
		s.recording.recordRow(key, found)
	}
	return found
}

func (s *Session) readTables(key []byte) rowcodec.Row {
	s.unpinStaleTables()
	if s.tableLookup.tables == nil {
		s.tableLookup.tables = s.store.pinTables()
	}
	s.tableLookup.recording = s.recording
	found, err := s.tableLookup.findRow(key)
	s.store.latch.PanicOnError(err)
	if !s.isPrefetched {
		s.store.readWait.addSample(s.tableLookup.readWait)
	}
	return found
}

// unpinStaleTables releases tables that lack a flush or are obsolete.
func (s *Session) unpinStaleTables() {
	if s.tableLookup.tables != s.store.tables.Load() {
		s.unpinTables()
	}
}

func (s *Session) unpinTables() {
	if s.tableLookup.tables != nil {
		s.tableLookup.tables.unpinTables()
		s.tableLookup.tables = nil
	}
}

// copyVersion is DecodeVersionRow with a Value that the caller owns.
func copyVersion(encodedKey, encodedValue []byte) (kv.Version, error) {
	version, err := rowcodec.DecodeVersionRow(encodedKey, encodedValue)
	version.Value = copyBytes(version.Value)
	return version, err
}

// copyBytes returns nil for empty data, as the codec package does.
func copyBytes(data []byte) []byte { return append([]byte(nil), data...) }
