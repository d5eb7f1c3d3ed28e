//go:build !linux

package raftlog

import "golang.org/x/sys/unix"

// ReadFileID returns the inode number, or UnknownFileID if the file system does not report it.
func ReadFileID(path string) uint64 {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return UnknownFileID
	}
	return status.Ino
}
