package mvcc

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/affinity"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/pointread"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/sstwriter"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// rowsPerYieldCheck makes the cost of reading the clock negligible.
const rowsPerYieldCheck = 32

// stagedTable is a synced table that Pebble has yet to ingest.
type stagedTable struct {
	path      string
	tier      tier
	fileBytes uint64
}

// tableWriter writes one table from logical keys in ascending order.
type tableWriter struct {
	stagedTable
	file      vfs.File
	writer    *sstwriter.Writer
	keyBuffer []byte
	yielder   affinity.Yielder
	// rowBytes is the size of the keys and values of the rowCount rows so far.
	rowBytes, rowCount int
	// garbage and timestamps are stored by finishTable.
	garbage    garbageSummary
	timestamps pointread.TimestampBounds
}

// createTable starts a table, which finishTable must end. waitForWrite, which may be nil,
// precedes each write to the disk, with about the size of its content before compression.
func (s *Store) createTable(target tier, waitForWrite func(byteCount int)) (*tableWriter, error) {
	fs := s.pebbleOptions.FS
	w := &tableWriter{stagedTable: stagedTable{tier: target}, timestamps: pointread.MakeEmptyBounds()}
	w.path = fs.PathJoin(s.options.Directory, fmt.Sprint(tablefs.StagedTablePrefix, s.stagedTableCount.Add(1), tablefs.TableSuffix))
	file, err := fs.Create(w.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("create table path=%q: %w", w.path, err)
	}
	pacedBytes := 0
	w.file = tablefs.NewPacedFile(spaceWaitingFile{file, s}, func(pieceBytes int) {
		if waitForWrite != nil {
			waitForWrite(max(pieceBytes, w.rowBytes-pacedBytes))
			pacedBytes = w.rowBytes
		}
	})
	w.writer = sstwriter.New(w.file, !s.options.DisablesCompression)
	return w, nil
}

// writeRowTable returns a table of the lower tier with one row.
func (s *Store) writeRowTable(key, value []byte) (stagedTable, error) {
	writer, err := s.createTable(lowerTier, nil)
	if err != nil {
		return stagedTable{}, err
	}
	return writer.finishTable(writer.putRow(key, value))
}

// convertKey returns the stored key, which is valid until the next call.
func (w *tableWriter) convertKey(key []byte) []byte {
	if w.tier == lowerTier {
		return key
	}
	w.keyBuffer = w.tier.appendStoredKey(w.keyBuffer[:0], key)
	return w.keyBuffer
}

func (w *tableWriter) putRow(key, value []byte) error {
	w.rowBytes += len(key) + len(value)
	w.rowCount++
	if w.rowCount%rowsPerYieldCheck == 0 {
		w.yielder.YieldIfDue()
	}
	if rowcodec.Keyspace(key[0]) == rowcodec.KeyspaceVersion {
		w.timestamps.AddTimestamp(rowcodec.GetVersionTimestamp(key))
	}
	return w.writer.PutRow(w.convertKey(key), value)
}

// putBlock takes versions of the lower tier.
func (w *tableWriter) putBlock(stored *sstwriter.StoredBlock) error {
	for _, row := range stored.Rows {
		w.rowBytes += len(row.Key) + len(row.Value)
		w.timestamps.AddTimestamp(rowcodec.GetVersionTimestamp(row.Key))
	}
	w.rowCount += len(stored.Rows)
	return w.writer.PutBlock(stored)
}

func (w *tableWriter) deleteRow(key []byte) error { return w.writer.DeleteRow(w.convertKey(key)) }

// deleteRange does not cover the rows of its own table.
func (w *tableWriter) deleteRange(keys rowcodec.Bounds) error {
	return w.writer.DeleteRange(w.tier.makeStoredBounds(keys))
}

// finishTable closes the file also after cause, which is nil or the error of a write.
func (w *tableWriter) finishTable(cause error) (stagedTable, error) {
	err := cause
	if err == nil {
		w.fileBytes, err = w.writer.FinishTable(map[string][]byte{
			garbagePropertyName:              tablefs.EncodeProperty(&w.garbage),
			overwritesPropertyName:           tablefs.EncodeProperty(&w.garbage.overwrites),
			pointread.TimestampsPropertyName: tablefs.EncodeProperty(&w.timestamps),
		})
	}
	if err == nil {
		err = w.file.Sync()
	}
	if err = errors.Join(err, w.file.Close()); err != nil {
		return w.stagedTable, fmt.Errorf("write table path=%q: %w", w.path, err)
	}
	return w.stagedTable, nil
}

func listPaths(tables []stagedTable) (paths []string) {
	for _, table := range tables {
		paths = append(paths, table.path)
	}
	return paths
}

func sumFileBytes(tables []stagedTable) (byteCount uint64) {
	for _, table := range tables {
		byteCount += table.fileBytes
	}
	return byteCount
}
