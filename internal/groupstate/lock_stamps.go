package groupstate

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/hlc"
)

// ListLockStamps returns the lowest stamp of each key that a lock writes, the frozen
// keys included. Any other key has all its versions up to the threshold.
func (s *State) ListLockStamps() map[string]hlc.Timestamp {
	stamps := map[string]hlc.Timestamp{}
	if frozen := s.ownership.Frozen; frozen != nil {
		parcel := New(s.Workspace)
		if err := codec.Decode(frozen.Parcel, parcel); err != nil {
			panic(fmt.Errorf("frozen parcel: %w", err))
		}
		stamps = parcel.ListLockStamps()
	}
	for e := range s.transactions.IterateValues() {
		for lock := range e.iterateLocks(&s.storedDecoder) {
			for _, write := range lock.Prepare.Writes {
				if stamp, isListed := stamps[string(write.Key)]; !isListed || lock.Stamp < stamp {
					stamps[string(write.Key)] = lock.Stamp
				}
			}
		}
	}
	return stamps
}
