package mvcc

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
)

const (
	cachedRowBytes = 128
	slotsPerBucket = 6
)

// cachedRow holds a row of up to cachedRowBytes.
type cachedRow [cachedRowBytes]byte

// versionCache holds the newest flushed version of keys that were read. A hot
// key is in every table, so no filter shortens its lookup in Pebble. The flush
// maintains the cache, so that a commit does not touch it.
//
// Invariant: a cached row exists, and is at least as new as its key's versions
// in the buffers whose flush has finished. While a buffer clears a span, the
// cache is not used for that span, and the buffer's flush empties it.
type versionCache struct {
	buckets []cacheBucket
	// rows are apart from the buckets, so that a miss reads one cache line and
	// unused rows take no physical memory.
	rows [][slotsPerBucket]cachedRow
}

type cacheBucket struct {
	mutex sync.Mutex
	// tags are zero for a free slot.
	tags [slotsPerBucket]uint32
}

func newVersionCache(capacityBytes int64) *versionCache {
	bucketCount := max(capacityBytes/(slotsPerBucket*cachedRowBytes), 1)
	return &versionCache{buckets: make([]cacheBucket, bucketCount), rows: make([][slotsPerBucket]cachedRow, bucketCount)}
}

func makeCacheTag(hash uint64) uint32 { return uint32(hash>>32) | 1 }

// lockBucket returns the locked bucket of prefix and its rows. slot is the index
// of prefix in them, or -1.
func (c *versionCache) lockBucket(prefix hashedPrefix) (bucket *cacheBucket, rows *[slotsPerBucket]cachedRow, slot int) {
	index := scaleHash(prefix.hash, len(c.buckets))
	bucket, rows = &c.buckets[index], &c.rows[index]
	bucket.mutex.Lock()
	for slot := range bucket.tags {
		if bucket.tags[slot] == makeCacheTag(prefix.hash) && prefix.matchesRow(rows[slot][:]) {
			return bucket, rows, slot
		}
	}
	return bucket, rows, -1
}

// copyRow returns the row of prefix in output, or nil.
func (c *versionCache) copyRow(output *cachedRow, prefix hashedPrefix) row {
	bucket, rows, slot := c.lockBucket(prefix)
	defer bucket.mutex.Unlock()
	if slot < 0 {
		return nil
	}
	*output = rows[slot]
	return output[:]
}

// insertRow caches the newest row of prefix in Pebble and the sealed buffer.
// isCurrent reports that no buffer was sealed since that was read. It is called
// under the lock, so the next flush finds the row.
func (c *versionCache) insertRow(prefix hashedPrefix, newest row, isCurrent func() bool) {
	if !fitsCachedRow(newest) {
		return
	}
	bucket, rows, slot := c.lockBucket(prefix)
	defer bucket.mutex.Unlock()
	if slot >= 0 || !isCurrent() {
		return
	}
	if slot = slices.Index(bucket.tags[:], 0); slot < 0 {
		slot = rand.IntN(slotsPerBucket)
	}
	bucket.tags[slot] = makeCacheTag(prefix.hash)
	appendRow(rows[slot][:0], newest.getKey(), newest.getValue())
}

// updateRow replaces the cached row of prefix, unless flushed is older.
func (c *versionCache) updateRow(prefix hashedPrefix, flushed row) {
	bucket, rows, slot := c.lockBucket(prefix)
	defer bucket.mutex.Unlock()
	switch {
	case slot < 0 || bytes.Compare(row(rows[slot][:]).getKey(), flushed.getKey()) < 0:
	case fitsCachedRow(flushed):
		appendRow(rows[slot][:0], flushed.getKey(), flushed.getValue())
	default:
		bucket.tags[slot] = 0
	}
}

func (c *versionCache) removeAllRows() {
	for index := range c.buckets {
		bucket := &c.buckets[index]
		bucket.mutex.Lock()
		clear(bucket.tags[:])
		bucket.mutex.Unlock()
	}
}

func fitsCachedRow(r row) bool {
	return rowHeaderBytes+len(r.getKey())+len(r.getValue()) <= cachedRowBytes
}
