package mvcc

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// FindUnreadableFile is FindUnreadableTable for any file other than a table. A failed write or sync does not count.
func FindUnreadableFile(cause error) string {
	failure, hasPath := errors.AsType[*fs.PathError](cause)
	if hasPath && tablefs.IsUnreadable(failure) && slices.Contains([]string{"open", "stat", "read"}, failure.Op) && !tablefs.IsTableName(failure.Path) {
		return failure.Path
	}
	return ""
}

// RetryUnreadableFile is RetryUnreadableTable for a file without parity, on the disk of a closed store.
func RetryUnreadableFile(ctx context.Context, options Options, path string) error {
	options = options.applyDefaults()
	return retryOnWorkingDisk(ctx, options, path, func() error { return readUncached(options.FS, path, math.MaxInt64) })
}
