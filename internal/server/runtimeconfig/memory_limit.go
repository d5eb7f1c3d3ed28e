package runtimeconfig

import (
	"cmp"
	"io/fs"
	"os"
)

// assumedMemoryBytes applies on systems other than Linux.
const assumedMemoryBytes = 4 << 30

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
