package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Directory is a Store with one file per object. Its value is the path, which the first write creates.
type Directory string

func (d Directory) getPath(name string) string { return filepath.Join(string(d), name) }

// OpenObject implements Store.
func (d Directory) OpenObject(_ context.Context, name string) (io.ReadCloser, error) {
	return d.openRegularFile(name)
}

// openRegularFile rejects a pipe or a device, whose open or read may never end.
func (d Directory) openRegularFile(name string) (*os.File, error) {
	info, err := os.Stat(d.getPath(name))
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("path=%q is not a regular file", d.getPath(name))
	}
	return os.Open(d.getPath(name))
}

// ReadObject implements Store.
func (d Directory) ReadObject(_ context.Context, name string, maxBytes int) ([]byte, Version, error) {
	file, err := d.openRegularFile(name)
	if err != nil {
		return nil, Absent, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		err = checkObjectSize(name, info.Size(), maxBytes)
	}
	if err != nil {
		return nil, Absent, err
	}
	content := make([]byte, info.Size())
	if _, err := io.ReadFull(file, content); err != nil {
		return nil, Absent, err
	}
	return content, formatVersion(xxhash.Sum64(content)), nil
}

func formatVersion(contentHash uint64) Version { return Version(strconv.FormatUint(contentHash, 16)) }

func (d Directory) readVersion(name string) (Version, error) {
	file, err := d.openRegularFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return Absent, nil
	} else if err != nil {
		return Absent, err
	}
	defer file.Close()
	hash := xxhash.New()
	_, err = io.Copy(hash, file)
	return formatVersion(hash.Sum64()), err
}

// PutObject implements Store.
func (d Directory) PutObject(ctx context.Context, name string, content []byte, expected Version) (Version, error) {
	if err := createDirectory(string(d)); err != nil {
		return Absent, err
	}
	// The timeout doubles, so that the writers on a slow file system stop fencing each other.
	for lockTimeout := initialLockTimeout; ; lockTimeout *= 2 {
		temporaryPath, err := d.writeTemporaryFile(name, content)
		if err != nil {
			return Absent, err
		}
		err = d.renameIfUnchanged(ctx, temporaryPath, name, expected, lockTimeout)
		if err == nil {
			return formatVersion(xxhash.Sum64(content)), syncDirectory(string(d))
		}
		if !errors.Is(err, errFenced) || lockTimeout > maxLockTimeout {
			return Absent, errors.Join(err, d.DeleteObject(ctx, filepath.Base(temporaryPath)))
		}
	}
}

func (d Directory) writeTemporaryFile(name string, content []byte) (path string, err error) {
	file, err := os.CreateTemp(string(d), name+".*"+TemporarySuffix)
	if err != nil {
		return "", err
	}
	_, err = file.Write(content)
	if err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	return file.Name(), nil
}

func (d Directory) renameIfUnchanged(ctx context.Context, temporaryPath, name string, expected Version, lockTimeout time.Duration) error {
	lock, err := d.acquireLock(ctx, filepath.Base(temporaryPath), lockTimeout)
	if err != nil {
		return err
	}
	defer lock.Close()
	current, err := d.readVersion(name)
	if err != nil {
		return err
	}
	if current != expected {
		return fmt.Errorf("write object=%s: %w", name, ErrConflict)
	}
	err = os.Rename(temporaryPath, d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("write object=%s: %w", name, errFenced)
	}
	return err
}

// createDirectory makes each new directory of path durable.
func createDirectory(path string) error {
	_, err := os.Stat(path)
	parent := filepath.Dir(filepath.Clean(path))
	if !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := createDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(parent)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ListObjects implements Store.
func (d Directory) ListObjects(context.Context) (names []string, err error) {
	entries, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), lockFileName) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// DeleteObject implements Store.
func (d Directory) DeleteObject(_ context.Context, name string) error {
	if err := os.Remove(d.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// OpenSubstore implements Store.
func (d Directory) OpenSubstore(name string) Store { return Directory(d.getPath(name)) }

// DeleteSubstore implements Store.
func (d Directory) DeleteSubstore(_ context.Context, name string) error {
	return os.RemoveAll(d.getPath(name))
}
