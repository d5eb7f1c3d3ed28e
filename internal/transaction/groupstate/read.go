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

// listUnstoredKeys returns the sorted keys in span that have a delta for which accept holds.
func (s *State) listUnstoredKeys(span kv.Span, accept func(deltas []delta) bool) [][]byte {
	var keys [][]byte
	for _, k := range s.counters.listCounters(func(k *counter) bool { return len(k.deltas) > 0 && accept(k.deltas) && span.Contains(k.key) }) {
		keys = append(keys, bytes.Clone(k.key))
	}
	return keys
}

// Scan visits the existing keys of span at a timestamp until visit returns false.
func (s *State) Scan(span kv.Span, at hlc.Timestamp, reverse bool, visit func(key []byte, version kv.Version) bool) {
	keys := s.listUnstoredKeys(span, func(deltas []delta) bool { return deltas[0].timestamp <= at })
	direction := 1
	if reverse {
		direction = -1
		slices.Reverse(keys)
	}
	versions := make([]kv.Version, len(keys))
	for index, key := range keys {
		versions[index] = s.Get(key, at)
	}
	next, more := 0, true
	s.session.Scan(span, at, reverse, func(key []byte, version kv.Version) bool {
		for ; more && next < len(keys) && direction*bytes.Compare(keys[next], key) < 0; next++ {
			more = visit(keys[next], versions[next])
		}
		if next < len(keys) && bytes.Equal(keys[next], key) {
			version = versions[next]
			next++
		}
		more = more && visit(key, version)
		return more
	})
	for ; more && next < len(keys); next++ {
		more = visit(keys[next], versions[next])
	}
}

// FindChangedKey returns a key in spans that has a version above a timestamp, or nil.
func (s *State) FindChangedKey(spans []kv.Span, after hlc.Timestamp) []byte {
	if len(spans) == 0 {
		return nil
	}
	unstored := s.listUnstoredKeys(kv.Span{}, func(deltas []delta) bool { return deltas[len(deltas)-1].timestamp > after })
	if index := slices.IndexFunc(unstored, kv.MakeSpanSet(spans).Contains); index >= 0 {
		return unstored[index]
	}
	for _, span := range spans {
		if key, found := s.session.FindNewerKey(span, after); found {
			return key
		}
	}
	return nil
}

// GetOutcome returns the commit timestamp of a transaction whose record was here.
func (s *State) GetOutcome(recordKey []byte, id kv.TransactionID) (hlc.Timestamp, bool) {
	return s.session.GetOutcome(recordKey, id)
}

// GetHorizons returns what the store may have collected.
func (s *State) GetHorizons() mvcc.Horizons { return s.session.GetHorizons() }

// PrefetchKey starts the cache misses of a following read of key.
func (s *State) PrefetchKey(key []byte) { s.session.PrefetchKey(key) }
