package mvcc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/cpuyield"
)

const (
	// paritySuffix follows the name of a table in the name of its parity file.
	paritySuffix = ".parity"
	// stagedParityName is a parity file until it is complete.
	stagedParityName = stagedTablePrefix + "parity"
)

// tableError is a failure that one table caused.
type tableError struct {
	path  string
	cause error
}

func newTableError(path string, cause error) error {
	return &tableError{path: path, cause: markCorruption(cause, os.ErrNotExist)}
}

func (e *tableError) Error() string { return fmt.Sprintf("path=%s: %v", e.path, e.cause) }

func (e *tableError) Unwrap() error { return e.cause }

// RepairTables corrects the table that made a closed store fail with cause, or all
// tables if cause names none. The error matches ErrCorrupt if damage remains.
func RepairTables(options Options, cause error) (isRepaired bool, err error) {
	options = options.applyDefaults()
	if damaged, isKnown := errors.AsType[*tableError](cause); isKnown {
		return repairTable(options, damaged.path, nil)
	}
	names, err := options.FS.List(options.Directory)
	for _, name := range names {
		if isTableName(name) && !isStagedName(name) {
			path := options.FS.PathJoin(options.Directory, name)
			// A table without parity may be the incomplete output of a compaction by format version 2.
			if _, statErr := options.FS.Stat(path + paritySuffix); statErr == nil {
				isTableRepaired, tableErr := repairTable(options, path, nil)
				isRepaired, err = isRepaired || isTableRepaired, errors.Join(err, tableErr)
			}
		}
	}
	return isRepaired, err
}

// repairTable reads a whole table and rewrites its damaged sectors. It removes an
// unusable parity file. waitForRead, if not nil, precedes each read.
func repairTable(options Options, path string, waitForRead func(byteCount int) error) (isRepaired bool, err error) {
	var patches []sectorPatch
	err = readTable(options.FS, path, func(table vfs.File, tableBytes int64) error {
		if waitForRead != nil {
			table = pacedReader{File: table, waitForRead: waitForRead}
		}
		parity, err := readParity(options, path+paritySuffix)
		switch {
		case err != nil:
		case parity == nil:
			err = validateTable(table, tableBytes)
		case parity.tableBytes != tableBytes:
			err = newTableSizeError(tableBytes, parity.tableBytes)
		default:
			patches, err = parity.computePatches(table)
		}
		return err
	})
	if err != nil || len(patches) == 0 {
		return false, err
	}
	if err := writePatches(options.FS, path, patches); err != nil {
		return false, fmt.Errorf("repair table path=%s: %w", path, err)
	}
	options.Logger.Error("repaired a corrupt table from its parity; the disk may be failing", "path", path, "sector_count", len(patches))
	options.OnTableRepaired()
	return true, nil
}

func newTableSizeError(tableBytes, expectedBytes int64) error {
	return fmt.Errorf("%w: table_bytes=%d, expected %d", ErrCorrupt, tableBytes, expectedBytes)
}

// readTable passes an open table to read. The error is a *tableError.
func readTable(fs vfs.FS, path string, read func(table vfs.File, tableBytes int64) error) error {
	table, err := fs.Open(path)
	if err == nil {
		defer table.Close()
		var info vfs.FileInfo
		if info, err = table.Stat(); err == nil {
			err = read(table, info.Size())
		}
	}
	if err != nil {
		return newTableError(path, err)
	}
	return nil
}

// readParity returns nil if the file is missing or damaged.
func readParity(options Options, path string) (*tableParity, error) {
	file, err := options.FS.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var encoded []byte
	info, err := file.Stat()
	if err == nil {
		encoded = make([]byte, info.Size())
		_, err = io.ReadFull(file, encoded)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	parity, err := decodeParity(encoded)
	if err != nil {
		options.Logger.Error("replacing a corrupt parity file; the disk may be failing", "path", path, "error", err)
		return nil, options.FS.Remove(path)
	}
	return parity, nil
}

// writePatches writes in place, so Pebble's open descriptors read the corrected
// bytes. An interrupted write damages no other sector.
func writePatches(fs vfs.FS, path string, patches []sectorPatch) error {
	// OpenReadWrite would create a table that a merge has removed.
	if _, err := fs.Stat(path); err != nil {
		return err
	}
	table, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for index := 0; index < len(patches) && err == nil; index++ {
		_, err = table.WriteAt(patches[index].content, int64(patches[index].index)*sectorBytes)
	}
	return errors.Join(err, table.Sync(), table.Close())
}

// writeParity validates the table after it computed the parity, so that the parity
// never preserves damage.
func writeParity(fs vfs.FS, path string) error {
	var parity *tableParity
	err := readTable(fs, path, func(table vfs.File, tableBytes int64) (err error) {
		if parity, err = computeParity(table, tableBytes); err != nil {
			return err
		}
		return validateTable(table, tableBytes)
	})
	if err != nil {
		return err
	}
	stagedPath := fs.PathJoin(fs.PathDir(path), stagedParityName)
	file, err := fs.Create(stagedPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(encodeParity(parity))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return fs.Rename(stagedPath, path+paritySuffix)
}

// validateTable checks the footer and the checksum of every block.
func validateTable(table vfs.File, tableBytes int64) error {
	return useTableReader(table, tableBytes, func(reader *sstable.Reader) error { return validateBlocks(reader, &borrowedFile{File: table}) })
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
	for _, handle := range append(handles, layout.ValueBlock...) {
		if handle.Length == 0 {
			continue
		}
		buffer = slices.Grow(buffer[:0], int(handle.Length)+block.TrailerLen)[:handle.Length+block.TrailerLen]
		if byteCount, err := table.ReadAt(buffer, int64(handle.Offset)); byteCount < len(buffer) {
			return err
		}
		if err := block.ValidateChecksum(reader.BlockReader().ChecksumType(), buffer, handle); err != nil {
			return err
		}
	}
	return nil
}

func useTableReader(table vfs.File, tableBytes int64, use func(*sstable.Reader) error) error {
	if err := checkTableFormat(table, tableBytes); err != nil {
		return err
	}
	reader, err := newTableReader(&borrowedFile{File: table})
	if err != nil {
		return err
	}
	return errors.Join(use(reader), reader.Close())
}

// newTableReader returns a reader without a cache, which closes table. After an error, table is closed.
func newTableReader(table vfs.File) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(table)
	if err == nil {
		var reader *sstable.Reader
		if reader, err = sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{Comparer: comparer, Filters: filterPolicies}); err == nil {
			return reader, nil
		}
	}
	return nil, errors.Join(err, table.Close())
}

// borrowedFile leaves closing to the file's owner, and yields between reads.
type borrowedFile struct {
	vfs.File
	yielder cpuyield.Yielder
}

func (f *borrowedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.yielder.YieldIfDue()
	return f.File.ReadAt(buffer, offset)
}

func (*borrowedFile) Close() error { return nil }

type pacedReader struct {
	vfs.File
	waitForRead func(byteCount int) error
}

func (r pacedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.waitForRead(len(buffer)); err != nil {
		return 0, err
	}
	return r.File.ReadAt(buffer, offset)
}

// removeObsoleteParity removes the parity files of removed tables, and returns
// whether each table has one, by its name.
func removeObsoleteParity(fs vfs.FS, directory string) (hasParity map[string]bool, err error) {
	names, err := fs.List(directory)
	hasParity = map[string]bool{}
	for _, name := range names {
		if isTableName(name) {
			hasParity[name] = false
		}
	}
	for _, name := range names {
		tableName, isParity := strings.CutSuffix(name, paritySuffix)
		if _, hasTable := hasParity[tableName]; isParity && hasTable {
			hasParity[tableName] = true
		} else if isParity {
			err = errors.Join(err, fs.Remove(fs.PathJoin(directory, name)))
		}
	}
	return hasParity, err
}
