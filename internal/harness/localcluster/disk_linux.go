package localcluster

import (
	"errors"

	"golang.org/x/sys/unix"
)

// checkOnDisk returns an error if path is on a file system in memory.
func checkOnDisk(path string) error {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(path, &fileSystem); err != nil {
		return err
	}
	if magic := uint32(fileSystem.Type); magic == unix.TMPFS_MAGIC || magic == unix.RAMFS_MAGIC {
		return errors.New("the file system is tmpfs or ramfs, expected a disk")
	}
	return nil
}
