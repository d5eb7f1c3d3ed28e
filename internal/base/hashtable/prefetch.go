package hashtable

import "github.com/lemonfield-pay/parakv/internal/base/prefetch"

// PrefetchSlot starts the cache miss of a following access with hash.
func (t *Table[T]) PrefetchSlot(hash uint64) {
	if len(t.slots) > 0 {
		prefetch.LoadLine(&t.slots[t.getFirst(hash)])
	}
}

// PeekValue returns the first value with the hash, or nil. It does not read the value, so the caller can prefetch it.
func (t *Table[T]) PeekValue(hash uint64) *T { return t.Find(hash, func(*T) bool { return true }) }
