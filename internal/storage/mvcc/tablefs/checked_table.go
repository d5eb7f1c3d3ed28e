package tablefs

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// CheckedTable compares each block that it reads with the table's checksum list.
type CheckedTable struct {
	vfs.File
	path string
	list ChecksumList
}

// NewCheckedTable checks the footer and the checksum list. The error is a *TableError, and leaves file open.
func NewCheckedTable(file vfs.File, path string) (*CheckedTable, error) {
	table := &CheckedTable{File: file, path: path}
	info, err := file.Stat()
	if err == nil {
		table.list, err = readChecksumList(file, info.Size(), path)
	}
	if err != nil {
		return nil, NewTableError(path, err)
	}
	return table, nil
}

// HasChecksumList is false for a table that was written below store format 5.
func (t *CheckedTable) HasChecksumList() bool { return t.list != nil }

// ReadAt implements io.ReaderAt. The error is a *TableError.
func (t *CheckedTable) ReadAt(buffer []byte, offset int64) (int, error) {
	err := ReadFullAt(t.File, buffer, offset)
	if err == nil {
		err = t.list.checkBlocks(buffer, offset)
	}
	if err != nil {
		return 0, NewTableError(t.path, err)
	}
	return len(buffer), nil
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
