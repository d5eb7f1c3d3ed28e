package tablefs

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// visitDataBlocks reads the whole index of a table. A block's separator is at or above its keys, and below those of the next one.
func visitDataBlocks(reader *sstable.Reader, visit func(separator []byte, handle block.Handle, index, count int)) error {
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	blockIndex := 0
	for _, handle := range layout.Index {
		data, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.SSTableIndex, func(*block.Metadata, []byte) error { return nil })
		if err != nil {
			return err
		}
		var index rowblk.IndexIter
		if err := index.InitHandle(rowcodec.Comparer, data, block.NoTransforms); err != nil {
			return errors.Join(err, index.Close())
		}
		for isValid := index.First(); isValid; isValid = index.Next() {
			visit(index.Separator(), layout.Data[blockIndex].Handle, blockIndex, len(layout.Data))
			blockIndex++
		}
		if err := index.Close(); err != nil {
			return err
		}
	}
	return nil
}

// ListDataBlocks returns the blocks that may have rows within keys, which are stored keys.
func ListDataBlocks(reader *sstable.Reader, keys rowcodec.Bounds) (handles []block.Handle, err error) {
	isPastKeys := false
	err = visitDataBlocks(reader, func(separator []byte, handle block.Handle, _, _ int) {
		if !isPastKeys && rowcodec.CompareKeys(separator, keys.Lower) >= 0 {
			handles, isPastKeys = append(handles, handle), rowcodec.CompareKeys(separator, keys.Upper) >= 0
		}
	})
	return handles, err
}
