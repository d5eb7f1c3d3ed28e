package localcluster

import "golang.org/x/sys/unix"

// isInMemory reports whether path is on a file system in memory.
func isInMemory(path string) (bool, error) {
	var fileSystem unix.Statfs_t
	err := unix.Statfs(path, &fileSystem)
	magic := uint32(fileSystem.Type)
	return magic == unix.TMPFS_MAGIC || magic == unix.RAMFS_MAGIC, err
}
