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

// Scan visits the existing keys of span at a timestamp, until visit returns false or piece ends.
func (s *State) Scan(piece *mvcc.Piece, span kv.Span, at hlc.Timestamp, reverse bool, visit func(key []byte, version kv.Version) bool) {
	var unstored []kv.Version
	var keys [][]byte
	for _, k := range s.counters.listUnstoredCounters(span) {
		if piece.HasNewerVersion = piece.HasNewerVersion || k.deltas[len(k.deltas)-1].timestamp > at; k.deltas[0].timestamp <= at {
			keys, unstored = append(keys, bytes.Clone(k.key)), append(unstored, s.Get(k.key, at))
		}
	}
	direction := 1
	if reverse {
		direction = -1
		slices.Reverse(keys)
		slices.Reverse(unstored)
	}
	next, more := 0, true
	s.session.ScanPiece(piece, span, at, reverse, func(key []byte, version kv.Version) bool {
		for ; more && next < len(keys) && direction*bytes.Compare(keys[next], key) < 0; next++ {
			more = visit(keys[next], unstored[next])
		}
		if next < len(keys) && bytes.Equal(keys[next], key) {
			version = unstored[next]
			next++
		}
		more = more && visit(key, version)
		return more
	})
	for ; more && next < len(keys) && (piece.LastKey == nil || direction*bytes.Compare(keys[next], piece.LastKey) <= 0); next++ {
		more = visit(keys[next], unstored[next])
	}
}

// FindChangedKey returns a key in spans that has a version above a timestamp. If piece ends
// first, it returns the spans that remain instead, in the same array.
func (s *State) FindChangedKey(piece *mvcc.Piece, spans []kv.Span, after hlc.Timestamp) (key []byte, remaining []kv.Span) {
	for ; len(spans) > 0 && piece.RemainingKeyCount > 0; spans = spans[1:] {
		for _, k := range s.counters.listUnstoredCounters(spans[0]) {
			if k.deltas[len(k.deltas)-1].timestamp > after {
				return bytes.Clone(k.key), nil
			}
		}
		if key, found := s.session.FindNewerKey(piece, spans[0], after); found {
			return key, nil
		} else if piece.LastKey != nil {
			_, spans[0] = spans[0].SplitAfter(piece.LastKey, false)
			break
		}
	}
	return nil, spans
}

// GetOutcome returns the commit timestamp of a transaction whose record was here.
func (s *State) GetOutcome(recordKey []byte, id kv.TransactionID) (hlc.Timestamp, bool) {
	return s.session.GetOutcome(recordKey, id)
}

// GetHorizons returns what the store may have collected.
func (s *State) GetHorizons() mvcc.Horizons { return s.session.GetHorizons() }

// PrefetchKey starts the cache misses of a following read of key.
func (s *State) PrefetchKey(key []byte) { s.session.PrefetchKey(key) }
