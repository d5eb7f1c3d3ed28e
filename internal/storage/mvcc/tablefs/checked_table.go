package tablefs

import (
	"container/list"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// CheckedTable compares each block that it reads with the table's checksum list.
type CheckedTable struct {
	vfs.File
	path            string
	tableBytes      int64
	hasChecksumList bool
	// list is nil while cache has evicted it. element is the table's entry there.
	list         atomic.Pointer[ChecksumList]
	isReferenced atomic.Bool
	cache        *checksumCache
	element      *list.Element
}

// NewCheckedTable checks the footer and the checksum list. The error is a *TableError, and leaves file open.
func NewCheckedTable(file vfs.File, path string) (*CheckedTable, error) {
	return newCachedTable(file, path, &checksumCache{})
}

func newCachedTable(file vfs.File, path string, cache *checksumCache) (*CheckedTable, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, NewTableError(path, err)
	}
	checksums, err := readChecksumList(file, info.Size(), path)
	if err != nil {
		return nil, NewTableError(path, err)
	}
	table := &CheckedTable{File: file, path: path, tableBytes: info.Size(), hasChecksumList: checksums != nil, cache: cache}
	if table.hasChecksumList {
		cache.insertList(table, checksums)
	}
	return table, nil
}

// HasChecksumList is false for a table that was written below store format 5.
func (t *CheckedTable) HasChecksumList() bool { return t.hasChecksumList }

// loadChecksumList returns nil only if HasChecksumList is false.
func (t *CheckedTable) loadChecksumList() (ChecksumList, error) {
	if !t.hasChecksumList {
		return nil, nil
	}
	if cached := t.list.Load(); cached != nil {
		if !t.isReferenced.Load() {
			t.isReferenced.Store(true)
		}
		return *cached, nil
	}
	checksums, err := readChecksumList(t.File, t.tableBytes, t.path)
	if err != nil {
		return nil, err
	} else if checksums == nil {
		return nil, fmt.Errorf("%w: the footer no longer follows a checksum list", rowcodec.ErrCorrupt)
	}
	t.cache.insertList(t, checksums)
	return checksums, nil
}

// ReadAt implements io.ReaderAt. The error is a *TableError.
func (t *CheckedTable) ReadAt(buffer []byte, offset int64) (int, error) {
	checksums, err := t.loadChecksumList()
	if err == nil {
		err = ReadFullAt(t.File, buffer, offset)
	}
	if err == nil {
		err = checksums.checkBlocks(buffer, offset)
	}
	if err != nil {
		return 0, NewTableError(t.path, err)
	}
	return len(buffer), nil
}

// Close implements vfs.File.
func (t *CheckedTable) Close() error {
	t.cache.removeList(t)
	return t.File.Close()
}

// ReadFullAt fills buffer. The error matches ErrCorrupt if the file ends before that.
func ReadFullAt(file io.ReaderAt, buffer []byte, offset int64) error {
	switch byteCount, err := file.ReadAt(buffer, offset); {
	case byteCount == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: the file is truncated before offset=%d", rowcodec.ErrCorrupt, offset+int64(len(buffer)))
	default:
		return err
	}
}
