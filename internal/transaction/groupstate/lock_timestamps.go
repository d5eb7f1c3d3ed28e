package groupstate

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// ListLockTimestamps returns the lowest lock timestamp of each key that a lock writes, the frozen
// keys included. A sum in the backlog counts as a lock. Any other key has all its versions up to the threshold.
func (s *State) ListLockTimestamps() map[string]hlc.Timestamp {
	lockTimestamps := map[string]hlc.Timestamp{}
	if frozen := s.ownership.Frozen; frozen != nil {
		lockTimestamps = s.decodeHandoverState(frozen).ListLockTimestamps()
	}
	for e := range s.transactions.IterateValues() {
		for lock := range e.iterateLocks(&s.storedDecoder) {
			for _, write := range lock.Prepare.Writes {
				if lockTimestamp, isListed := lockTimestamps[string(write.Key)]; !isListed || lock.LockTimestamp < lockTimestamp {
					lockTimestamps[string(write.Key)] = lock.LockTimestamp
				}
			}
		}
	}
	for _, k := range s.counters.backlogged.Values() {
		if lockTimestamp, isListed := lockTimestamps[string(k.key)]; !isListed || k.getCompleteTimestamp() < lockTimestamp {
			lockTimestamps[string(k.key)] = k.getCompleteTimestamp()
		}
	}
	return lockTimestamps
}

// GetStoredThreshold is GetThreshold for all stored spans. The frozen ones keep the
// threshold of their Freeze, because the target may have written them since.
func (s *State) GetStoredThreshold() hlc.Timestamp {
	if frozen := s.ownership.Frozen; frozen != nil {
		return s.decodeHandoverState(frozen).threshold
	}
	return s.threshold
}

func (s *State) decodeHandoverState(frozen *Frozen) *State {
	handoverState := New(s.Workspace)
	if err := codec.Decode(frozen.HandoverState, handoverState); err != nil {
		panic(fmt.Errorf("frozen handover state: %w", err))
	}
	return handoverState
}
