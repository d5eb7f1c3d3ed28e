package tablefs

import (
	"errors"
	"syscall"
)

// errnoUnclean is Linux's EUCLEAN, which other systems do not define.
const errnoUnclean = syscall.Errno(117)

// IsUnreadable reports whether err may mean a bad sector, or damaged metadata of the file system.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errnoUnclean)
}
