package mvcc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
	"github.com/lemonfield-pay/parakv/internal/storage/pagecache"
)

const (
	// A table is lost once unreadableAttemptCount repairs, unreadableRetryInterval apart, could not read it.
	unreadableAttemptCount  = 10
	unreadableRetryInterval = time.Second
	probeFileName           = tablefs.StagedTablePrefix + "probe"
	probeBytes              = 4 << 10
	maxProbedTableCount     = 9
)

// FindUnreadableTable returns the path of the table whose read has failed a store with cause, or an empty string.
func FindUnreadableTable(cause error) string {
	if table, isKnown := errors.AsType[*tablefs.TableError](cause); isKnown && errors.Is(table, syscall.EIO) {
		return table.Path
	}
	return ""
}

// RetryUnreadableTable returns no error once the table at path, of a closed store, is intact. The error matches
// ErrCorrupt only if the disk has stored and read other data before each failed attempt. An outage of shared
// storage would otherwise make all nodes give up their rows.
func RetryUnreadableTable(ctx context.Context, options Options, path string) (isRepaired bool, err error) {
	options = options.applyDefaults()
	for range unreadableAttemptCount {
		if timers.SleepFor(ctx, unreadableRetryInterval) != nil {
			return false, context.Canceled
		}
		if err := cmp.Or(probeDisk(options), probeOtherTables(options, path)); err != nil {
			return false, fmt.Errorf("table path=%s is unreadable, and so is its disk: %w", path, err)
		}
		// Only the next attempt shows whether rewritten sectors are readable.
		if isRewritten, err := newRepairer(options).RepairTable(path); isRewritten {
			isRepaired = true
		} else if !errors.Is(err, syscall.EIO) {
			return isRepaired && err == nil, err
		}
	}
	return false, fmt.Errorf("%w: table path=%s was unreadable in attempt_count=%d", ErrCorrupt, path, unreadableAttemptCount)
}

func probeDisk(options Options) error {
	path := options.FS.PathJoin(options.Directory, probeFileName)
	file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, probeBytes))
	return errors.Join(err, file.Sync(), file.Close(), readUncachedByte(options.FS, path), options.FS.Remove(path))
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
		if err := readUncachedByte(options.FS, options.FS.PathJoin(options.Directory, name)); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) > len(names)/2 {
		return failures[0]
	}
	return nil
}

// readUncachedByte reads the start of the file at path from its disk.
func readUncachedByte(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	if err = pagecache.EvictFile(file); err == nil {
		_, err = file.ReadAt(make([]byte, 1), 0)
	}
	return errors.Join(err, file.Close())
}
