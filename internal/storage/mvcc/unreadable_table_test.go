package mvcc

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

func TestWriteCacheOfTheDiskDoesNotHideAReadOutage(t *testing.T) {
	files := createAlignedTables(t, 10)
	files.options.FS = errorfs.Wrap(files.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && tablefs.IsTableName(operation.Path) {
			return syscall.EIO
		}
		return nil
	}))
	synctest.Test(t, func(t *testing.T) {
		if _, err := RetryUnreadableTable(t.Context(), files.options, files.newerPath); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrCorrupt) {
			t.Errorf("error=%v, expected EIO without ErrCorrupt", err)
		}
	})
}

func TestOutageFromAnyReadIsNoCorruption(t *testing.T) {
	original := createAlignedTables(t, 10)
	for successCount := int64(0); ; successCount++ {
		files := original
		files.storeFiles = original.cloneFiles()
		var readCount atomic.Int64
		files.options.FS = errorfs.Wrap(files.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsRead && readCount.Add(1) > successCount {
				return syscall.EIO
			}
			return nil
		}))
		if err := files.useStore(files.scanRows); errors.Is(err, ErrCorrupt) {
			t.Errorf("success_count=%d: error=%v, expected none that matches ErrCorrupt", successCount, err)
		}
		files.options.FS = files.fs
		if requireNoError(t, files.useStore(files.scanRows)); readCount.Load() <= successCount {
			return
		}
	}
}

func TestRandomReadErrorsAreNoCorruption(t *testing.T) {
	const failingBytes = 40 << 10
	files := createAlignedTables(t, 100)
	synctest.Test(t, func(t *testing.T) {
		// Each attempt finds more unreadable pages than the parity corrects, but others than the previous one.
		files.options.FS = &readHookFS{files.fs, files.newerPath, func(start, end int64) error {
			if offset := time.Now().Unix() % 2 * failingBytes; max(start, offset) < min(end, offset+failingBytes) {
				return syscall.EIO
			}
			return nil
		}}
		if _, err := RetryUnreadableTable(t.Context(), files.options, files.newerPath); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrCorrupt) {
			t.Errorf("error=%v, expected EIO without ErrCorrupt", err)
		}
	})
}

func TestReadaheadDoesNotHidePermanentBadSectors(t *testing.T) {
	const badStart, badEnd, readaheadBytes = 40 << 10, 80 << 10, 16 << 10
	files := createAlignedTables(t, 100)
	var previousEnd int64
	files.options.FS = &readHookFS{files.fs, files.newerPath, func(start, end int64) error {
		isSequential := start == previousEnd
		if previousEnd = end; isSequential {
			end += readaheadBytes
		}
		if max(start, badStart) < min(end, badEnd) {
			return syscall.EIO
		}
		return nil
	}}
	synctest.Test(t, func(t *testing.T) {
		_, err := RetryUnreadableTable(t.Context(), files.options, files.newerPath)
		requireErrorIs(t, err, ErrCorrupt)
	})
}
