package groupstate

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/tidwall/btree"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hashtable"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// hashSeed does not affect behavior, because listCounters sorts.
var hashSeed = maphash.MakeSeed()

// counterSet holds counters by key. The zero value is empty.
type counterSet struct {
	table hashtable.Table[counter]
	// unstored sorts the counters that have deltas, which only overlapping adds leave behind.
	unstored btree.Map[string, *counter]
	// backlogged sorts those that have a final delta.
	backlogged btree.Map[string, *counter]
	deltaCount int
}

func (s *counterSet) findCounter(key []byte) *counter {
	return s.table.Find(maphash.Bytes(hashSeed, key), func(k *counter) bool { return bytes.Equal(k.key, key) })
}

// addCounter requires that the set has no counter of the key.
func (s *counterSet) addCounter(k *counter) {
	k.hash = maphash.Bytes(hashSeed, k.key)
	s.table.Insert(k.hash, k)
	k.indexedDeltaCount, k.isBacklogged = 0, false
	s.updateUnstored(k)
}

// updateUnstored must follow a change of the counter's deltas before the next read.
func (s *counterSet) updateUnstored(k *counter) {
	s.updateIndexes(k, k.deltas.count, k.hasFinalDelta())
}

func (s *counterSet) updateIndexes(k *counter, deltaCount int, isBacklogged bool) {
	updateIndex(&s.unstored, k, k.indexedDeltaCount > 0, deltaCount > 0)
	updateIndex(&s.backlogged, k, k.isBacklogged, isBacklogged)
	s.deltaCount += deltaCount - k.indexedDeltaCount
	k.indexedDeltaCount, k.isBacklogged = deltaCount, isBacklogged
}

func updateIndex(index *btree.Map[string, *counter], k *counter, wasMember, isMember bool) {
	if isMember && !wasMember {
		index.Set(string(k.key), k)
	} else if wasMember && !isMember {
		index.Delete(kv.ViewString(k.key))
	}
}

// listUnstoredCounters returns the counters in span that have deltas, in key order.
func (s *counterSet) listUnstoredCounters(span kv.Span) (counters []*counter) {
	s.unstored.Ascend(kv.ViewString(span.Start), func(_ string, k *counter) bool {
		isWithin := span.Contains(k.key)
		if isWithin {
			counters = append(counters, k)
		}
		return isWithin
	})
	return counters
}

func (s *counterSet) removeCounter(k *counter) {
	s.updateIndexes(k, 0, false)
	s.table.Delete(k.hash, k)
}

// listCounters returns the counters for which accept holds, in key order. A nil accept takes all.
func (s *counterSet) listCounters(accept func(*counter) bool) []*counter {
	var counters []*counter
	for k := range s.table.IterateValues() {
		if accept == nil || accept(k) {
			counters = append(counters, k)
		}
	}
	slices.SortFunc(counters, func(left, right *counter) int { return bytes.Compare(left.key, right.key) })
	return counters
}

// cloneCounters returns the encoded fields of all counters, in key order.
func (s *counterSet) cloneCounters() []counter {
	clones := make([]counter, s.table.Count())
	for index, k := range s.listCounters(nil) {
		clone := &clones[index]
		clone.key, clone.deltas = append(clone.shortKey[:0], k.key...), k.deltas.cloneList()
		clone.pendingLockTimestamps = append(clone.firstLockTimestamp[:0], k.pendingLockTimestamps...)
	}
	return clones
}

func (s *counterSet) code(c *codec.Codec) {
	counters := s.listCounters(nil)
	codec.Slice(c, &counters, func(k **counter, c *codec.Codec) {
		if !c.IsDecoding() {
			(*k).code(c)
			return
		}
		decoded := &counter{}
		if decoded.code(c); s.findCounter(decoded.key) != nil {
			c.Fail("key %.200q has two counters", decoded.key)
			return
		}
		decoded.key = bytes.Clone(decoded.key)
		s.addCounter(decoded)
	})
}
