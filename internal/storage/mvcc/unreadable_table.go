package mvcc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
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

// IsUnreadable reports whether err may mean a bad sector, or damaged metadata of the file system.
func IsUnreadable(err error) bool { return tablefs.IsUnreadable(err) }

// FindUnreadableTable returns the path of the table whose read has failed a store with cause, or an empty string.
func FindUnreadableTable(cause error) string {
	if table, isKnown := errors.AsType[*tablefs.TableError](cause); isKnown && tablefs.IsUnreadable(table) {
		return table.Path
	}
	return ""
}

// RetryUnreadableTable returns no error once the table at path, of a closed store, is intact. The error matches
// ErrCorrupt only if the same page failed in each attempt, after the disk had stored and read other data. An outage
// or random errors of shared storage would otherwise make all nodes give up their rows.
func RetryUnreadableTable(ctx context.Context, options Options, path string) (isRepaired bool, err error) {
	options = options.applyDefaults()
	pageOffset, isPersistent := int64(0), false
	for attempt := range unreadableAttemptCount {
		if timers.SleepFor(ctx, unreadableRetryInterval) != nil {
			return false, context.Canceled
		}
		if err := cmp.Or(probeDisk(options), probeOtherTables(options, path)); err != nil {
			return false, fmt.Errorf("table path=%s is unreadable, and so is its disk: %w", path, err)
		}
		// Only the next attempt shows whether rewritten sectors are readable.
		if isRewritten, err := newRepairer(options).RepairTable(path); isRewritten {
			isRepaired = true
		} else if !tablefs.IsUnreadable(err) {
			return isRepaired && err == nil, err
		}
		if attempt == 0 {
			pageOffset, isPersistent = findUnreadablePage(options.FS, path)
		}
		isPersistent = isPersistent && tablefs.IsUnreadable(readUncachedPage(options.FS, path, pageOffset))
	}
	if !isPersistent {
		return false, fmt.Errorf("reads of table path=%s failed at varying offsets in attempt_count=%d: %w", path, unreadableAttemptCount, syscall.EIO)
	}
	return false, fmt.Errorf("%w: table path=%s was unreadable at offset=%d in attempt_count=%d", ErrCorrupt, path, pageOffset, unreadableAttemptCount)
}

// IsFilePermanentlyUnreadable takes the failure of a file in or beside a closed store. It reports whether the same
// page fails in each attempt, while the file's directory and the rest of the disk work.
func IsFilePermanentlyUnreadable(ctx context.Context, options Options, failure *os.PathError) bool {
	if !tablefs.IsUnreadable(failure) {
		return false
	}
	options = options.applyDefaults()
	pageOffset, isPersistent := findUnreadablePage(options.FS, failure.Path)
	for attempt := 0; isPersistent && attempt < unreadableAttemptCount; attempt++ {
		_, err := options.FS.List(options.FS.PathDir(failure.Path))
		if cmp.Or(err, probeDisk(options), probeOtherTables(options, failure.Path)) != nil || timers.SleepFor(ctx, unreadableRetryInterval) != nil {
			return false
		}
		isPersistent = tablefs.IsUnreadable(readUncachedPage(options.FS, failure.Path, pageOffset))
	}
	return isPersistent
}

// findUnreadablePage returns the lowest such page, which is at offset 0 if the file cannot be opened.
func findUnreadablePage(fs vfs.FS, path string) (offset int64, isFound bool) {
	file, err := fs.Open(path)
	if err != nil {
		return 0, tablefs.IsUnreadable(err)
	}
	defer file.Close()
	for page := make([]byte, probeBytes); ; offset += probeBytes {
		switch _, err := file.ReadAt(page, offset); {
		case err == nil:
		case !tablefs.IsUnreadable(err):
			return 0, false
		case readUncachedPage(fs, path, offset) != nil: // A failed readahead also fails the intact pages before a bad sector.
			return offset, true
		}
	}
}

func probeDisk(options Options) error {
	path := options.FS.PathJoin(options.Directory, probeFileName)
	file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, probeBytes))
	return errors.Join(err, file.Sync(), file.Close(), readUncachedPage(options.FS, path, 0), options.FS.Remove(path))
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
		if err := readUncachedPage(options.FS, options.FS.PathJoin(options.Directory, name), 0); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) > len(names)/2 {
		return failures[0]
	}
	return nil
}

// readUncachedPage reads up to probeBytes of the file at path from its disk.
func readUncachedPage(fs vfs.FS, path string, offset int64) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	if err = pagecache.EvictFile(file); err == nil {
		_, err = io.Copy(io.Discard, io.NewSectionReader(file, offset, probeBytes))
	}
	return errors.Join(err, file.Close())
}
