package server

import (
	"cmp"

	"github.com/lemonfield-pay/parakv/internal/base/limits"
)

const minCacheBytes = 16 << 20

// memoryBytesPerDelta is about three times what a held delta takes with its copies in a checkpoint.
const memoryBytesPerDelta = 256

// memoryPlan is the limits of a node's large caches. What they leave is for the heap and the page cache.
type memoryPlan struct {
	cacheBytes, tableFilterBytes, versionCacheBytes, keyFilterBytes int64
	memtableBytes                                                   uint64
	retainedLogBytes                                                int
	deltaBudgetCount                                                int
}

// planMemory gives the key filter the largest share, because a transfer checks six
// absent keys. It needs about 1/50 of the data, and the tables' filters 1/80. Both grow on use.
func (c Config) planMemory() memoryPlan {
	getShare := func(divisor, maxBytes uint64) uint64 { return min(max(c.MemoryBytes/divisor, minCacheBytes), maxBytes) }
	return memoryPlan{
		cacheBytes:        cmp.Or(c.CacheBytes/2, int64(getShare(16, 16<<30))),
		tableFilterBytes:  cmp.Or(c.CacheBytes/2, int64(getShare(8, 32<<30))),
		versionCacheBytes: cmp.Or(c.CacheBytes, int64(getShare(32, 1<<30))) / 4,
		keyFilterBytes:    cmp.Or(c.CacheBytes/2, int64(getShare(4, 32<<30))),
		memtableBytes:     cmp.Or(c.MemtableBytes, getShare(16, 128<<20)),
		retainedLogBytes:  int(getShare(8, 128<<20)),
		deltaBudgetCount:  int(getShare(1, limits.NodeDeltaBudgetCount*memoryBytesPerDelta) / memoryBytesPerDelta),
	}
}
