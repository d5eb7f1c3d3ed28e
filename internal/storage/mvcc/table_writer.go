package mvcc

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// stagedTable is a synced table that Pebble has yet to ingest.
type stagedTable struct {
	path string
	tier tier
	// lastKey is logical, and nil if the table has only range deletions.
	lastKey   []byte
	fileBytes uint64
}

// tableWriter writes one table from logical keys in ascending order.
type tableWriter struct {
	stagedTable
	writer *sstable.Writer
	// rowBytes is the size of the keys and values so far.
	rowBytes int
	// garbage is stored by finishTable.
	garbage garbageSummary
}

// createTable starts a table, which finishTable must end. waitForWrite, which may be nil,
// precedes each write to the disk, with about the size of its content before compression.
func (s *Store) createTable(target tier, waitForWrite func(byteCount int)) (*tableWriter, error) {
	fs := s.pebbleOptions.FS
	w := &tableWriter{stagedTable: stagedTable{tier: target}}
	w.path = fs.PathJoin(s.options.Directory, fmt.Sprint(tablefs.StagedTablePrefix, s.stagedTableCount.Add(1), tablefs.TableSuffix))
	file, err := fs.Create(w.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("create table path=%q: %w", w.path, err)
	}
	options := s.pebbleOptions.MakeWriterOptions(0, s.db.TableFormat())
	options.DisableValueBlocks = true
	options.BlockPropertyCollectors = []func() sstable.BlockPropertyCollector{func() sstable.BlockPropertyCollector { return garbageProperty{&w.garbage} }}
	pacedBytes := 0
	file = tablefs.NewPacedFile(file, func(pieceBytes int) {
		if waitForWrite != nil {
			waitForWrite(max(pieceBytes, w.rowBytes-pacedBytes))
			pacedBytes = w.rowBytes
		}
	})
	w.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	return w, nil
}

// convertKey leaves the stored key in lastKey.
func (w *tableWriter) convertKey(key []byte) []byte {
	w.lastKey = w.tier.appendStoredKey(w.lastKey[:0], key)
	return w.lastKey
}

func (w *tableWriter) putRow(key, value []byte) error {
	w.rowBytes += len(key) + len(value)
	return w.writer.Set(w.convertKey(key), value)
}

func (w *tableWriter) deleteRow(key []byte) error { return w.writer.Delete(w.convertKey(key)) }

// deleteRange does not cover the rows of its own table.
func (w *tableWriter) deleteRange(keys rowcodec.Bounds) error {
	stored := w.tier.makeStoredBounds(keys)
	return w.writer.DeleteRange(stored.Lower, stored.Upper)
}

// finishTable closes the file also after cause, which is nil or the error of a write.
func (w *tableWriter) finishTable(cause error) (stagedTable, error) {
	if err := errors.Join(cause, w.writer.Close()); err != nil {
		return w.stagedTable, fmt.Errorf("write table path=%q: %w", w.path, err)
	}
	metadata, err := w.writer.Metadata()
	if err != nil {
		return w.stagedTable, err
	}
	if w.fileBytes = metadata.Size; w.lastKey != nil {
		w.lastKey = appendLogicalKey(nil, w.lastKey)
	}
	return w.stagedTable, nil
}

func sumFileBytes(tables []stagedTable) (byteCount uint64) {
	for _, table := range tables {
		byteCount += table.fileBytes
	}
	return byteCount
}
