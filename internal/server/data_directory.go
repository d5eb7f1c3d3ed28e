package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/filesync"
	"github.com/lemonfield-pay/parakv/internal/server/membership"
)

const quarantinePrefix = "quarantine-"

// dataDirectory is the path of the directory that holds everything a node stores.
type dataDirectory string

func (d dataDirectory) getPath(name string) string { return filepath.Join(string(d), name) }
func (d dataDirectory) getStorePath() string       { return d.getPath("store") }
func (d dataDirectory) getLogPath() string         { return d.getPath("log") }

// getPeerCachePath is outside the store, so that the cache outlives a corrupt store.
func (d dataDirectory) getPeerCachePath() string { return d.getPath("peers.json") }

// acquireLock creates the directory and excludes other nodes from it.
func (d dataDirectory) acquireLock() (io.Closer, error) {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, fmt.Errorf("--data-directory=%q: %w", d, err)
	}
	return d.lockFile("PROCESS_LOCK")
}

func (d dataDirectory) lockFile(name string) (io.Closer, error) {
	lock, err := vfs.Default.Lock(d.getPath(name))
	if err != nil {
		return nil, fmt.Errorf("--data-directory=%q cannot be locked; another node may be using it: %w", d, err)
	}
	return lock, nil
}

// excludeEarlierReleases must precede any change to the data. The releases up to store format 4 change a data
// directory before they check its version, but first lock the file LOCK. They cannot if that is a directory.
func (d dataDirectory) excludeEarlierReleases() error {
	const name = "LOCK"
	if info, err := os.Stat(d.getPath(name)); err == nil && info.IsDir() {
		return nil
	}
	lock, err := d.lockFile(name)
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(d.getPath(name)), os.Mkdir(d.getPath(name), 0o700), filesync.SyncDirectory(string(d)), lock.Close())
}

func (d dataDirectory) hasLogWithoutStore() bool {
	_, err := os.Stat(d.getStorePath())
	return errors.Is(err, fs.ErrNotExist) && d.hasLog()
}

func (d dataDirectory) hasLog() bool {
	entries, err := os.ReadDir(d.getLogPath())
	return len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
}

// moveToQuarantine moves the store and the log into a new subdirectory and
// returns its path. The store moves first, so hasLogWithoutStore detects a
// crash between the two.
func (d dataDirectory) moveToQuarantine() (string, error) {
	destination, err := os.MkdirTemp(string(d), quarantinePrefix+time.Now().UTC().Format("20060102T150405Z")+"-")
	if err != nil {
		return "", err
	}
	for _, path := range []string{d.getStorePath(), d.getLogPath()} {
		if err := os.Rename(path, filepath.Join(destination, filepath.Base(path))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		if err := errors.Join(filesync.SyncDirectory(destination), filesync.SyncDirectory(string(d))); err != nil {
			return "", err
		}
	}
	return destination, nil
}

// readPeerCache returns the zero Cluster if there is no usable cache.
func (d dataDirectory) readPeerCache() (membership.Cluster, error) {
	var cluster membership.Cluster
	content, err := os.ReadFile(d.getPeerCachePath())
	if err == nil {
		err = json.Unmarshal(content, &cluster)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return membership.Cluster{}, fmt.Errorf("path=%q: %w", d.getPeerCachePath(), err)
	}
	return cluster, nil
}

func (d dataDirectory) writePeerCache(cluster membership.Cluster) error {
	return replaceJSONFile(vfs.Default, d.getPeerCachePath(), func(string) membership.Cluster { return cluster })
}

// replaceJSONFile is replaceFile for one line of JSON.
func replaceJSONFile[T any](fileSystem vfs.FS, path string, makeContent func(temporaryPath string) T) error {
	return replaceFile(fileSystem, path, func(file io.Writer, temporaryPath string) error {
		return json.NewEncoder(file).Encode(makeContent(temporaryPath))
	})
}

// replaceFile is atomic and durable. writeContent gets the new file, and its path before its renaming.
func replaceFile(fileSystem vfs.FS, path string, writeContent func(file io.Writer, temporaryPath string) error) error {
	temporaryPath := path + ".new"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(writeContent(file, temporaryPath), file.Sync(), file.Close()); err != nil {
		return err
	}
	directory, err := fileSystem.OpenDir(fileSystem.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(fileSystem.Rename(temporaryPath, path), directory.Sync(), directory.Close())
}
