package raftlog

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// readOwnedFile fills content. It ignores a file of another user, since every user may write to the directory.
func readOwnedFile(path string, content []byte) (found bool) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	var status syscall.Stat_t
	if syscall.Fstat(int(file.Fd()), &status) != nil || int(status.Uid) != os.Geteuid() {
		return false
	}
	_, err = io.ReadFull(file, content)
	return err == nil
}

// replaceOwnedFile is atomic, and returns the open file. After an error, it tries to leave no file at path.
func replaceOwnedFile(path string, makeContent func(*os.File) []byte) (*os.File, error) {
	file, err := os.CreateTemp(filepath.Dir(path), "parakv-new-")
	if err != nil {
		return nil, removeOwnedFile(path, err)
	}
	_, err = file.Write(makeContent(file))
	if err = errors.Join(err, file.Sync()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return nil, removeOwnedFile(path, errors.Join(err, file.Close(), os.Remove(file.Name())))
	}
	return file, nil
}

// removeOwnedFile returns cause.
func removeOwnedFile(path string, cause error) error {
	_ = os.Remove(path) // The file may be missing, or belong to another user.
	return cause
}
