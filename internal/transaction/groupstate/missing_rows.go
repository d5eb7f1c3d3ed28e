package groupstate

import (
	"bytes"
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
)

// Applying an entry reads the store only for the base of a counter. A replica that still
// receives the rows of a snapshot therefore writes exact rows if it knows every base:
//
//   - The snapshot and its checkpoints list the bases of the existing counters.
//   - The Lock that creates a counter has its base.
//   - The base of an adopted counter is in the store, because the node confirmed the Freeze.

// Bases has the stored values below the pending adds of keys.
type Bases []keyBase

type keyBase struct {
	key   []byte
	value int128.Int
}

// Code implements codec.Value.
func (b *Bases) Code(c *codec.Codec) {
	codec.Slice(c, (*[]keyBase)(b), func(base *keyBase, c *codec.Codec) {
		c.Bytes(&base.key)
		c.WideInt(&base.value)
	})
}

type missingRows struct {
	// frozenBases belongs to Ownership.Frozen, while that is set.
	frozenBases   Bases
	hasOmittedSum bool
}

// ListBases returns the bases of all counters, the frozen ones included.
func (s *State) ListBases() Bases {
	if s.missingRows == nil {
		s.loadBases()
	}
	bases := s.listKnownBases()
	switch frozen := s.ownership.Frozen; {
	case frozen == nil:
		return bases
	case s.missingRows != nil:
		return append(bases, s.missingRows.frozenBases...)
	default:
		return append(bases, s.decodeHandoverState(frozen).ListBases()...)
	}
}

// MarkRowsMissing makes a decoded state use bases, a result of ListBases, instead of the store.
func (s *State) MarkRowsMissing(bases Bases) {
	s.missingRows = &missingRows{frozenBases: s.setBases(bases)}
}

// MarkRowsComplete ends the effect of MarkRowsMissing.
func (s *State) MarkRowsComplete() { s.missingRows = nil }

// TakeOmittedSum reports whether an entry since the previous call did not write all its
// rows. It requires MarkRowsMissing.
func (s *State) TakeOmittedSum() bool {
	hasOmittedSum := s.missingRows.hasOmittedSum
	s.missingRows.hasOmittedSum = false
	return hasOmittedSum
}

// omitSum handles a counter without a base, which only a Lock of an earlier release can create.
func (s *State) omitSum(k *counter) {
	if invariants.Enabled {
		panic(fmt.Sprintf("the counter of key=%q has no base while rows are missing", k.key))
	}
	s.missingRows.hasOmittedSum = true
}

// loadBases reads the unknown bases from the store. No stored sum is above a pending lock,
// except those of later entries during a replay.
func (s *State) loadBases() {
	for _, k := range s.counters.listCounters(func(k *counter) bool { return !k.hasBase }) {
		s.getBase(k.key, k)
	}
}

func (s *State) listKnownBases() (bases Bases) {
	for _, k := range s.counters.listCounters(func(k *counter) bool { return k.hasBase }) {
		bases = append(bases, keyBase{key: bytes.Clone(k.key), value: k.base})
	}
	return bases
}

// setBases returns the bases whose keys have no counter.
func (s *State) setBases(bases Bases) (remaining Bases) {
	for _, base := range bases {
		if k := s.counters.findCounter(base.key); k != nil {
			k.base, k.hasBase = base.value, true
		} else {
			remaining = append(remaining, keyBase{key: bytes.Clone(base.key), value: base.value})
		}
	}
	return remaining
}
