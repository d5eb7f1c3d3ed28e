package mvcc

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/parity"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// checkpointKeysV4 are the replicas' checkpoints up to format version 4.
var checkpointKeysV4 = rowcodec.MakeBounds(rowcodec.KeyspaceMetadata, kv.MakePrefixSpan([]byte("replica/")))

// removeUnfoundedLostRowsMark examines the mark of an earlier release, which may have set it on an intact
// store. The rows are complete if every table is intact and no checkpoint was flushed under the
// mark, because the log then still has all rows that those flushes omitted.
func (s *Store) removeUnfoundedLostRowsMark() error {
	if !s.hasLostRows {
		return nil
	}
	isComplete, err := s.hasCompleteRows()
	if errors.Is(err, ErrCorrupt) {
		return nil
	} else if err != nil || !isComplete {
		return err
	}
	if err := s.options.FS.Remove(s.options.FS.PathJoin(s.options.Directory, lostRowsFileName)); err != nil {
		return err
	}
	s.hasLostRows = false
	s.options.Logger.Warn("an earlier release marked the rows as lost, but all tables are intact; removed the mark")
	return syncDirectory(s.options)
}

func (s *Store) hasCompleteRows() (bool, error) {
	fs := s.pebbleOptions.FS
	levels, err := s.listPebbleTables()
	if err != nil {
		return false, err
	}
	hasParity, err := parity.RemoveObsoleteFiles(fs, s.options.Directory)
	if err != nil {
		return false, err
	}
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(left, right pebble.SSTableInfo) int { return cmp.Compare(right.BackingSSTNum, left.BackingSSTNum) })
	tables = slices.CompactFunc(tables, func(left, right pebble.SSTableInfo) bool { return left.BackingSSTNum == right.BackingSSTNum })
	// A marked store writes no parity, so a table with parity and all older ones precede the mark.
	for index := 0; index < len(tables) && !hasParity[formatFileName(tables[index])]; index++ {
		if isFound, err := hasCheckpointRow(fs, fs.PathJoin(s.options.Directory, formatFileName(tables[index]))); isFound || err != nil {
			return false, err
		}
	}
	for _, table := range tables {
		if _, err := s.repairer.RepairTable(fs.PathJoin(s.options.Directory, formatFileName(table))); err != nil {
			return false, err
		}
	}
	return true, nil
}

// hasCheckpointRow counts tombstones too.
func hasCheckpointRow(fs vfs.FS, path string) (isFound bool, err error) {
	err = tablefs.UseTableReader(fs, path, func(reader *sstable.Reader, _ int64) error {
		rows, err := reader.NewIter(sstable.NoTransforms, checkpointKeysV4.Lower, checkpointKeysV4.Upper, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		isFound = rows.SeekGE(checkpointKeysV4.Lower, 0) != nil
		return rows.Close()
	})
	return isFound, err
}
