package mvcc

import (
	"bytes"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
)

const (
	// cacheBytesPerSlot sizes the version cache from Options.CacheBytes. A full
	// slot takes less than a tenth of that.
	cacheBytesPerSlot = 4 << 10
	// maxCachedBytes limits the key and value of one slot.
	maxCachedBytes = 256
)

// versionCache holds the newest version of keys that were read recently. A hot
// key is in every level, so no bloom filter shortens its lookup in Pebble.
//
// Invariant: a valid slot holds the newest version of its key, buffered writes
// included. It relies on one session at a time using a key. The cache is
// direct-mapped, and shared so that a key may move between sessions.
type versionCache struct {
	seed  maphash.Seed
	slots []versionSlot
	// generation is positive. A slot is valid only in the generation that filled it.
	generation atomic.Uint64
}

type versionSlot struct {
	mutex      sync.Mutex
	generation uint64
	keyHash    uint64
	key        []byte
	version    kv.Version
}

func newVersionCache(cacheBytes int64) *versionCache {
	cache := &versionCache{seed: maphash.MakeSeed(), slots: make([]versionSlot, max(cacheBytes/cacheBytesPerSlot, 1))}
	cache.invalidateAll()
	return cache
}

func (c *versionCache) invalidateAll() { c.generation.Add(1) }

// lockSlot locks the slot of key and reports whether it holds key.
func (c *versionCache) lockSlot(key []byte) (slot *versionSlot, keyHash uint64, holdsKey bool) {
	keyHash = maphash.Bytes(c.seed, key)
	slot = &c.slots[keyHash%uint64(len(c.slots))]
	slot.mutex.Lock()
	return slot, keyHash, slot.keyHash == keyHash && slot.generation == c.generation.Load() && bytes.Equal(slot.key, key)
}

// getVersion returns a copy of the newest version, if it is at or below at.
func (c *versionCache) getVersion(key []byte, at hlc.Timestamp) (kv.Version, bool) {
	slot, _, holdsKey := c.lockSlot(key)
	defer slot.mutex.Unlock()
	if !holdsKey || slot.version.Timestamp > at {
		return kv.Version{}, false
	}
	version := slot.version
	version.Value = copyBytes(version.Value)
	return version, true
}

// insertVersion caches a version that was just read as the newest of key.
func (c *versionCache) insertVersion(key []byte, version kv.Version) {
	if len(key) > maxCachedBytes {
		return
	}
	slot, keyHash, _ := c.lockSlot(key)
	defer slot.mutex.Unlock()
	slot.generation, slot.keyHash, slot.key = c.generation.Load(), keyHash, append(slot.key[:0], key...)
	slot.setVersion(version)
}

// observeWrite updates key if it is cached and version is not older.
func (c *versionCache) observeWrite(key []byte, version kv.Version) {
	slot, _, holdsKey := c.lockSlot(key)
	defer slot.mutex.Unlock()
	if holdsKey && version.Timestamp >= slot.version.Timestamp {
		slot.setVersion(version)
	}
}

// setVersion invalidates the slot if version is too large for it.
func (s *versionSlot) setVersion(version kv.Version) {
	if len(s.key)+len(version.Value) > maxCachedBytes {
		s.generation = 0
		return
	}
	s.version = kv.Version{Timestamp: version.Timestamp, Exists: version.Exists, Value: s.version.Value[:0]}
	if version.Exists {
		s.version.Value = append(s.version.Value, version.Value...)
	}
}
