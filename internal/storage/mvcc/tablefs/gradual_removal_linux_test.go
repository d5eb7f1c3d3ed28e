package tablefs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

var removedContent = bytes.Repeat([]byte("row"), 2*truncationStepBytes)

// createRemovedTable returns a path, and a function that reads the file's size without being a user of it.
func createRemovedTable(t *testing.T) (path string, readSize func() int64) {
	path = filepath.Join(t.TempDir(), "000001"+TableSuffix)
	testcheck.RequireNoError(t, os.WriteFile(path, removedContent, 0o600))
	var fileSystem unix.Statfs_t
	if testcheck.RequireNoError(t, unix.Statfs(path, &fileSystem)); fileSystem.Type != unix.EXT4_SUPER_MAGIC && fileSystem.Type != unix.XFS_SUPER_MAGIC {
		t.Skipf("file_system=%x is neither ext4 nor XFS", fileSystem.Type)
	}
	observer, err := os.OpenFile(path, unix.O_PATH, 0)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { observer.Close() })
	return path, func() int64 {
		info, err := observer.Stat()
		testcheck.RequireNoError(t, err)
		return info.Size()
	}
}

func removeTable(t *testing.T, fs *gradualRemovalFS, path string) {
	testcheck.RequireNoError(t, fs.Remove(path))
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("stat of the removed path returned error=%v, expected ErrNotExist", err)
	}
}

func TestRemovedTableIsTruncatedAtALimitedRate(t *testing.T) {
	path, readSize := createRemovedTable(t)
	fs, start := &gradualRemovalFS{FS: vfs.Default, maxQueueCount: 1}, time.Now()
	removeTable(t, fs, path)
	fs.worker.Wait()
	minDuration := time.Second * time.Duration(len(removedContent)) / minTruncationBytesPerSecond
	if duration := time.Since(start); readSize() != 0 || fs.unlinkedBytes.Load() != 0 || duration < minDuration {
		t.Fatalf("size_bytes=%d and unlinked_bytes=%d after duration=%v, expected zeros after at least %v", readSize(), fs.unlinkedBytes.Load(), duration, minDuration)
	}
}

func TestTruncationFollowsTheBackgroundShare(t *testing.T) {
	const share = 0.5
	path, readSize := createRemovedTable(t)
	fs, start := &gradualRemovalFS{FS: vfs.Default, maxQueueCount: 1}, time.Now()
	(&FS{removals: fs}).SetBackgroundShare(share)
	removeTable(t, fs, path)
	fs.worker.Wait()
	minDuration := time.Second * time.Duration(len(removedContent)) / (share * minTruncationBytesPerSecond)
	if duration := time.Since(start); readSize() != 0 || duration < minDuration {
		t.Fatalf("size_bytes=%d after duration=%v, expected 0 after at least %v", readSize(), duration, minDuration)
	}
}

func TestRemovedTableWithAnotherReferenceKeepsItsContent(t *testing.T) {
	// Each function adds a reference, and returns a function that reads through it.
	for name, addReference := range map[string]func(t *testing.T, path string) func() ([]byte, error){
		"hard link": func(t *testing.T, path string) func() ([]byte, error) {
			testcheck.RequireNoError(t, os.Link(path, path+".backup"))
			return func() ([]byte, error) { return os.ReadFile(path + ".backup") }
		},
		"descriptor": func(t *testing.T, path string) func() ([]byte, error) {
			file, err := os.Open(path)
			testcheck.RequireNoError(t, err)
			t.Cleanup(func() { file.Close() })
			return func() ([]byte, error) { return io.ReadAll(file) }
		},
		"mapping": func(t *testing.T, path string) func() ([]byte, error) {
			file, err := os.Open(path)
			testcheck.RequireNoError(t, err)
			mapping, err := unix.Mmap(int(file.Fd()), 0, len(removedContent), unix.PROT_READ, unix.MAP_SHARED)
			testcheck.RequireNoError(t, errors.Join(err, file.Close()))
			return func() ([]byte, error) { return bytes.Clone(mapping), unix.Munmap(mapping) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			path, readSize := createRemovedTable(t)
			readContent, fs := addReference(t, path), &gradualRemovalFS{FS: vfs.Default, maxQueueCount: 1}
			removeTable(t, fs, path)
			if fs.worker.Wait(); readSize() != int64(len(removedContent)) {
				t.Fatalf("size_bytes=%d, expected %d", readSize(), len(removedContent))
			}
			if content, err := readContent(); err != nil || !bytes.Equal(content, removedContent) {
				t.Fatalf("the content has changed, with error=%v", err)
			}
		})
	}
}

func countOpenDescriptors(t *testing.T) int {
	entries, err := os.ReadDir("/proc/self/fd")
	testcheck.RequireNoError(t, err)
	return len(entries)
}

func TestRemovalsHoldALimitedNumberOfDescriptorsUntilClose(t *testing.T) {
	const maxQueueCount = 2
	var paths []string
	for index := range 3 * maxQueueCount {
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint(index, TableSuffix)))
		testcheck.RequireNoError(t, errors.Join(os.WriteFile(paths[index], nil, 0o600), os.Truncate(paths[index], 1<<30)))
	}
	fs, initialCount := &gradualRemovalFS{FS: vfs.Default, maxQueueCount: maxQueueCount}, countOpenDescriptors(t)
	for _, path := range paths {
		removeTable(t, fs, path)
	}
	if count := countOpenDescriptors(t) - initialCount; count > maxQueueCount {
		t.Errorf("descriptor_count=%d, expected at most %d", count, maxQueueCount)
	}
	if fs.close(); countOpenDescriptors(t) > initialCount {
		t.Errorf("descriptor_count=%d after close, expected %d", countOpenDescriptors(t), initialCount)
	}
}
