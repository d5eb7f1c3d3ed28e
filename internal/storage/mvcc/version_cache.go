package mvcc

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/base/hugepage"
	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

const (
	cachedRowBytes = 128
	// slotsPerBucket fills a cache line. A larger bucket overflows more rarely.
	slotsPerBucket    = 28
	initialCacheBytes = 128 << 10
)

// cachedRow holds a row of up to cachedRowBytes.
type cachedRow [cachedRowBytes]byte

// versionCache holds the newest flushed version of keys that were read, and in its
// free slots that of keys that were overwritten. A hot key is in every table, so no
// filter shortens its lookup in Pebble. The flush maintains the cache, so that a
// commit does not touch it.
//
// Invariant: a cached row exists, and is at least as new as its key's versions
// in the buffers whose flush has finished. While a buffer clears a span, the
// cache is not used for that span, and the buffer's flush empties it. A deletion at or
// below Horizons.Deletion may no longer exist, so a read evicts it.
type versionCache struct {
	capacityBytes int64
	// table starts small. Replacing it with an empty one keeps the invariant.
	table       atomic.Pointer[cacheTable]
	insertCount atomic.Int64
}

type cacheTable struct {
	buckets []cacheBucket
	// rows are apart from the buckets, so that a miss reads one cache line.
	rows [][slotsPerBucket]cachedRow
	// Only the initial table is replaced, and it is too small for a mapping.
	bucketMapping, rowMapping *hugepage.Mapping
}

type cacheBucket struct {
	mutex sync.Mutex
	// tags are zero for a free slot.
	tags [slotsPerBucket]uint16
}

func newVersionCache(capacityBytes int64) *versionCache {
	cache := &versionCache{capacityBytes: capacityBytes}
	cache.replaceTable(min(capacityBytes, initialCacheBytes))
	return cache
}

func (c *versionCache) replaceTable(tableBytes int64) {
	bucketCount := max(int(tableBytes/(slotsPerBucket*cachedRowBytes)), 1)
	table := &cacheTable{}
	table.buckets, table.bucketMapping = hugepage.MakeSlice[cacheBucket](bucketCount)
	table.rows, table.rowMapping = hugepage.MakeSlice[[slotsPerBucket]cachedRow](bucketCount)
	c.table.Store(table)
}

func (c *versionCache) growTable() { c.replaceTable(c.capacityBytes) }

func makeCacheTag(hash uint64) uint16 { return uint16(hash>>32) | 1 }

// prefetchBucket prepares lockBucket.
func (c *versionCache) prefetchBucket(hash uint64) {
	buckets := c.table.Load().buckets
	prefetch.LoadLine(&buckets[rowcodec.ScaleHash(hash, len(buckets))])
}

// lockBucket returns the locked bucket of prefix and its rows. slot is the index
// of prefix in them, or -1.
func (c *versionCache) lockBucket(prefix rowcodec.HashedPrefix) (bucket *cacheBucket, rows *[slotsPerBucket]cachedRow, slot int) {
	table := c.table.Load()
	index := rowcodec.ScaleHash(prefix.Hash, len(table.buckets))
	bucket, rows = &table.buckets[index], &table.rows[index]
	bucket.mutex.Lock()
	for slot := range bucket.tags {
		if bucket.tags[slot] == makeCacheTag(prefix.Hash) && prefix.MatchesRow(rows[slot][:]) {
			return bucket, rows, slot
		}
	}
	return bucket, rows, -1
}

// copyRow returns the row of prefix in output, or nil.
func (c *versionCache) copyRow(output *cachedRow, prefix rowcodec.HashedPrefix) rowcodec.Row {
	bucket, rows, slot := c.lockBucket(prefix)
	defer bucket.mutex.Unlock()
	if slot < 0 {
		return nil
	}
	*output = rows[slot]
	return output[:]
}

// insertRow caches the newest row of prefix in Pebble and the sealed buffer.
// isCurrent reports that no buffer was sealed and no table installed since that was read. It is called
// under the lock, so the next flush finds the row. NeedsGrowth is set once, when
// the caller should run growTable in the background.
func (c *versionCache) insertRow(prefix rowcodec.HashedPrefix, newest rowcodec.Row, isCurrent func() bool) (needsGrowth bool) {
	if newest = newest.TrimRow(); len(newest) > cachedRowBytes {
		return false
	}
	bucket, rows, slot := c.lockBucket(prefix)
	defer bucket.mutex.Unlock()
	if slot >= 0 || !isCurrent() {
		return false
	}
	if slot = slices.Index(bucket.tags[:], 0); slot < 0 {
		slot = rand.IntN(slotsPerBucket)
	}
	bucket.tags[slot] = makeCacheTag(prefix.Hash)
	copy(rows[slot][:], newest)
	return c.countInsertion()
}

func (c *versionCache) countInsertion() (needsGrowth bool) {
	return c.insertCount.Add(1) == initialCacheBytes/cachedRowBytes/2 && c.capacityBytes > initialCacheBytes
}

// cacheUpdate is the arguments of updateRow.
type cacheUpdate struct {
	prefix   rowcodec.HashedPrefix
	flushed  rowcodec.Row
	isNewest bool
}

// updateRows overlaps the cache misses of the buckets, and then those of the rows.
func (c *versionCache) updateRows(updates []cacheUpdate) {
	for index := range updates {
		c.prefetchBucket(updates[index].prefix.Hash)
	}
	table, targets := c.table.Load(), make([]*cachedRow, 0, writebuffer.PrefetchCount)
	for _, update := range updates {
		index := rowcodec.ScaleHash(update.prefix.Hash, len(table.buckets))
		bucket := &table.buckets[index]
		bucket.mutex.Lock()
		if slot := slices.IndexFunc(bucket.tags[:], func(tag uint16) bool { return tag == 0 || tag == makeCacheTag(update.prefix.Hash) }); slot >= 0 {
			targets = append(targets, &table.rows[index][slot])
		}
		bucket.mutex.Unlock()
	}
	for _, target := range targets {
		prefetch.LoadLine(&target[0])
		prefetch.LoadLine(&target[cachedRowBytes-1])
	}
	for _, update := range updates {
		if c.updateRow(update.prefix, update.flushed, update.isNewest) {
			c.growTable()
		}
	}
}

// updateRow replaces the cached row of prefix, unless flushed is older. If
// isNewest, Pebble has no newer version, and the row may also take a free slot.
func (c *versionCache) updateRow(prefix rowcodec.HashedPrefix, flushed rowcodec.Row, isNewest bool) (needsGrowth bool) {
	bucket, rows, slot := c.lockBucket(prefix)
	defer bucket.mutex.Unlock()
	switch {
	case slot < 0 && isNewest && len(flushed.TrimRow()) <= cachedRowBytes:
		if slot = slices.Index(bucket.tags[:], 0); slot >= 0 {
			bucket.tags[slot] = makeCacheTag(prefix.Hash)
			copy(rows[slot][:], flushed.TrimRow())
			return c.countInsertion()
		}
	case slot < 0 || bytes.Compare(rowcodec.Row(rows[slot][:]).GetKey(), flushed.GetKey()) < 0:
	case len(flushed.TrimRow()) <= cachedRowBytes:
		copy(rows[slot][:], flushed.TrimRow())
	default:
		bucket.tags[slot] = 0
	}
	return false
}

func (c *versionCache) removeRow(prefix rowcodec.HashedPrefix) {
	bucket, _, slot := c.lockBucket(prefix)
	defer bucket.mutex.Unlock()
	if slot >= 0 {
		bucket.tags[slot] = 0
	}
}

// removeRowsWithin takes sorted and disjoint bounds.
func (c *versionCache) removeRowsWithin(keys []rowcodec.Bounds) {
	table := c.table.Load()
	for bucketIndex := range table.buckets {
		bucket := &table.buckets[bucketIndex]
		bucket.mutex.Lock()
		for slot, tag := range bucket.tags {
			if tag == 0 {
				continue
			}
			key := rowcodec.Row(table.rows[bucketIndex][slot][:]).GetKey()
			index := sort.Search(len(keys), func(index int) bool { return rowcodec.CompareKeys(key, keys[index].Upper) < 0 })
			if index < len(keys) && keys[index].Contains(key) {
				bucket.tags[slot] = 0
			}
		}
		bucket.mutex.Unlock()
	}
}

func (c *versionCache) removeAllRows() {
	buckets := c.table.Load().buckets
	for index := range buckets {
		bucket := &buckets[index]
		bucket.mutex.Lock()
		clear(bucket.tags[:])
		bucket.mutex.Unlock()
	}
}
