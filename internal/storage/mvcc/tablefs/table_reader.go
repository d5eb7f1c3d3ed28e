package tablefs

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// ReadTable passes an open table to read. The error is a *TableError.
func ReadTable(fs vfs.FS, path string, read func(table vfs.File, tableBytes int64) error) error {
	table, err := fs.Open(path)
	if err == nil {
		defer table.Close()
		var info vfs.FileInfo
		if info, err = table.Stat(); err == nil {
			err = read(table, info.Size())
		}
	}
	if err != nil {
		return NewTableError(path, err)
	}
	return nil
}

// ValidateBlocks checks every block.
func (t *CheckedTable) ValidateBlocks() error {
	return useTableReader(t, func(reader *sstable.Reader) error { return validateBlocks(reader, t) })
}

// validateBlocks replaces Reader.ValidateBlockChecksums, which allocates each block, and
// omits those with values. Opening the reader and its layout validates all other kinds.
func validateBlocks(reader *sstable.Reader, table io.ReaderAt) error {
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	handles := append(make([]block.Handle, 0, len(layout.Data)+len(layout.Filter)+1), layout.RangeDel)
	for _, data := range layout.Data {
		handles = append(handles, data.Handle)
	}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	var buffer []byte
	defer func() { BufferPool.Free(buffer) }()
	for _, handle := range append(handles, layout.ValueBlock...) {
		if handle.Length == 0 {
			continue
		}
		buffer = BufferPool.Grow(buffer[:0], int(handle.Length)+block.TrailerLen)[:handle.Length+block.TrailerLen]
		if byteCount, err := table.ReadAt(buffer, int64(handle.Offset)); byteCount < len(buffer) {
			return err
		}
		if err := block.ValidateChecksum(reader.BlockReader().ChecksumType(), buffer, handle); err != nil {
			return err
		}
	}
	return nil
}

// UseTableReader passes the reader of a table to use. The error is a *TableError.
func UseTableReader(fs vfs.FS, path string, use func(reader *sstable.Reader, tableBytes int64) error) error {
	return ReadTable(fs, path, func(table vfs.File, tableBytes int64) error {
		return useTableReader(table, func(reader *sstable.Reader) error { return use(reader, tableBytes) })
	})
}

func useTableReader(table vfs.File, use func(*sstable.Reader) error) error {
	reader, err := NewTableReader(&borrowedFile{File: table})
	if err != nil {
		return err
	}
	return errors.Join(use(reader), reader.Close())
}

// NewTableReader returns a reader without a cache, which closes table. After an error, table is closed.
func NewTableReader(table vfs.File) (*sstable.Reader, error) {
	return NewCachedTableReader(table, block.ReaderOptions{})
}

// NewCachedTableReader is NewTableReader with the block cache of options.
func NewCachedTableReader(table vfs.File, options block.ReaderOptions) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(table)
	if err == nil {
		var reader *sstable.Reader
		if reader, err = sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{ReaderOptions: options, Comparer: rowcodec.Comparer, Filters: filterPolicies}); err == nil {
			return reader, nil
		}
	}
	return nil, errors.Join(err, table.Close())
}

// ReadRangeDeletions returns the stored keys of a table's range deletions, which are disjoint and ascending.
func ReadRangeDeletions(reader *sstable.Reader) (deletions []rowcodec.Bounds, err error) {
	iterator, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if iterator == nil || err != nil {
		return nil, err
	}
	defer iterator.Close()
	span, err := iterator.First()
	for span != nil {
		deletions = append(deletions, rowcodec.Bounds{Lower: bytes.Clone(span.Start), Upper: bytes.Clone(span.End)})
		span, err = iterator.Next()
	}
	return deletions, err
}

// borrowedFile leaves closing to the file's owner.
type borrowedFile struct{ vfs.File }

func (*borrowedFile) Close() error { return nil }

// EncodeTableFormat returns the version and magic number that end a table's footer.
func EncodeTableFormat() []byte {
	magic, version := PebbleFormat.MaxTableFormat().AsTuple()
	return append(binary.LittleEndian.AppendUint32(nil, version), magic...)
}

// checkTableFormat checks the end of the footer. Pebble
// panics if a bit error selects a format with another block encoding.
func checkTableFormat(footer []byte) error {
	expected := EncodeTableFormat()
	if actual := footer[len(footer)-len(expected):]; !bytes.Equal(actual, expected) {
		return fmt.Errorf("%w: the footer has format=%x, expected %x", rowcodec.ErrCorrupt, actual, expected)
	}
	return nil
}
