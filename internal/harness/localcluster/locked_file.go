package localcluster

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// lockFile creates path if necessary and waits for an exclusive lock on it. The
// lock ends when every descriptor of the file is closed, inherited ones included.
func lockFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
}
