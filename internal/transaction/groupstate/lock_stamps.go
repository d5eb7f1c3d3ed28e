package groupstate

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// ListLockStamps returns the lowest stamp of each key that a lock writes, the frozen
// keys included. Any other key has all its versions up to the threshold.
func (s *State) ListLockStamps() map[string]hlc.Timestamp {
	stamps := map[string]hlc.Timestamp{}
	if frozen := s.ownership.Frozen; frozen != nil {
		stamps = s.decodeParcel(frozen).ListLockStamps()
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

// GetStoredThreshold is GetThreshold for all stored spans. The frozen ones keep the
// threshold of their Freeze, because the target may have written them since.
func (s *State) GetStoredThreshold() hlc.Timestamp {
	if frozen := s.ownership.Frozen; frozen != nil {
		return s.decodeParcel(frozen).threshold
	}
	return s.threshold
}

func (s *State) decodeParcel(frozen *Frozen) *State {
	parcel := New(s.Workspace)
	if err := codec.Decode(frozen.Parcel, parcel); err != nil {
		panic(fmt.Errorf("frozen parcel: %w", err))
	}
	return parcel
}
