package hashtable

import (
	"iter"
	"math/bits"
)

const minSlotCount = 8

// slot is empty if its value is nil.
type slot[T any] struct {
	hash  uint64
	value *T
}

// Table holds pointers by a well-mixed hash. The zero Table is empty.
type Table[T any] struct {
	slots []slot[T]
	count int
	shift uint8
}

// Count returns the number of values.
func (t *Table[T]) Count() int { return t.count }

func (t *Table[T]) getFirst(hash uint64) uint64 { return hash >> (t.shift & 63) }

func (t *Table[T]) getNext(index uint64) uint64 { return (index + 1) & uint64(len(t.slots)-1) }

// Find returns the value with the hash that matches, or nil. It is small enough to be inlined, with matches.
func (t *Table[T]) Find(hash uint64, matches func(*T) bool) *T {
	slots := t.slots
	for index := hash >> (t.shift & 63); index < uint64(len(slots)) && slots[index].value != nil; index = (index + 1) & uint64(len(slots)-1) {
		if s := slots[index]; s.hash == hash && matches(s.value) {
			return s.value
		}
	}
	return nil
}

// Insert adds a value that is absent.
func (t *Table[T]) Insert(hash uint64, value *T) {
	if 2*t.count >= len(t.slots) {
		t.resize(max(minSlotCount, 2*len(t.slots)))
	}
	t.count++
	t.storeSlot(slot[T]{hash: hash, value: value})
}

func (t *Table[T]) storeSlot(s slot[T]) {
	index := t.getFirst(s.hash)
	for t.slots[index].value != nil {
		index = t.getNext(index)
	}
	t.slots[index] = s
}

func (t *Table[T]) resize(slotCount int) {
	previous := t.slots
	t.slots, t.shift = make([]slot[T], slotCount), uint8(64-bits.TrailingZeros(uint(slotCount)))
	for _, s := range previous {
		if s.value != nil {
			t.storeSlot(s)
		}
	}
}

// Delete removes value, which was inserted with hash. It does nothing if value is absent.
func (t *Table[T]) Delete(hash uint64, value *T) {
	if t.count == 0 {
		return
	}
	freeIndex := t.getFirst(hash)
	for ; t.slots[freeIndex].value != value; freeIndex = t.getNext(freeIndex) {
		if t.slots[freeIndex].value == nil {
			return
		}
	}
	// Later slots of the probe sequence move up, so no tombstone is needed.
	mask := uint64(len(t.slots) - 1)
	for index := t.getNext(freeIndex); t.slots[index].value != nil; index = t.getNext(index) {
		if probeStart := t.getFirst(t.slots[index].hash); (index-probeStart)&mask >= (index-freeIndex)&mask {
			t.slots[freeIndex], freeIndex = t.slots[index], index
		}
	}
	t.slots[freeIndex] = slot[T]{}
	t.count--
	// Shrinking after a burst keeps the table within the cache.
	if len(t.slots) > 8*minSlotCount && 16*t.count < len(t.slots) {
		t.resize(len(t.slots) / 2)
	}
}

// IterateValues yields the values in no particular order. The table must not change meanwhile.
func (t *Table[T]) IterateValues() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, s := range t.slots {
			if s.value != nil && !yield(s.value) {
				return
			}
		}
	}
}
