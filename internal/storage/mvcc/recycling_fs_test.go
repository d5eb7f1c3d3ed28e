package mvcc

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// largeDiskFS makes a test independent of the free space of the real disk.
type largeDiskFS struct {
	vfs.FS
	reuseCount atomic.Int64
}

func (fs *largeDiskFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.reuseCount.Add(1)
	return fs.FS.ReuseForWrite(oldPath, newPath, category)
}

func (*largeDiskFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

func openStoreOnDisk(t *testing.T, directory string) *Store {
	store, err := Open(Options{Directory: directory, FS: &largeDiskFS{FS: vfs.Default}, MemtableBytes: 1 << 20})
	requireNoError(t, err)
	return store
}

func countSpareFiles(t *testing.T, directory string) int {
	paths, err := filepath.Glob(filepath.Join(directory, spareFilePrefix+"*"))
	requireNoError(t, err)
	return len(paths)
}

func writeStoreFile(t *testing.T, store *Store, name string, content []byte) (path string) {
	path = filepath.Join(store.options.Directory, name)
	file, err := store.recycler.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(bytes.Clone(content))
	requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
	return path
}

func requireFileContent(t *testing.T, path string, expected []byte) {
	t.Helper()
	actual, err := os.ReadFile(path)
	requireNoError(t, err)
	requireEqual(t, "is_equal", bytes.Equal(actual, expected), true)
}

func TestTablesInRecycledFilesSurviveARestart(t *testing.T) {
	const roundCount, keyCount = 6, 300
	directory := t.TempDir()
	store := openStoreOnDisk(t, directory)
	session := store.NewSession()
	// Each round's table is slightly shorter than the file that it overwrites.
	makeValue := func(round int) string { return strings.Repeat("v", 1000-10*round) }
	for round := 1; round <= roundCount; round++ {
		for index := range keyCount {
			session.Put(makeNumberedKey(index), makeVersion(hlc.Timestamp(round), makeValue(round)))
		}
		session.Commit()
		requireNoError(t, store.Flush())
		store.writeMissingParity()
		requireNoError(t, store.compactKeys(allVersions))
		for round == 2 && countSpareFiles(t, directory) < 2 {
			time.Sleep(time.Millisecond)
		}
	}
	requireEqual(t, "has_reused_files", store.recycler.FS.(*largeDiskFS).reuseCount.Load() > 0, true)
	session.Close()
	requireNoError(t, store.Close())

	isRepaired, err := RepairTables(Options{Directory: directory}, nil)
	requireNoError(t, err)
	requireEqual(t, "is_repaired", isRepaired, false)
	store = openStoreOnDisk(t, directory)
	requireEqual(t, "spare_count", countSpareFiles(t, directory), 0)
	session = store.NewSession()
	for round := 1; round <= roundCount; round++ {
		for index := range keyCount {
			requireEqual(t, "version", session.Get(makeNumberedKey(index), hlc.Timestamp(round)), makeVersion(hlc.Timestamp(round), makeValue(round)))
		}
	}
	session.Close()
	requireNoError(t, store.Close())
}

func TestFileWithAnotherLinkOrWriterIsNotRecycled(t *testing.T) {
	directory, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	store := openStoreOnDisk(t, directory)
	oldContent, newContent := bytes.Repeat([]byte("o"), 1<<20), []byte("new")

	linked := writeStoreFile(t, store, "000901.sst", oldContent)
	requireNoError(t, errors.Join(os.Link(linked, backup), store.recycler.Remove(linked)))
	writeStoreFile(t, store, "000902.sst", newContent)
	requireFileContent(t, backup, oldContent)

	patched := writeStoreFile(t, store, "000903.sst", oldContent)
	writer, err := store.recycler.OpenReadWrite(patched, vfs.WriteCategoryUnspecified)
	requireNoError(t, errors.Join(err, store.recycler.Remove(patched)))
	created := writeStoreFile(t, store, "000904.sst", newContent)
	_, err = writer.WriteAt([]byte("patch"), 0)
	requireNoError(t, errors.Join(err, writer.Close()))
	requireFileContent(t, created, newContent)
	requireNoError(t, store.Close())
}

func TestSparesAreReleasedWhenUnusedOrWhenTheDiskIsFull(t *testing.T) {
	for isUrgent, timeout := range map[bool]time.Duration{false: 2 * spareRetention, true: 2 * spareCheckInterval} {
		synctest.Test(t, func(t *testing.T) {
			directory := t.TempDir()
			store := openStoreOnDisk(t, directory)
			requireNoError(t, store.Flush())
			requireNoError(t, store.recycler.Remove(writeStoreFile(t, store, "000901.sst", make([]byte, 3*truncationStepBytes))))
			time.Sleep(2 * spareCheckInterval) // Virtual time, as below.
			requireEqual(t, "spare_count", countSpareFiles(t, directory), 1)
			store.SetSpaceUrgent(isUrgent)
			time.Sleep(timeout)
			requireEqual(t, "spare_count", countSpareFiles(t, directory), 0)
			requireEqual(t, "has_free_blocks", store.buffers.Load().active.pool.releaseBlocks(time.Time{}), isUrgent)
			requireNoError(t, store.Close())
		})
	}
}
