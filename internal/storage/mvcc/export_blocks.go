package mvcc

import (
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// exportBlocks consumes the first step, which has a table, until the chunk is full. It decodes no block.
func (e *Exporter) exportBlocks(writer *chunkWriter) (err error) {
	step, fs := e.steps[0], e.store.pebbleOptions.FS
	if !e.isSectionStarted {
		err = tablefs.UseTableReader(fs, step.path, func(reader *sstable.Reader, _ int64) (err error) {
			e.blocks, err = tablefs.ListDataBlocks(reader, step.keys)
			return err
		})
		e.startSection(writer)
	}
	if err == nil && len(e.blocks) > 0 {
		err = tablefs.ReadTable(fs, step.path, func(table vfs.File, _ int64) error { return e.readBlocks(table, writer) })
	}
	if len(e.blocks) == 0 {
		e.finishStep()
	}
	return e.store.latch.RecordError(err)
}

// readBlocks reads adjacent blocks together. The table checks each against its checksum list.
func (e *Exporter) readBlocks(table vfs.File, writer *chunkWriter) error {
	getEnd := func(handle block.Handle) uint64 { return handle.Offset + handle.Length + block.TrailerLen }
	var buffer []byte
	defer func() { tablefs.BufferPool.Free(buffer) }()
	for isFirst := true; len(e.blocks) > 0 && (isFirst || !writer.isFull()); isFirst = false {
		start, count := e.blocks[0].Offset, 1
		maxEnd := start + uint64(min(max(writer.targetBytes-writer.countBytes(), 0), tablefs.PieceBytes))
		for count < len(e.blocks) && e.blocks[count].Offset < maxEnd {
			count++
		}
		byteCount := int(getEnd(e.blocks[count-1]) - start)
		buffer = tablefs.BufferPool.Grow(buffer[:0], byteCount)[:byteCount]
		if err := tablefs.ReadFullAt(table, buffer, int64(start)); err != nil {
			return err
		}
		for _, handle := range e.blocks[:count] {
			writer.appendItem(chunkItem{kind: itemBlock, value: buffer[handle.Offset-start : getEnd(handle)-start]})
		}
		e.blocks = e.blocks[count:]
	}
	return nil
}
