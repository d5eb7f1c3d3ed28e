package coordinator

import "slices"

// indexer numbers distinct small integers in order of first use, without hashing
// or clearing. One use must end before the next reset.
type indexer struct {
	// firstValues are searched linearly, which is faster than a cache miss in slots.
	firstValues [16]int
	slots       []indexerSlot
	generation  uint64
	count       int
}

type indexerSlot struct {
	generation uint64
	index      int
}

func (x *indexer) reset() {
	x.generation++
	x.count = 0
}

func (x *indexer) getOrCreateIndex(value int) (index int, isNew bool) {
	if index := slices.Index(x.firstValues[:min(x.count, len(x.firstValues))], value); index >= 0 {
		return index, false
	}
	if x.count < len(x.firstValues) {
		x.firstValues[x.count] = value
		x.count++
		return x.count - 1, true
	}
	if value >= len(x.slots) {
		x.slots = append(x.slots, make([]indexerSlot, value+1-len(x.slots))...)
	}
	slot := &x.slots[value]
	if isNew = slot.generation != x.generation; isNew {
		*slot = indexerSlot{generation: x.generation, index: x.count}
		x.count++
	}
	return slot.index, isNew
}
