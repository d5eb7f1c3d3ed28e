package hashtable

import "github.com/lemonfield-pay/parakv/internal/base/prefetch"

// PrefetchSlot starts the cache miss of a following access with hash.
func (t *Table[V]) PrefetchSlot(hash uint64) {
	if len(t.slots) > 0 {
		prefetch.LoadLine(&t.slots[hash>>t.shift])
	}
}
