package groupstate

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hashtable"
)

// hashSeed does not affect behavior, because listCounters sorts.
var hashSeed = maphash.MakeSeed()

// counterSet holds counters by key. The zero value is empty.
type counterSet struct {
	table hashtable.Table[*counter]
}

func (s *counterSet) findCounter(key []byte) *counter {
	if found := s.table.Find(maphash.Bytes(hashSeed, key), func(k **counter) bool { return bytes.Equal((*k).key, key) }); found != nil {
		return *found
	}
	return nil
}

// addCounter requires that the set has no counter of the key.
func (s *counterSet) addCounter(k *counter) {
	k.hash = maphash.Bytes(hashSeed, k.key)
	s.table.Insert(k.hash, k)
}

func (s *counterSet) removeCounter(k *counter) {
	s.table.Delete(k.hash, func(other **counter) bool { return *other == k })
}

// listCounters returns the counters for which accept holds, in key order. A nil accept takes all.
func (s *counterSet) listCounters(accept func(*counter) bool) []*counter {
	var counters []*counter
	for k := range s.table.IterateValues() {
		if accept == nil || accept(*k) {
			counters = append(counters, *k)
		}
	}
	slices.SortFunc(counters, func(left, right *counter) int { return bytes.Compare(left.key, right.key) })
	return counters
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
