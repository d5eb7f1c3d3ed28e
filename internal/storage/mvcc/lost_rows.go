package mvcc

import (
	"errors"
	"os"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// lostRowsFileName marks a store whose tables are damaged beyond repair.
const lostRowsFileName = "ROWS_LOST"

// lostRowsMetadataKey exists from the first flush that omitted rows, because a copy can lack that file.
const lostRowsMetadataKey = "store/rows-lost"

// MarkRowsLost permanently reduces a closed store to its metadata: it then finds no
// flushed version or outcome, flushes none, and leaves their tables as they are.
// The caller must neither serve nor export its rows. The error matches os.ErrExist
// if the store has the mark already.
func MarkRowsLost(options Options) error {
	options = options.applyDefaults()
	if isMarked, err := readLostRowsMark(options); err != nil {
		return err
	} else if isMarked {
		return os.ErrExist
	}
	// Without the format marker, Open would take the mark for that of an earlier release.
	if err := writeFormatMarker(options); err != nil {
		return err
	}
	return createEmptyFile(options, lostRowsFileName)
}

func readLostRowsMark(options Options) (isMarked bool, err error) {
	if _, err = options.FS.Stat(options.FS.PathJoin(options.Directory, lostRowsFileName)); errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// recordLostRows commits the first batch, which is durable whenever any other is.
func (s *Store) recordLostRows() error {
	var first writebuffer.Batch
	first.PutRow(rowcodec.AppendPrefix(nil, rowcodec.KeyspaceMetadata, []byte(lostRowsMetadataKey)), nil)
	return s.commitBatch(&first, nil)
}

// checkNoRowsOmitted reports a missing mark as it would a missing table.
func (s *Store) checkNoRowsOmitted() error {
	_, isFound, err := s.GetMetadata([]byte(lostRowsMetadataKey))
	if isFound {
		err = tablefs.NewTableError(s.options.FS.PathJoin(s.options.Directory, lostRowsFileName), os.ErrNotExist)
	}
	return s.latch.RecordError(err)
}

// HasLostRows reports whether MarkRowsLost preceded Open.
func (s *Store) HasLostRows() bool { return s.hasLostRows }
