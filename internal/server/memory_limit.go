package server

import (
	"cmp"
	"io/fs"
	"os"
)

const (
	// assumedMemoryBytes applies on systems other than Linux.
	assumedMemoryBytes = 4 << 30
	minCacheBytes      = 16 << 20
)

// memoryPlan is the limits of a node's large caches. What they leave is for the heap and the page cache.
type memoryPlan struct {
	cacheBytes, keyFilterBytes int64
	memtableBytes              uint64
	retainedLogBytes           int
}

// planMemory gives the key filter the largest share, because a transfer checks six
// absent keys. It needs about 1/50 of the data, and grows on use.
func (c Config) planMemory() memoryPlan {
	getShare := func(divisor, maxBytes uint64) uint64 { return min(max(c.MemoryBytes/divisor, minCacheBytes), maxBytes) }
	return memoryPlan{
		cacheBytes:       cmp.Or(c.CacheBytes, int64(getShare(32, 1<<30))),
		keyFilterBytes:   cmp.Or(c.CacheBytes/2, int64(getShare(4, 32<<30))),
		memtableBytes:    cmp.Or(c.MemtableBytes, getShare(16, 128<<20)),
		retainedLogBytes: int(getShare(8, 128<<20)),
	}
}

// ReadMemoryLimit returns the bytes of memory that the machine and the cgroup permit.
func ReadMemoryLimit() uint64 { return cmp.Or(readMemoryLimit(os.DirFS("/")), assumedMemoryBytes) }

// readMemoryLimit returns the least of the machine's memory and the limits of the
// process's cgroup and its ancestors, in bytes. It is zero without a Linux root file system.
func readMemoryLimit(root fs.FS) uint64 {
	var kibibytes, groupBytes uint64
	scanFile(root, "proc/meminfo", "MemTotal: %d", &kibibytes)
	limitBytes := kibibytes << 10
	for _, directory := range listCgroupDirectories(root, "memory") {
		if scanFile(root, directory+"/memory.max", "%d", &groupBytes) || scanFile(root, directory+"/memory.limit_in_bytes", "%d", &groupBytes) {
			limitBytes = min(limitBytes, groupBytes)
		}
	}
	return limitBytes
}
