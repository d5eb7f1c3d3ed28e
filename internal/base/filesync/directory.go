package filesync

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// SyncDirectory makes the creation, renaming and removal of the entries of path
// durable. A sync of a file covers only its content.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectories is os.MkdirAll with a sync of the parent of each new directory.
func CreateDirectories(path string, mode os.FileMode) error {
	var parents []string
	for child := filepath.Clean(path); child != filepath.Dir(child); child = filepath.Dir(child) {
		if _, err := os.Lstat(child); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		parents = append(parents, filepath.Dir(child))
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	for _, parent := range parents {
		if err := SyncDirectory(parent); err != nil {
			return err
		}
	}
	return nil
}
