package groupstate

import (
	"cmp"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/queue"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// maxRecycledAddCount bounds the capacity that a recycled counter keeps in its empty slices.
const maxRecycledAddCount = 64

// counter orders the adds of a key while any is pending. Adds resolve out of
// timestamp order, but the store holds only exact sums. So a committed delta is
// stored once no pending add can commit below it, that is, once it is below the
// lowest pending lock timestamp. Later locks are timestamped above it by the leader's clock.
type counter struct {
	key  []byte
	hash uint64
	// pendingLockTimestamps ascend.
	pendingLockTimestamps []hlc.Timestamp
	// deltas are committed but not stored. They ascend by timestamp.
	deltas []delta
	// deltaSum is the sum of their amounts.
	deltaSum int64
	// base caches the stored value below the first delta.
	base    int64
	hasBase bool
	// isUnstored is set while the counter is in counterSet.unstored.
	isUnstored bool
	// shortKey, firstLockTimestamp and firstDelta back the slices of a key with one add.
	shortKey           [32]byte
	firstLockTimestamp [1]hlc.Timestamp
	firstDelta         [1]delta
}

type delta struct {
	timestamp hlc.Timestamp
	amount    int64
}

func (k *counter) code(c *codec.Codec) {
	c.Bytes(&k.key)
	codec.UintSlice(c, &k.pendingLockTimestamps)
	codec.Slice(c, &k.deltas, func(d *delta, c *codec.Codec) {
		codec.Fixed(c, &d.timestamp)
		if codec.Int(c, &d.amount); c.IsDecoding() {
			k.deltaSum += d.amount
		}
	})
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
			if k.hasBase, k.base = false, 0; cap(k.pendingLockTimestamps) == 0 || max(cap(k.pendingLockTimestamps), cap(k.deltas)) > maxRecycledAddCount {
				k.pendingLockTimestamps, k.deltas = k.firstLockTimestamp[:0], k.firstDelta[:0]
			}
			k.key = append(k.shortKey[:0], write.Key...)
			s.counters.addCounter(k)
		}
		if hasBase {
			if !k.hasBase && len(k.deltas) == 0 {
				k.base, k.hasBase = bases[0].Value, true
			}
			bases = bases[1:]
		}
		k.pendingLockTimestamps = append(k.pendingLockTimestamps, lock.LockTimestamp)
	}
	return k
}

func (k *counter) insertDelta(timestamp hlc.Timestamp, amount int64, metricSet *metrics.Set) {
	index, _ := slices.BinarySearchFunc(k.deltas, timestamp, func(d delta, target hlc.Timestamp) int { return cmp.Compare(d.timestamp, target) })
	if index < len(k.deltas) {
		metricSet.Count(metrics.AddResolvedEarly)
	}
	k.deltas, k.deltaSum = slices.Insert(k.deltas, index, delta{timestamp: timestamp, amount: amount}), k.deltaSum+amount
}

func (s *State) removePending(lock *command.Lock) {
	for index := range lock.Prepare.Writes {
		if write := &lock.Prepare.Writes[index]; write.Effect == kv.EffectAdd {
			s.removePendingAdd(s.counters.findCounter(write.Key), lock.LockTimestamp)
		}
	}
}

// removePendingAdd ends a resolved add and stores the sums that are now final.
func (s *State) removePendingAdd(k *counter, lockTimestamp hlc.Timestamp) {
	position, _ := slices.BinarySearch(k.pendingLockTimestamps, lockTimestamp)
	k.pendingLockTimestamps = queue.Delete(k.pendingLockTimestamps, position, position+1)
	storedCount := 0
	for _, d := range k.deltas {
		if len(k.pendingLockTimestamps) > 0 && d.timestamp >= k.pendingLockTimestamps[0] {
			break
		}
		k.deltaSum -= d.amount
		if storedCount++; !k.hasBase && s.missingRows != nil {
			s.omitSum(k)
			continue
		}
		k.base = s.getBase(k.key, k) + d.amount
		s.session.Put(k.key, kv.Version{Timestamp: d.timestamp, Exists: true, Value: kv.AppendInteger(s.integerBuffer[:0], k.base)})
	}
	k.deltas = queue.Delete(k.deltas, 0, storedCount)
	if s.counters.updateUnstored(k); len(k.pendingLockTimestamps) == 0 {
		s.counters.removeCounter(k)
		s.freeCounters.Free(k)
	}
}

// getBase reads below the first delta, not the newest version, because a replay
// finds later sums already stored.
func (s *State) getBase(key []byte, k *counter) int64 {
	if !k.hasBase {
		k.base, _ = s.session.PeekVersion(key, k.deltas[0].timestamp-1).ReadInteger()
		k.hasBase = true
	}
	return k.base
}

// readUnstored returns the key's version at a timestamp if that is a delta. It appends the value to buffer.
func (s *State) readUnstored(key []byte, at hlc.Timestamp, buffer []byte) (kv.Version, bool) {
	k := s.counters.findCounter(key)
	if k == nil || len(k.deltas) == 0 || k.deltas[0].timestamp > at {
		return kv.Version{}, false
	}
	// Most reads are recent, so they visit few deltas from the end.
	sum, index := s.getBase(key, k)+k.deltaSum, len(k.deltas)-1
	for ; k.deltas[index].timestamp > at; index-- {
		sum -= k.deltas[index].amount
	}
	return kv.Version{Timestamp: k.deltas[index].timestamp, Exists: true, Value: kv.AppendInteger(buffer, sum)}, true
}
