package mvcc

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// runReader reads tables that do not overlap and have no tombstones, without Pebble's
// block cache. A merge reads each block once, so it would only evict the blocks of other
// reads, and in a build without cgo leave all of its input on Go's heap.
type runReader struct {
	// cursor is nil, so a runReader moves only forward.
	writebuffer.Cursor
	store *Store
	// tables are those that are not finished, in key order.
	tables []runTable
	blocks block.BufferPool

	// reader and rows are those of tables[0], or nil.
	reader *sstable.Reader
	rows   sstable.Iterator
	// key is logical.
	key, value []byte
	err        error
}

// runTable is the part of a file that a merge reads.
type runTable struct {
	path string
	tier tier
	keys rowcodec.Bounds
}

// hasOnlyPlainTables is false if a table of source within keys has tombstones.
func (s tableSummaries) hasOnlyPlainTables(layout *tableLayout, source tier, keys rowcodec.Bounds) bool {
	return !slices.ContainsFunc(layout.tables, func(table layoutTable) bool {
		return !s[table.fileName].isPlain && layout.overlapsTable(table, source, keys)
	})
}

// makeRunReaders returns the tables of source within keys, the newest run first.
func (s *Store) makeRunReaders(layout *tableLayout, source tier, keys rowcodec.Bounds) (readers []*runReader) {
	// Overlapping tables have different heights, and the later one is higher.
	for _, table := range layout.tables {
		part := keys.Intersect(layout.getTableBounds(table))
		if table.tier != source || part.IsEmpty() {
			continue
		}
		for len(readers) < table.height {
			readers = append(readers, &runReader{store: s})
		}
		reader := readers[table.height-1]
		reader.tables = append(reader.tables, runTable{s.options.FS.PathJoin(s.options.Directory, table.fileName), source, part})
	}
	for _, reader := range readers {
		slices.SortFunc(reader.tables, func(left, right runTable) int { return rowcodec.CompareKeys(left.keys.Lower, right.keys.Lower) })
		reader.blocks.Init(0)
	}
	slices.Reverse(readers)
	return readers
}

// SeekGE takes a key above the present one.
func (r *runReader) SeekGE(key []byte) bool {
	for len(r.tables) > 0 && r.err == nil {
		if table := r.tables[0]; rowcodec.CompareKeys(key, table.keys.Upper) < 0 && r.openTable() {
			if row := r.rows.SeekGE(table.tier.appendStoredKey(nil, rowcodec.ChooseHigherKey(key, table.keys.Lower)), 0); row != nil {
				return r.loadRow(row.K.UserKey, row.InPlaceValue())
			}
		}
		r.finishTable()
	}
	return false
}

func (r *runReader) Next() bool {
	if row := r.rows.Next(); row != nil {
		return r.loadRow(row.K.UserKey, row.InPlaceValue())
	}
	r.finishTable()
	return len(r.tables) > 0 && r.SeekGE(r.tables[0].keys.Lower)
}

func (r *runReader) NextPrefix() bool {
	return r.SeekGE(rowcodec.MakePrefixSuccessor(rowcodec.GetPrefix(r.key)))
}

func (r *runReader) Key() []byte { return r.key }

func (r *runReader) ValueAndErr() ([]byte, error) { return r.value, nil }

func (r *runReader) Error() error { return r.err }

func (r *runReader) loadRow(storedKey, value []byte) bool {
	r.key, r.value = appendLogicalKey(r.key[:0], storedKey), value
	return true
}

func (r *runReader) openTable() (isOpen bool) {
	if r.rows != nil {
		return true
	}
	table := r.tables[0]
	file, err := r.store.pebbleOptions.FS.Open(table.path)
	if err == nil {
		r.reader, err = tablefs.NewTableReader(file)
	}
	if stored := table.tier.makeStoredBounds(table.keys); err == nil {
		r.rows, err = r.reader.NewPointIter(context.Background(), sstable.IterOptions{
			Lower: stored.Lower, Upper: stored.Upper, FilterBlockSizeLimit: sstable.NeverUseFilterBlock,
			Env: sstable.ReadEnv{Block: block.ReadEnv{BufferPool: &r.blocks}},
		})
	}
	r.recordError(err)
	return err == nil
}

func (r *runReader) finishTable() {
	if r.rows != nil {
		r.recordError(r.rows.Close())
	}
	if r.reader != nil {
		r.recordError(r.reader.Close())
	}
	r.rows, r.reader, r.tables = nil, nil, r.tables[1:]
}

func (r *runReader) recordError(err error) {
	if err != nil {
		r.err = cmp.Or(r.err, tablefs.NewTableError(r.tables[0].path, err))
	}
}

func (r *runReader) Close() error {
	if len(r.tables) > 0 {
		r.finishTable()
	}
	r.blocks.Release()
	return r.err
}
