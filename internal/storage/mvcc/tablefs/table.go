package tablefs

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

const (
	TableSuffix = ".sst"
	// StagedTablePrefix starts the name of a table until Pebble has ingested it.
	StagedTablePrefix = "staged-"
	// KeyFilterPrefix starts the name of a saved key filter.
	KeyFilterPrefix = "key-filter-"
	// PieceBytes is the unit in which a whole table is written or read.
	PieceBytes    = 128 << 10
	MaxOpenTables = 32 << 10
	// PebbleFormat is the last format with row blocks. The columnar writer passes each
	// block to another goroutine, which costs a quarter more CPU in total.
	PebbleFormat = pebble.FormatFlushableIngestExcises
	FilterPolicy = bloom.FilterPolicy(10)
)

var filterPolicies = map[string]pebble.FilterPolicy{FilterPolicy.Name(): FilterPolicy}

func IsTableName(name string) bool { return strings.HasSuffix(name, TableSuffix) }

func IsStagedName(name string) bool { return strings.HasPrefix(name, StagedTablePrefix) }

// RemoveStagedTables removes what an interrupted flush or merge has left.
func RemoveStagedTables(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	for _, name := range names {
		if IsStagedName(name) {
			err = errors.Join(err, fs.Remove(fs.PathJoin(directory, name)))
		}
	}
	return err
}

// TableError is a failure that one table caused.
type TableError struct {
	Path  string
	cause error
}

// NewTableError returns cause itself if that already names a table.
func NewTableError(path string, cause error) error {
	if _, hasPath := errors.AsType[*TableError](cause); hasPath {
		return cause
	}
	return &TableError{Path: path, cause: MarkCorruption(cause, os.ErrNotExist)}
}

func (e *TableError) Error() string { return fmt.Sprintf("path=%s: %v", e.Path, e.cause) }

func (e *TableError) Unwrap() error { return e.cause }

// ErrTableSize reports a file that is longer or shorter than its table. It matches rowcodec.ErrCorrupt.
var ErrTableSize = fmt.Errorf("%w: the file has a wrong size", rowcodec.ErrCorrupt)

func NewTableSizeError(tableBytes, expectedBytes int64) error {
	return fmt.Errorf("%w: table_bytes=%d, expected %d", ErrTableSize, tableBytes, expectedBytes)
}
