package raftlog

import "golang.org/x/sys/unix"

// ReadFileID combines the inode number, which a later file may reuse, with the birth
// time. Either is zero if the file system does not report it.
func ReadFileID(path string) uint64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status) != nil {
		return 0
	}
	return status.Ino + uint64(status.Btime.Sec)<<32 + uint64(status.Btime.Nsec)
}
