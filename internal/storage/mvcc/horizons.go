package mvcc

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// Batches write horizonsKey and merges mergedHorizonsKey. With one key, the flush of an
// older batch could overwrite the value of a merge.
var (
	horizonsKey       = rowcodec.AppendPrefix(nil, rowcodec.KeyspaceFormat, []byte("horizons"))
	mergedHorizonsKey = rowcodec.AppendPrefix(nil, rowcodec.KeyspaceFormat, []byte("merged horizons"))
)

// Horizons say what a store may lack because of garbage collection, its own or
// that of a store from which it imported rows. They never decrease.
type Horizons struct {
	// History is the lowest timestamp at which a read is valid.
	History hlc.Timestamp
	// Outcome is the lowest deadline whose outcome is certain to be stored.
	Outcome hlc.Timestamp
	// Deletion is at or above every deletion that was collected.
	Deletion hlc.Timestamp
	// Change is the lowest timestamp whose change rows are certain not to have expired.
	Change hlc.Timestamp
}

// Code implements codec.Value.
func (h *Horizons) Code(c *codec.Codec) {
	codec.Uint(c, &h.History)
	codec.Uint(c, &h.Outcome)
	codec.Uint(c, &h.Deletion)
	// The stored row of a format version below 7 ends here.
	if !c.IsDecoding() || len(c.Buffer()) > 0 {
		codec.Uint(c, &h.Change)
	}
}

// Merge returns the higher of each horizon.
func (h Horizons) Merge(other Horizons) Horizons {
	return Horizons{
		History: max(h.History, other.History), Outcome: max(h.Outcome, other.Outcome),
		Deletion: max(h.Deletion, other.Deletion), Change: max(h.Change, other.Change),
	}
}

type horizonState struct {
	current atomic.Pointer[Horizons]
	// abandonedAt is the argument of SetAbandonmentTime, and retention the highest history argument of StartCollection.
	abandonedAt, retention atomic.Uint64
	// mutex orders the commits of horizonsKey and guards committed.
	mutex     sync.Mutex
	committed Horizons
}

// GetHorizons returns the present horizons. They rise concurrently, so a reader
// checks them after its read.
func (s *Store) GetHorizons() Horizons { return *s.horizons.current.Load() }

// GetHorizons is Store.GetHorizons.
func (s *Session) GetHorizons() Horizons { return s.store.GetHorizons() }

// SetAbandonmentTime declares that a history horizon up to abandonedAt may be from ExpireHistory, in this
// store or the source of an import, and so says nothing about the age of a deletion. It is not stored.
func (s *Store) SetAbandonmentTime(abandonedAt hlc.Timestamp) {
	s.horizons.abandonedAt.Store(uint64(abandonedAt))
}

// ExpireHistory raises the history horizon to at most the time of SetAbandonmentTime. It makes no version garbage.
func (s *Store) ExpireHistory(horizon hlc.Timestamp) { s.raiseHorizons(Horizons{History: horizon}) }

// PersistHorizons blocks until the present horizons are durable.
func (s *Store) PersistHorizons() error {
	if err := s.commitHorizons(Horizons{}); err != nil {
		return err
	}
	return s.Flush()
}

// getGarbageHorizon returns the timestamp up to which deletions and overwritten versions are garbage. horizons is a result of GetHorizons.
func (s *Store) getGarbageHorizon(horizons Horizons) hlc.Timestamp {
	if horizons.History > hlc.Timestamp(s.horizons.abandonedAt.Load()) {
		return horizons.History
	}
	return min(horizons.History, max(horizons.Deletion, hlc.Timestamp(s.horizons.retention.Load())))
}

func (s *Store) loadHorizons() error {
	err := cmp.Or(s.readHorizons(horizonsKey, &s.horizons.committed), s.readHorizons(mergedHorizonsKey, &s.merger.durableHorizons))
	s.horizons.current.Store(new(s.horizons.committed.Merge(s.merger.durableHorizons)))
	return err
}

func (s *Store) readHorizons(key []byte, horizons *Horizons) error {
	stored, found, err := s.getValue(key)
	if found && err == nil {
		if err = codec.Decode(stored, horizons); err != nil {
			err = fmt.Errorf("%w: horizons: %w", ErrCorrupt, err)
		}
	}
	return err
}

func (s *Store) raiseHorizons(minimum Horizons) {
	for {
		current := s.horizons.current.Load()
		if s.horizons.current.CompareAndSwap(current, new(current.Merge(minimum))) {
			return
		}
	}
}

// commitHorizons raises the horizons so that they are durable whenever a later
// batch is. It may block.
func (s *Store) commitHorizons(minimum Horizons) error {
	s.raiseHorizons(minimum)
	s.horizons.mutex.Lock()
	defer s.horizons.mutex.Unlock()
	current := s.GetHorizons()
	if current == s.horizons.committed {
		return nil
	}
	s.horizons.committed = current
	var update writebuffer.Batch
	update.PutRow(horizonsKey, codec.Append(nil, &current))
	return s.commitBatch(&update, nil)
}
