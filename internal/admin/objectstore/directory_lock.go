package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// A write creates a temporary file, locks lockFileName, compares the version, and renames the file. A paused
// process keeps its lock, so a waiter replaces the lock file with one that is not empty. Whoever locks that one
// first deletes the other temporary files, and then empties it. Every writer that can lock the old file created
// its temporary file earlier, so its rename either precedes the new holder's comparison, or fails.
const (
	// lockFileName is a file, because NFS shares no lock of a directory between machines.
	lockFileName       = ".lock"
	lockPollInterval   = time.Millisecond
	initialLockTimeout = 2 * time.Second
	maxLockTimeout     = time.Minute
)

var errFenced = errors.New("another process has deleted the temporary file")

// acquireLock excludes the other writers until the result is closed. It replaces a lock file that stays locked for timeout.
func (d Directory) acquireLock(ctx context.Context, temporaryName string, timeout time.Duration) (*os.File, error) {
	var awaited fs.FileInfo
	for deadline := time.Now(); ; {
		file, err := os.OpenFile(d.getPath(lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		lockErr := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		info, err := file.Stat()
		switch {
		case err != nil:
		case lockErr == nil && info.Size() == 0:
			return file, nil
		case lockErr == nil:
			if err = d.fenceWriters(ctx, file, temporaryName); err == nil {
				return file, nil
			}
		case !errors.Is(lockErr, unix.EWOULDBLOCK):
			err = lockErr
		case !os.SameFile(info, awaited):
			awaited, deadline = info, time.Now().Add(timeout)
		case time.Now().After(deadline):
			err = d.replaceLockFile()
		default:
			err = timers.SleepFor(ctx, lockPollInterval)
		}
		// On NFS, the handle of a file that another machine has replaced is stale.
		if errors.Is(err, unix.ESTALE) {
			err = timers.SleepFor(ctx, lockPollInterval)
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("lock path=%q: %w", file.Name(), err)
		}
	}
}

func (d Directory) replaceLockFile() error {
	temporaryPath, err := d.writeTemporaryFile(lockFileName, []byte("replaced\n"))
	if err != nil {
		return err
	}
	// The file is gone if another waiter has replaced the lock and fenced this one.
	if err := os.Rename(temporaryPath, d.getPath(lockFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d Directory) fenceWriters(ctx context.Context, lock *os.File, ownName string) error {
	entries, err := os.ReadDir(string(d))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), TemporarySuffix) || entry.Name() == ownName {
			continue
		}
		if err := d.DeleteObject(ctx, entry.Name()); err != nil {
			return err
		}
	}
	return lock.Truncate(0)
}
