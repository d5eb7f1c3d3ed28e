package groupstate

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/queue"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// maxRecycledAddCount bounds the capacity that a recycled counter keeps in its empty slices.
const maxRecycledAddCount = 64

// counter orders the adds of a key while any is pending or not stored. Adds resolve out of
// timestamp order, but the store holds only exact sums. So a committed delta is
// final once no pending add can commit below it, that is, once it is below the
// lowest pending lock timestamp. Later locks are timestamped above it by the leader's clock.
type counter struct {
	key  []byte
	hash uint64
	// pendingLockTimestamps ascend.
	pendingLockTimestamps []hlc.Timestamp
	// deltas are committed but not stored.
	deltas deltaList
	// base caches the stored value below the first delta.
	base    int128.Int
	hasBase bool
	// isBacklogged is set while the counter is in counterSet.backlogged.
	isBacklogged bool
	// indexedDeltaCount is its part of counterSet.deltaCount.
	indexedDeltaCount int
	// shortKey, firstLockTimestamp and firstDelta back the slices of a key with one add.
	shortKey           [32]byte
	firstLockTimestamp [1]hlc.Timestamp
	firstDelta         [1]delta
}

func (k *counter) code(c *codec.Codec) {
	c.Bytes(&k.key)
	codec.UintSlice(c, &k.pendingLockTimestamps)
	k.deltas.code(c)
}

// getFirstLockTimestamp returns hlc.MaxTimestamp if no add is pending.
func (k *counter) getFirstLockTimestamp() hlc.Timestamp {
	if len(k.pendingLockTimestamps) == 0 {
		return hlc.MaxTimestamp
	}
	return k.pendingLockTimestamps[0]
}

// getCompleteTimestamp returns a timestamp below which the store has all versions of the key.
func (k *counter) getCompleteTimestamp() hlc.Timestamp {
	return min(k.getFirstLockTimestamp(), k.deltas.getFirstTimestamp())
}

func (k *counter) hasFinalDelta() bool {
	return k.deltas.getFirstTimestamp() < k.getFirstLockTimestamp()
}

// addPending returns the counter of the lock's last add, or nil.
func (s *State) addPending(lock *command.Lock) (k *counter) {
	bases := lock.Bases
	for index := range lock.Prepare.Writes {
		write := &lock.Prepare.Writes[index]
		if write.Effect != kv.EffectAdd {
			continue
		}
		k = s.counters.findCounter(write.Key)
		hasBase := len(bases) > 0 && int(bases[0].WriteIndex) == index
		if k == nil {
			k = s.freeCounters.Take()
			k.hasBase, k.base = false, int128.Int{}
			if cap(k.pendingLockTimestamps) == 0 || max(cap(k.pendingLockTimestamps), cap(k.deltas.tail)) > maxRecycledAddCount {
				k.pendingLockTimestamps, k.deltas.tail = k.firstLockTimestamp[:0], k.firstDelta[:0]
			}
			k.key = append(k.shortKey[:0], write.Key...)
			s.counters.addCounter(k)
		}
		if hasBase {
			if !k.hasBase && k.deltas.count == 0 {
				k.base, k.hasBase = bases[0].Value, true
			}
			bases = bases[1:]
		}
		k.pendingLockTimestamps = append(k.pendingLockTimestamps, lock.LockTimestamp)
	}
	return k
}

// raisePendingAdds makes the deltas below the timestamp final. All raised adds are of one transaction, and later
// locks are above them. So the search of removePendingAdd for an original lock timestamp finds one of them.
func (s *State) raisePendingAdds(raise *command.RaiseAdds) {
	if k := s.counters.findCounter(raise.Key); k != nil {
		for index, lockTimestamp := range k.pendingLockTimestamps {
			k.pendingLockTimestamps[index] = max(lockTimestamp, raise.Timestamp)
		}
		s.storeFinalSums(k, s.sumBudget)
	}
}

func (k *counter) insertDelta(timestamp hlc.Timestamp, amount int128.Int, metricSet *metrics.Set) {
	if k.deltas.count > 0 && timestamp < k.deltas.getLastTimestamp() {
		metricSet.Count(metrics.AddResolvedEarly)
	}
	k.deltas.insertDelta(delta{timestamp: timestamp, amount: amount})
}

func (s *State) removePending(lock *command.Lock) {
	for index := range lock.Prepare.Writes {
		if write := &lock.Prepare.Writes[index]; write.Effect == kv.EffectAdd {
			s.removePendingAdd(s.counters.findCounter(write.Key), lock.LockTimestamp)
		}
	}
}

// removePendingAdd ends a resolved add and stores final sums within the entry's budget.
func (s *State) removePendingAdd(k *counter, lockTimestamp hlc.Timestamp) {
	position, _ := slices.BinarySearch(k.pendingLockTimestamps, lockTimestamp)
	k.pendingLockTimestamps = queue.Delete(k.pendingLockTimestamps, position, position+1)
	s.sumBudget += sumsPerResolvedAdd
	s.storeFinalSums(k, s.sumBudget)
}

// getBase reads below the first delta or pending add, not the newest version, because a replay
// finds later sums already stored.
func (s *State) getBase(key []byte, k *counter) int128.Int {
	if !k.hasBase {
		k.base, _ = s.session.PeekVersion(key, k.getCompleteTimestamp()-1).ReadInteger()
		k.hasBase = true
	}
	return k.base
}

// ReadNewestInteger returns the resolved value of a key that is absent or an integer. It prefers the base of a pending
// add, because a new leaseholder has never read those keys and would wait for the disk for each. A base of 0 may be an absent key.
func (s *State) ReadNewestInteger(key []byte) (value int128.Int, exists bool) {
	k := s.counters.findCounter(key)
	if k != nil && k.hasBase && k.deltas.count == 0 && k.base != (int128.Int{}) {
		return k.base, true
	}
	version := s.PeekVersion(key, hlc.MaxTimestamp)
	value, _ = version.ReadInteger()
	return value, version.Exists
}

// readUnstored returns the key's version at a timestamp if that is a delta. It appends the value to buffer.
func (s *State) readUnstored(key []byte, at hlc.Timestamp, buffer []byte) (kv.Version, bool) {
	k := s.counters.findCounter(key)
	if k == nil || k.deltas.count == 0 || k.deltas.getFirstTimestamp() > at {
		return kv.Version{}, false
	}
	sum, timestamp := k.deltas.sumThrough(at)
	return kv.Version{Timestamp: timestamp, Exists: true, Value: s.getBase(key, k).Add(sum).AppendDecimal(buffer)}, true
}
