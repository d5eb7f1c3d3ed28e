package tablefs

import (
	"errors"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// descriptorsPerUnlinkedTable limits the share of the descriptors that removed tables hold.
const descriptorsPerUnlinkedTable = 8

// FormatMarkerPrefix precedes the store's format version in the name of a file. Pebble takes that name for
// a malformed marker of its own, so a release that does not hide it fails before it reads or writes the store.
const FormatMarkerPrefix = "marker.needs-parakv-with-store-format-"

// FS keeps Pebble from acting on the bytes that no checksum covers, and from
// removing tables because a damaged manifest omits them.
type FS struct {
	vfs.FS
	latch          *Latch
	removals       *gradualRemovalFS
	reads          *readStallFS
	checksums      *checksumCache
	mutex          sync.Mutex
	defersRemovals bool
	deferredPaths  []string
}

// New wraps fs with gradual removals, the failure latch, the descriptor pool and the checks of FS. If
// defersRemovals is set, it removes no table until RemoveDeferredTables. The checksum lists of
// the open tables take up to maxChecksumBytes.
func New(fs vfs.FS, latch *Latch, defersRemovals bool, maxChecksumBytes int) *FS {
	descriptorCount := getMaxTableDescriptors()
	removals := &gradualRemovalFS{FS: fs, maxQueueCount: descriptorCount / descriptorsPerUnlinkedTable}
	reads := &readStallFS{FS: newFailStopFS(removals, latch)}
	pool := newDescriptorPoolFS(reads, descriptorCount-removals.maxQueueCount)
	return &FS{FS: pool, latch: latch, removals: removals, reads: reads, checksums: &checksumCache{maxBytes: maxChecksumBytes}, defersRemovals: defersRemovals}
}

// SetSpaceUrgent selects whether the blocks of removed tables are freed at once.
func (fs *FS) SetSpaceUrgent(isUrgent bool) { fs.removals.isSpaceUrgent.Store(isUrgent) }

// SetBackgroundShare multiplies the rate at which removed tables are freed by share.
func (fs *FS) SetBackgroundShare(share float64) {
	fs.removals.shareReduction.Store(math.Float64bits(1 - share))
}

// GetBackgroundShare returns the latest argument of SetBackgroundShare, or 1.
func (fs *FS) GetBackgroundShare() float64 { return fs.removals.getShare() }

// Close frees the blocks of all removed tables. It follows the closing of Pebble.
func (fs *FS) Close() { fs.removals.close() }

// Open implements vfs.FS.
func (fs *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(path), "OPTIONS-") {
		// Each Open writes the file again, and the manifest also names the comparer.
		return vfs.NewMemFile(nil), nil
	}
	if !IsTableName(path) {
		return fs.FS.Open(path, options...)
	}
	table, err := fs.OpenTable(path, options...)
	if err != nil {
		return nil, err
	}
	return table, nil
}

// OpenTable is Open for the path of a table.
func (fs *FS) OpenTable(path string, options ...vfs.OpenOption) (*CheckedTable, error) {
	file, err := fs.FS.Open(path, options...)
	if IsUnreadable(err) {
		return nil, NewTableError(path, err)
	} else if err != nil {
		return nil, err
	}
	table, err := newCachedTable(file, path, fs.checksums)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return table, nil
}

// Link implements vfs.FS. Pebble calls it only to give a staged table its final name. It
// copies the table after an error, unless the latch has that error.
func (fs *FS) Link(stagedPath, finalPath string) error {
	err := bindDigestToPath(fs.FS, stagedPath, finalPath)
	if err == nil {
		err = vfs.LinkOrCopy(fs.FS, stagedPath, finalPath)
	}
	return fs.latch.RecordError(err)
}

// List implements vfs.FS.
func (fs *FS) List(directory string) ([]string, error) {
	names, err := fs.FS.List(directory)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, FormatMarkerPrefix) }), err
}

// Remove implements vfs.FS.
func (fs *FS) Remove(path string) error {
	fs.mutex.Lock()
	isDeferred := fs.defersRemovals && IsTableName(path) && !IsStagedName(fs.PathBase(path))
	if isDeferred {
		fs.deferredPaths = append(fs.deferredPaths, path)
	}
	fs.mutex.Unlock()
	if isDeferred {
		return nil
	}
	return fs.FS.Remove(path)
}

// RemoveDeferredTables removes the tables whose removal was deferred, and defers no later one.
func (fs *FS) RemoveDeferredTables() {
	fs.mutex.Lock()
	paths := fs.deferredPaths
	fs.defersRemovals, fs.deferredPaths = false, nil
	fs.mutex.Unlock()
	for _, path := range paths {
		_ = fs.Remove(path) // failStopFS latches any error but a missing file.
	}
}
