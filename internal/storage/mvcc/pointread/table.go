package pointread

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/pincount"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// Table is one file of a store. It is opened on first use, and closed when its last pin is removed.
type Table struct {
	// file is nil until the table is open. openMutex serializes the attempts to open it.
	file      atomic.Pointer[tableFile]
	openMutex sync.Mutex

	cache        *Cache
	path         string
	blockOptions block.ReaderOptions
	pinCount     pincount.Counter
}

// tableFile is an open Table.
type tableFile struct {
	// isSelfContained is set if the table has a filter, no point tombstone and no value outside
	// its data blocks. Otherwise only file and reader are valid.
	isSelfContained bool
	rangeDeletions  []rowcodec.Bounds
	timestamps      TimestampBounds
	filter          pagedFilter

	file   vfs.File
	reader *sstable.Reader
	// topIndex is the first of indexLevelCount index blocks on the path to any data block.
	topIndex        block.Handle
	indexLevelCount int
}

// NewTable returns the file at path that backs table, with one pin.
func (c *Cache) NewTable(path string, table *pebble.SSTableInfo) *Table {
	t := &Table{cache: c, path: path, blockOptions: c.blockOptions}
	t.blockOptions.CacheOpts.FileNum = table.BackingSSTNum
	t.pinCount.AddFirstPin()
	return t
}

// AddPin requires another pin.
func (t *Table) AddPin() { t.pinCount.AddPin() }

// RemovePin closes the table and frees its memory if no pin remains.
func (t *Table) RemovePin() error {
	if !t.pinCount.RemovePin() {
		return nil
	}
	file := t.file.Swap(nil)
	if file == nil {
		return nil
	}
	if file.isSelfContained {
		file.filter.releasePages()
	}
	t.blockOptions.CacheOpts.CacheHandle.EvictFile(t.blockOptions.CacheOpts.FileNum)
	return file.reader.Close()
}

// LoadIndexes opens the table, which reads its filter and its index into the caches.
func (t *Table) LoadIndexes() error {
	_, err := t.getFile()
	return err
}

// getFile returns a *tablefs.TableError if it cannot open the table. The next call then tries again.
func (t *Table) getFile() (*tableFile, error) {
	if file := t.file.Load(); file != nil {
		return file, nil
	}
	t.openMutex.Lock()
	defer t.openMutex.Unlock()
	if t.file.Load() == nil {
		file, err := t.openFile()
		if err != nil {
			return nil, tablefs.NewTableError(t.path, err)
		}
		t.file.Store(file)
	}
	return t.file.Load(), nil
}

func (t *Table) openFile() (*tableFile, error) {
	file, err := t.cache.fs.Open(t.path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	reader, err := tablefs.NewCachedTableReader(file, t.blockOptions)
	if err != nil {
		return nil, err
	}
	// A table from before store format 7 has no bounds.
	opened := &tableFile{file: file, reader: reader, timestamps: TimestampBounds{Newest: hlc.MaxTimestamp}}
	if err := opened.readMetadata(&t.cache.pages); err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return opened, nil
}

func (f *tableFile) readMetadata(pages *pageCache) error {
	properties, err := f.reader.ReadPropertiesBlock(context.Background(), nil)
	if err != nil {
		return err
	}
	if properties.NumDeletions > properties.NumRangeDeletions || properties.NumValueBlocks > 0 || properties.FilterPolicyName != tablefs.FilterPolicy.Name() {
		return nil
	}
	// The many index blocks follow the data and the filter. A failed hint only costs time.
	_ = f.file.Prefetch(int64(properties.DataSize+properties.FilterSize), int64(properties.IndexSize))
	layout, err := f.reader.Layout()
	if err != nil || len(layout.Filter) != 1 {
		return err
	}
	f.topIndex, f.indexLevelCount = layout.TopIndex, 2
	if layout.TopIndex.Length == 0 {
		f.topIndex, f.indexLevelCount = layout.Index[0], 1
	}
	if _, err := tablefs.DecodeProperty(&properties, TimestampsPropertyName, &f.timestamps); err != nil {
		return err
	}
	f.rangeDeletions, err = tablefs.ReadRangeDeletions(f.reader)
	if err != nil {
		return err
	}
	f.filter, err = openFilter(f.file, layout.Filter[0].Handle, pages)
	f.isSelfContained = err == nil
	return err
}
