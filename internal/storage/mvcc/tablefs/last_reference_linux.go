package tablefs

import (
	"os"

	"golang.org/x/sys/unix"
)

// isLastReference reports whether file has no name, and no other descriptor or mapping in any
// process. It cannot gain one afterwards. Other file systems than ext4 and XFS may not count links.
func isLastReference(file *os.File) bool {
	var fileSystem unix.Statfs_t
	var status unix.Stat_t
	if unix.Fstatfs(int(file.Fd()), &fileSystem) != nil || (fileSystem.Type != unix.EXT4_SUPER_MAGIC && fileSystem.Type != unix.XFS_SUPER_MAGIC) ||
		unix.Fstat(int(file.Fd()), &status) != nil || status.Nlink != 0 {
		return false
	}
	// The kernel grants a write lease only to the sole user of a file.
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	return err == nil
}
