package pointread

import (
	"context"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// prefetchBlocks asks the kernel for the blocks that a seek of key reads, and does not wait for the data block.
// It reports no error, because that seek meets the same one.
func (f *tableFile) prefetchBlocks(key []byte) {
	handle := f.topIndex
	for range f.indexLevelCount {
		var found bool
		handle, found = f.searchIndexBlock(handle, key)
		if !found {
			return
		}
		_ = f.file.Prefetch(int64(handle.Offset), int64(handle.Length+block.TrailerLen))
	}
}

// PrefetchBlocks calls prefetchBlocks whether or not the table has key.
func (t *Table) PrefetchBlocks(key []byte) {
	file, err := t.getFile()
	if err == nil {
		file.prefetchBlocks(key)
	}
}

// PrefetchRow calls prefetchBlocks if the table may have a result for lookup.
func (t *Table) PrefetchRow(lookup *Lookup) (mayHaveRow bool) {
	file, err := t.selectFile(lookup)
	if err != nil || file == nil {
		return false
	}
	file.prefetchBlocks(lookup.key)
	return true
}

// searchIndexBlock returns the block of the next level that may have key.
func (f *tableFile) searchIndexBlock(handle block.Handle, key []byte) (child block.Handle, found bool) {
	data, err := f.reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.SSTableIndex, func(*block.Metadata, []byte) error { return nil })
	if err != nil {
		return block.Handle{}, false
	}
	var index rowblk.IndexIter
	defer index.Close()
	if index.InitHandle(rowcodec.Comparer, data, block.NoTransforms) != nil || !index.SeekGE(key) {
		return block.Handle{}, false
	}
	entry, err := index.BlockHandleWithProperties()
	return entry.Handle, err == nil
}
