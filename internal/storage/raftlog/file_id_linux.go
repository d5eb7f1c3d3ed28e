package raftlog

import "golang.org/x/sys/unix"

// ReadFileID combines the inode number, which a later file may reuse, with the birth
// time, if the file system has one. Without an inode number, it returns UnknownFileID.
func ReadFileID(path string) uint64 {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status)
	if err != nil || status.Mask&unix.STATX_INO == 0 {
		return UnknownFileID
	}
	return status.Ino + uint64(status.Btime.Sec)<<32 + uint64(status.Btime.Nsec)
}
