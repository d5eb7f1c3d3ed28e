package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// guardedFS keeps Pebble from acting on the bytes that no checksum covers, and from
// removing tables because a damaged manifest omits them.
type guardedFS struct {
	vfs.FS
	mutex          sync.Mutex
	defersRemovals bool
	deferredPaths  []string
}

// Open implements vfs.FS.
func (fs *guardedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(path), "OPTIONS-") {
		// Each Open writes the file again, and the manifest also names the comparer.
		return vfs.NewMemFile(nil), nil
	}
	file, err := fs.FS.Open(path, options...)
	if err != nil || !isTableName(path) {
		return file, err
	}
	info, err := file.Stat()
	if err == nil {
		err = checkTableFormat(file, info.Size())
	}
	if err != nil {
		return nil, errors.Join(&tableError{path: path, cause: err}, file.Close())
	}
	return file, nil
}

// checkTableFormat checks the version and magic number that end the footer. Pebble
// panics if a bit error selects a format with another block encoding.
func checkTableFormat(table vfs.File, tableBytes int64) error {
	magic, version := pebbleFormat.MaxTableFormat().AsTuple()
	expected := append(binary.LittleEndian.AppendUint32(nil, version), magic...)
	actual := make([]byte, len(expected))
	if offset := tableBytes - int64(len(actual)); offset >= 0 {
		if byteCount, err := table.ReadAt(actual, offset); byteCount < len(actual) {
			return err
		}
	}
	if !bytes.Equal(actual, expected) {
		return fmt.Errorf("%w: the footer has format=%x, expected %x", ErrCorrupt, actual, expected)
	}
	return nil
}

// Remove implements vfs.FS.
func (fs *guardedFS) Remove(path string) error {
	fs.mutex.Lock()
	isDeferred := fs.defersRemovals && isTableName(path) && !isStagedName(fs.PathBase(path))
	if isDeferred {
		fs.deferredPaths = append(fs.deferredPaths, path)
	}
	fs.mutex.Unlock()
	if isDeferred {
		return nil
	}
	return fs.FS.Remove(path)
}

// RemoveObsoleteTables ends the effect of Options.KeepsObsoleteTables.
func (s *Store) RemoveObsoleteTables() {
	s.guard.mutex.Lock()
	paths := s.guard.deferredPaths
	s.guard.defersRemovals, s.guard.deferredPaths = false, nil
	s.guard.mutex.Unlock()
	for _, path := range paths {
		_ = s.guard.Remove(path) // failStopFS latches any error but a missing file.
	}
}
