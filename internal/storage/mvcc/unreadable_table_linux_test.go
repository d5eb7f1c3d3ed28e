package mvcc

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"github.com/lemonfield-pay/parakv/internal/storage/pagecache"
)

func isFirstPageCached(t *testing.T, path string) bool {
	file, err := os.Open(path)
	requireNoError(t, err)
	page, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	requireNoError(t, errors.Join(err, file.Close()))
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&residency)))
	requireEqual(t, "errno", errno, 0)
	requireNoError(t, unix.Munmap(page))
	return residency&1 != 0
}

func TestPageCacheDoesNotHideAReadOutage(t *testing.T) {
	files := createAlignedTables(t, 10)
	options := Options{Directory: t.TempDir()}
	_, err := vfs.Clone(files.fs, vfs.Default, files.options.Directory, options.Directory, vfs.CloneSync)
	requireNoError(t, err)
	path := filepath.Join(options.Directory, filepath.Base(files.newerPath))
	table, err := vfs.Default.Open(path)
	requireNoError(t, err)
	if requireNoError(t, errors.Join(pagecache.EvictFile(table), table.Close())); isFirstPageCached(t, path) {
		t.Skipf("the file system of directory=%s evicts no page", options.Directory)
	}
	synctest.Test(t, func(t *testing.T) {
		options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && (operation.Path == path || !isFirstPageCached(t, operation.Path)) {
				return syscall.EIO
			}
			return nil
		}))
		if _, err := RetryUnreadableTable(t.Context(), options, path); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrCorrupt) {
			t.Errorf("error=%v, expected EIO without ErrCorrupt", err)
		}
	})
}
