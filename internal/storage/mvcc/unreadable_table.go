package mvcc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
	"github.com/lemonfield-pay/parakv/internal/storage/pagecache"
)

const (
	// A file is lost once unreadableAttemptCount attempts, unreadableRetryInterval apart, could not read it.
	unreadableAttemptCount  = 10
	unreadableRetryInterval = time.Second
	probeFileName           = tablefs.StagedTablePrefix + "probe"
	probeBytes              = 4 << 10
	maxProbedTableCount     = 9
)

// FindUnreadableTable returns the path of the table whose read has failed a store with cause, or an empty string.
func FindUnreadableTable(cause error) string {
	if table, isKnown := errors.AsType[*tablefs.TableError](cause); isKnown && tablefs.IsUnreadable(table) {
		return table.Path
	}
	return ""
}

// RetryUnreadableTable returns no error once the table at path, of a closed store, is intact. The error matches
// ErrCorrupt only if the disk has stored and read other data before each failed attempt. An outage of shared
// storage would otherwise make all nodes give up their rows.
func RetryUnreadableTable(ctx context.Context, options Options, path string) (isRepaired bool, err error) {
	options = options.applyDefaults()
	err = retryOnWorkingDisk(ctx, options, path, func() error {
		isRewritten, err := newRepairer(options).RepairTable(path)
		if isRewritten {
			isRepaired, err = true, syscall.EIO // Only the next attempt shows whether rewritten sectors are readable.
		}
		return err
	})
	return isRepaired && err == nil, err
}

// retryOnWorkingDisk calls read until the file at path is no longer unreadable.
func retryOnWorkingDisk(ctx context.Context, options Options, path string, read func() error) error {
	for range unreadableAttemptCount {
		if timers.SleepFor(ctx, unreadableRetryInterval) != nil {
			return context.Canceled
		}
		if err := cmp.Or(probeDisk(options), probeOtherTables(options, path)); err != nil {
			return fmt.Errorf("path=%s is unreadable, and so is its disk: %w", path, err)
		}
		if err := read(); !tablefs.IsUnreadable(err) {
			return err
		}
	}
	return fmt.Errorf("%w: path=%s was unreadable in attempt_count=%d", ErrCorrupt, path, unreadableAttemptCount)
}

func probeDisk(options Options) error {
	path := options.FS.PathJoin(options.Directory, probeFileName)
	file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, probeBytes))
	return errors.Join(err, file.Sync(), file.Close(), readUncached(options.FS, path, probeBytes), options.FS.Remove(path))
}

// probeOtherTables fails if most of the oldest tables other than excludedPath are unreadable.
// A cache in the device can answer the read of probeDisk while the medium fails all reads.
func probeOtherTables(options Options, excludedPath string) error {
	names, err := options.FS.List(options.Directory)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return !tablefs.IsTableName(name) || tablefs.IsStagedName(name) || name == options.FS.PathBase(excludedPath)
	})
	slices.SortFunc(names, func(left, right string) int { return cmp.Or(len(left)-len(right), cmp.Compare(left, right)) })
	names = names[:min(len(names), maxProbedTableCount)]
	var failures []error
	for _, name := range names {
		if err := readUncached(options.FS, options.FS.PathJoin(options.Directory, name), probeBytes); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) > len(names)/2 {
		return failures[0]
	}
	return nil
}

// readUncached reads up to maxBytes of the file at path from its disk.
func readUncached(fs vfs.FS, path string, maxBytes int64) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	if err = pagecache.EvictFile(file); err == nil {
		_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, maxBytes))
	}
	return errors.Join(err, file.Close())
}
