package server

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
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
	readNumber := func(name, format string) (number uint64, isValid bool) {
		content, _ := fs.ReadFile(root, name)
		_, err := fmt.Sscanf(string(content), format, &number)
		return number, err == nil
	}
	kibibytes, _ := readNumber("proc/meminfo", "MemTotal: %d")
	limitBytes := kibibytes << 10
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup")
	for _, membership := range strings.Fields(string(memberships)) {
		mount, fileName := "sys/fs/cgroup", "memory.max"
		group, isFound := strings.CutPrefix(membership, "0::")
		if !isFound {
			mount, fileName = "sys/fs/cgroup/memory", "memory.limit_in_bytes"
			_, group, isFound = strings.Cut(membership, ":memory:")
		}
		for ; isFound; group, isFound = path.Dir(group), path.Dir(group) != group {
			if groupBytes, isLimited := readNumber(path.Join(mount, group, fileName), "%d"); isLimited {
				limitBytes = min(limitBytes, groupBytes)
			}
		}
	}
	return limitBytes
}
