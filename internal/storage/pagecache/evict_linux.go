package pagecache

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// EvictFile drops the clean cached pages of file.
func EvictFile(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
