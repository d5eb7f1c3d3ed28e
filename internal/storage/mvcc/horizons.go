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
	// mutex orders the commits of horizonsKey and guards committed.
	mutex     sync.Mutex
	committed Horizons
}

// GetHorizons returns the present horizons. They rise concurrently, so a reader
// checks them after its read.
func (s *Store) GetHorizons() Horizons { return *s.horizons.current.Load() }

// GetHorizons is Store.GetHorizons.
func (s *Session) GetHorizons() Horizons { return s.store.GetHorizons() }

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
