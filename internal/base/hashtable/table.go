package hashtable

import (
	"iter"
	"math/bits"
)

const minSlotCount = 8

type slot[V any] struct {
	// hash is zero in an empty slot.
	hash  uint64
	value V
}

// Table holds values by a well-mixed hash. The zero Table is empty. A pointer to
// a value is valid until the next Insert or Delete.
type Table[V any] struct {
	slots []slot[V]
	count int
	shift uint8
}

// Count returns the number of values.
func (t *Table[V]) Count() int { return t.count }

func (t *Table[V]) getNext(index uint64) uint64 { return (index + 1) & uint64(len(t.slots)-1) }

func (t *Table[V]) findIndex(hash uint64, matches func(*V) bool) (uint64, bool) {
	if t.count == 0 {
		return 0, false
	}
	hash |= 1
	for index := hash >> t.shift; t.slots[index].hash != 0; index = t.getNext(index) {
		if s := &t.slots[index]; s.hash == hash && matches(&s.value) {
			return index, true
		}
	}
	return 0, false
}

// Find returns the value with the hash that matches, or nil.
func (t *Table[V]) Find(hash uint64, matches func(*V) bool) *V {
	if index, found := t.findIndex(hash, matches); found {
		return &t.slots[index].value
	}
	return nil
}

// Insert adds a value that is absent.
func (t *Table[V]) Insert(hash uint64, value V) *V {
	if 2*t.count >= len(t.slots) {
		t.resize(max(minSlotCount, 2*len(t.slots)))
	}
	t.count++
	return t.storeSlot(slot[V]{hash: hash | 1, value: value})
}

func (t *Table[V]) storeSlot(s slot[V]) *V {
	index := s.hash >> t.shift
	for t.slots[index].hash != 0 {
		index = t.getNext(index)
	}
	t.slots[index] = s
	return &t.slots[index].value
}

func (t *Table[V]) resize(slotCount int) {
	previous := t.slots
	t.slots, t.shift = make([]slot[V], slotCount), uint8(64-bits.TrailingZeros(uint(slotCount)))
	for _, s := range previous {
		if s.hash != 0 {
			t.storeSlot(s)
		}
	}
}

// Delete removes the value with the hash that matches, if any.
func (t *Table[V]) Delete(hash uint64, matches func(*V) bool) {
	freeIndex, found := t.findIndex(hash, matches)
	if !found {
		return
	}
	// Later slots of the probe sequence move up, so no tombstone is needed.
	mask := uint64(len(t.slots) - 1)
	for index := t.getNext(freeIndex); t.slots[index].hash != 0; index = t.getNext(index) {
		if probeStart := t.slots[index].hash >> t.shift; (index-probeStart)&mask >= (index-freeIndex)&mask {
			t.slots[freeIndex], freeIndex = t.slots[index], index
		}
	}
	t.slots[freeIndex] = slot[V]{}
	// Shrinking after a burst keeps the table within the cache.
	if t.count--; len(t.slots) > 8*minSlotCount && 16*t.count < len(t.slots) {
		t.resize(len(t.slots) / 2)
	}
}

// IterateValues yields the values in no particular order. The table must not change meanwhile.
func (t *Table[V]) IterateValues() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		for index := range t.slots {
			if t.slots[index].hash != 0 && !yield(&t.slots[index].value) {
				return
			}
		}
	}
}
