package mvcc

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// spareFilePrefix makes Open remove the spare files, like any other staged file.
	spareFilePrefix = stagedTablePrefix + "spare-"
	// A file shrinks by truncationStepBytes per truncationInterval.
	truncationStepBytes = 1 << 20
	truncationInterval  = 10 * time.Millisecond
)

// recyclingFS keeps removed tables and parity files as spares, and overwrites them
// to create new ones. Freeing the blocks of one table stalls a disk that is mounted
// with discard for 10 ms, and with it every sync of the Raft log.
type recyclingFS struct {
	vfs.FS
	directory string
	// compactedTableBytes is the expected size of a table without setExpectedSize.
	compactedTableBytes int64
	// hasSpaceFor reports whether the disk can afford spares of byteCount.
	hasSpaceFor func(byteCount int64) bool
	// isBehind reports that a truncation must not wait.
	isBehind func() bool

	// mutex guards the fields below. No event loop takes it.
	mutex sync.Mutex
	// spares are in the order of their removal.
	spares        []spareFile
	spareBytes    int64
	nextNumber    int
	expectedSizes map[string]int64
	// patchedPaths are never recycled, because a repair may still be writing to them.
	patchedPaths []string
}

type spareFile struct {
	path      string
	byteCount int64
	removedAt time.Time
}

// Remove implements vfs.FS.
func (fs *recyclingFS) Remove(path string) error {
	if isTableName(strings.TrimSuffix(path, paritySuffix)) && fs.keepAsSpare(path) {
		return nil
	}
	return fs.FS.Remove(path)
}

// keepAsSpare rejects a file with another link, such as a table that was just
// ingested or that an operator has linked into a backup.
func (fs *recyclingFS) keepAsSpare(path string) bool {
	info, err := fs.Stat(path)
	if err != nil || !hasSingleLink(info) {
		return false
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.nextNumber++
	spare := spareFile{path: fs.PathJoin(fs.directory, fmt.Sprint(spareFilePrefix, fs.nextNumber)), byteCount: info.Size(), removedAt: time.Now()}
	if slices.Contains(fs.patchedPaths, path) || !fs.hasSpaceFor(fs.spareBytes+spare.byteCount) || fs.Rename(path, spare.path) != nil {
		return false
	}
	fs.spares, fs.spareBytes = append(fs.spares, spare), fs.spareBytes+spare.byteCount
	return true
}

// hasSingleLink is false for a file system in memory.
func hasSingleLink(info vfs.FileInfo) bool {
	status, isOnDisk := info.Sys().(*syscall.Stat_t)
	return isOnDisk && status.Nlink == 1
}

// OpenReadWrite implements vfs.FS.
func (fs *recyclingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	fs.mutex.Lock()
	fs.patchedPaths = append(fs.patchedPaths, path)
	fs.mutex.Unlock()
	return fs.FS.OpenReadWrite(path, category, options...)
}

// setExpectedSize lets the next Create of path select a spare of about byteCount.
func (fs *recyclingFS) setExpectedSize(path string, byteCount int64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.expectedSizes[path] = byteCount
}

// Create implements vfs.FS.
func (fs *recyclingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	spare, isFound := fs.takeSpareFor(path)
	if !isFound {
		return fs.FS.Create(path, category)
	}
	if info, err := fs.Stat(spare.path); err != nil || !hasSingleLink(info) {
		_ = fs.FS.Remove(spare.path) // An operator has removed or linked it.
		return fs.FS.Create(path, category)
	}
	file, err := fs.ReuseForWrite(spare.path, path, category)
	if err != nil {
		return nil, err
	}
	// Otherwise a crash could leave the new content under the name of the removed table.
	directory, err := fs.OpenDir(fs.directory)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &recycledFile{File: file, fs: fs, path: path, fileBytes: spare.byteCount}, nil
}

// takeSpareFor selects the spare whose size is nearest to the expected one.
func (fs *recyclingFS) takeSpareFor(path string) (spare spareFile, isFound bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	expectedBytes, isKnown := fs.expectedSizes[path]
	if delete(fs.expectedSizes, path); !isKnown && isTableName(path) {
		expectedBytes = fs.compactedTableBytes
	}
	bestIndex, bestCost := -1, expectedBytes*15/16
	for index, candidate := range fs.spares {
		// A surplus costs more, because it has to be freed.
		const surplusFactor = 8
		if cost := max(expectedBytes-candidate.byteCount, surplusFactor*(candidate.byteCount-expectedBytes)); cost < bestCost {
			bestIndex, bestCost = index, cost
		}
	}
	if bestIndex < 0 {
		return spareFile{}, false
	}
	return fs.takeSpare(bestIndex), true
}

// takeSpare requires the mutex.
func (fs *recyclingFS) takeSpare(index int) spareFile {
	spare := fs.spares[index]
	fs.spares, fs.spareBytes = slices.Delete(fs.spares, index, index+1), fs.spareBytes-spare.byteCount
	return spare
}

// releaseSpares gradually frees the spares from before limit, and at once those
// that the disk cannot afford.
func (fs *recyclingFS) releaseSpares(limit time.Time) (hasSpares bool, err error) {
	for err == nil || errors.Is(err, os.ErrNotExist) {
		fs.mutex.Lock()
		hasSpares = len(fs.spares) > 0
		hasSpace := hasSpares && fs.hasSpaceFor(fs.spareBytes)
		if !hasSpares || hasSpace && !fs.spares[0].removedAt.Before(limit) {
			fs.mutex.Unlock()
			return hasSpares, nil
		}
		spare := fs.takeSpare(0)
		fs.mutex.Unlock()
		if err = nil; hasSpace {
			err = fs.truncateGradually(spare.path, spare.byteCount, 0)
		}
		err = errors.Join(err, fs.FS.Remove(spare.path))
	}
	return true, err
}

func (fs *recyclingFS) truncateGradually(path string, fileBytes, targetBytes int64) (err error) {
	for fileBytes > targetBytes && err == nil {
		if fs.isBehind() {
			return os.Truncate(path, targetBytes)
		}
		time.Sleep(truncationInterval)
		fileBytes = max(fileBytes-truncationStepBytes, targetBytes)
		err = os.Truncate(path, fileBytes)
	}
	return err
}

// recycledFile is written sequentially. A sync drops the rest of its previous content.
type recycledFile struct {
	vfs.File
	fs                      *recyclingFS
	path                    string
	fileBytes, writtenBytes int64
}

func (f *recycledFile) Write(data []byte) (int, error) {
	byteCount, err := f.File.Write(data)
	f.writtenBytes += int64(byteCount)
	return byteCount, err
}

func (f *recycledFile) truncateSurplus() error {
	err := f.fs.truncateGradually(f.path, f.fileBytes, f.writtenBytes)
	if err == nil {
		f.fileBytes = 0
	}
	return err
}

func (f *recycledFile) Sync() error { return errors.Join(f.truncateSurplus(), f.File.Sync()) }

func (f *recycledFile) SyncData() error { return errors.Join(f.truncateSurplus(), f.File.SyncData()) }

func (f *recycledFile) Close() error { return errors.Join(f.truncateSurplus(), f.File.Close()) }
