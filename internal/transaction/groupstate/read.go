package groupstate

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// Get returns the resolved version of key at a timestamp. It ignores locks.
func (s *State) Get(key []byte, at hlc.Timestamp) kv.Version {
	if version, found := s.readUnstored(key, at, nil); found {
		return version
	}
	return s.session.Get(key, at)
}

// PeekVersion is Get without a copy of a stored value. The version's Value must not
// be modified, and is valid until the next call on any State of the same session.
func (s *State) PeekVersion(key []byte, at hlc.Timestamp) kv.Version {
	if version, found := s.readUnstored(key, at, s.integerBuffer[:0]); found {
		return version
	}
	return s.session.PeekVersion(key, at)
}

// FindWrite returns a copy of the transaction's applied write of key, or the zero Write.
func (s *State) FindWrite(id kv.TransactionID, key []byte) (found kv.Write) {
	var sequence command.Sequence
	if e := s.findTransactionState(id); e != nil {
		for lock := range e.iterateLocks(&s.storedDecoder) {
			index := slices.IndexFunc(lock.Prepare.Writes, func(write kv.Write) bool { return bytes.Equal(write.Key, key) })
			if index >= 0 && lock.Prepare.Sequence >= sequence {
				found, sequence = lock.Prepare.Writes[index], lock.Prepare.Sequence
			}
		}
	}
	found.Key, found.Value, found.ExpectedValue = key, bytes.Clone(found.Value), bytes.Clone(found.ExpectedValue)
	return found
}

// Row is a version that the store lacks.
type Row struct {
	Key     []byte
	Version kv.Version
}

// LimitCounterSearch returns the first part of span in which Scan merges at most maxKeyCount sums that are not stored yet.
func (s *State) LimitCounterSearch(span kv.Span, reverse bool, maxKeyCount int) kv.Span {
	unstored := &s.counters.unstored
	if unstored.Len() <= maxKeyCount {
		return span
	}
	return span.LimitKeys(reverse, maxKeyCount, func(start []byte, visit func([]byte) bool) {
		visitCounter := func(_ string, k *counter) bool { return visit(k.key) }
		switch {
		case !reverse:
			unstored.Ascend(kv.ViewString(start), visitCounter)
		case len(start) == 0:
			unstored.Reverse(visitCounter)
		default:
			unstored.Descend(kv.ViewString(start), visitCounter)
		}
	})
}

// Scan visits the existing keys of span at a timestamp, until visit returns false or piece ends.
// overrides replace the versions of their keys, which are in span. visit must not modify a key.
func (s *State) Scan(piece *mvcc.Piece, span kv.Span, at hlc.Timestamp, reverse bool, overrides []Row, visit func(key []byte, version kv.Version) bool) {
	for _, k := range s.counters.listUnstoredCounters(span) {
		if piece.HasNewerVersion = piece.HasNewerVersion || k.deltas.getLastTimestamp() > at; k.deltas.getFirstTimestamp() <= at {
			overrides = append(overrides, Row{Key: bytes.Clone(k.key), Version: s.Get(k.key, at)})
		}
	}
	direction, more := 1, true
	if reverse {
		direction = -1
	}
	slices.SortStableFunc(overrides, func(left, right Row) int { return direction * bytes.Compare(left.Key, right.Key) })
	overrides = slices.CompactFunc(overrides, func(left, right Row) bool { return bytes.Equal(left.Key, right.Key) })
	var previousKey []byte
	visitRow := func(key []byte, version kv.Version) bool {
		span.CheckScanKey(previousKey, key, reverse)
		previousKey = key
		return visit(key, version)
	}
	// visitOverrides goes through lastKey, or to the end if that is nil. It reports whether lastKey had an override.
	visitOverrides := func(lastKey []byte) (isOverridden bool) {
		for ; more && len(overrides) > 0 && (lastKey == nil || direction*bytes.Compare(overrides[0].Key, lastKey) <= 0); overrides = overrides[1:] {
			row := overrides[0]
			more, isOverridden = !row.Version.Exists || visitRow(row.Key, row.Version), bytes.Equal(row.Key, lastKey)
		}
		return isOverridden
	}
	s.scanStore(piece, span, at, reverse, func(key []byte, version kv.Version) bool {
		if !visitOverrides(key) && more {
			more = visitRow(key, version)
		}
		return more
	})
	visitOverrides(piece.LastKey)
}

// seekKeyCount keys take as long as the seek to a span.
const seekKeyCount = 16

// FindChangedKey returns a key in spans that has a version above a timestamp. If piece ends
// first, it returns the spans that remain instead, in the same array.
func (s *State) FindChangedKey(piece *mvcc.Piece, spans []kv.Span, after hlc.Timestamp) (key []byte, remaining []kv.Span) {
	for ; len(spans) > 0 && piece.RemainingKeyCount > 0; spans = spans[1:] {
		for _, k := range s.counters.listUnstoredCounters(spans[0]) {
			if k.deltas.getLastTimestamp() > after {
				return bytes.Clone(k.key), nil
			}
		}
		unknown, hasKeys := s.SkipDeletedKeys(spans[0], after, false)
		if !hasKeys {
			piece.RemainingKeyCount--
			continue
		}
		if key, found := s.session.FindNewerKey(piece, unknown, after); found {
			return key, nil
		} else if piece.LastKey != nil {
			_, spans[0] = spans[0].SplitAfter(piece.LastKey, false)
			break
		}
		piece.RemainingKeyCount -= seekKeyCount
	}
	return nil, spans
}

// MakeOutcomeKey returns the Pebble key that GetOutcome reads.
func (s *State) MakeOutcomeKey(recordKey []byte, id kv.TransactionID) []byte {
	return s.session.MakeOutcomeKey(recordKey, id)
}

// GetOutcome returns the commit timestamp of a transaction whose record was here.
func (s *State) GetOutcome(recordKey []byte, id kv.TransactionID) (hlc.Timestamp, bool) {
	return s.session.GetOutcome(recordKey, id)
}

// GetHorizons returns what the store may have collected.
func (s *State) GetHorizons() mvcc.Horizons { return s.session.GetHorizons() }

// BindPreload is as in mvcc.Session.
func (s *State) BindPreload(read func()) func() { return s.session.BindPreload(read) }

// PrefetchKey starts the cache misses of a following read of key.
func (s *State) PrefetchKey(key []byte) { s.session.PrefetchKey(key) }
