package server

import (
	"fmt"
	"io/fs"
	"path"
	"strings"
)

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
