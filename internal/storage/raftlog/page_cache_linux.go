package raftlog

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evictFromPageCache drops the clean cached pages of file.
func evictFromPageCache(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
