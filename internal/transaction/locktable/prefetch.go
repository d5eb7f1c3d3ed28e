package locktable

import (
	"hash/maphash"

	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
)

// PrefetchKey starts the cache miss of a following lookup of key.
func (t *Table) PrefetchKey(key []byte) { t.keys.PrefetchSlot(maphash.Bytes(hashSeed, key)) }

// PrefetchRelease loads what Release reads of each owner. A pass needs the results of the
// previous one, but the cache misses within a pass overlap.
func (t *Table) PrefetchRelease(owners []*Owner) {
	forEachLock := func(visit func(*lock)) {
		for _, owner := range owners {
			for _, l := range owner.locks[:min(len(owner.locks), len(owner.firstLocks))] {
				visit(l)
			}
		}
	}
	forEachLock(func(l *lock) { prefetch.LoadObject(l) })
	forEachLock(func(l *lock) { prefetch.LoadObject(l.state) })
	forEachLock(func(l *lock) { t.keys.PrefetchSlot(l.state.hash) })
}
