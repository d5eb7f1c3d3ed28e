package mvcc

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

const (
	// A table is lost once unreadableAttemptCount repairs, unreadableRetryInterval apart, could not read it.
	unreadableAttemptCount  = 10
	unreadableRetryInterval = time.Second
	probeFileName           = tablefs.StagedTablePrefix + "probe"
	probeBytes              = 4 << 10
)

// FindUnreadableTable returns the path of the table whose read has failed a store with cause, or an empty string.
func FindUnreadableTable(cause error) string {
	if table, isKnown := errors.AsType[*tablefs.TableError](cause); isKnown && errors.Is(table, syscall.EIO) {
		return table.Path
	}
	return ""
}

// RetryUnreadableTable returns nil once the table at path, of a closed store, is intact. The error matches
// ErrCorrupt only if the disk has stored and read other data before each failed attempt. An outage of shared
// storage would otherwise make all nodes give up their rows.
func RetryUnreadableTable(ctx context.Context, options Options, path string) error {
	options = options.applyDefaults()
	for range unreadableAttemptCount {
		if timers.SleepFor(ctx, unreadableRetryInterval) != nil {
			return context.Canceled
		}
		if err := probeDisk(options); err != nil {
			return fmt.Errorf("table path=%s is unreadable, and so is its disk: %w", path, err)
		}
		// Only the next attempt shows whether rewritten sectors are readable.
		if isRepaired, err := newRepairer(options).RepairTable(path); !isRepaired && !errors.Is(err, syscall.EIO) {
			return err
		}
	}
	return fmt.Errorf("%w: table path=%s was unreadable in attempt_count=%d", ErrCorrupt, path, unreadableAttemptCount)
}

func probeDisk(options Options) error {
	path := options.FS.PathJoin(options.Directory, probeFileName)
	file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	content := make([]byte, probeBytes)
	_, writeErr := file.Write(content)
	syncErr := file.Sync()
	_, readErr := file.ReadAt(content, 0)
	return errors.Join(writeErr, syncErr, readErr, file.Close(), options.FS.Remove(path))
}
