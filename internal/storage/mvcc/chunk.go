package mvcc

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// A stream of chunks carries a sequence of items. No item is divided between two chunks:
//
//	header, { section, { row | block } }, { key list }, end
type itemKind uint8

const (
	itemRow itemKind = iota
	itemBlock
	itemSection
	itemKeyList
	itemHeader
	itemEnd
)

// chunkItem has the fields of its kind.
type chunkItem struct {
	kind itemKind
	// key and value are those of a row in Pebble. A block has its stored bytes in value,
	// and the end has in key the prefix below which the stream is complete.
	key, value []byte
	section    *streamSection
	list       *keyList
	header     *streamHeader
}

type streamHeader struct {
	// horizons are the exporter's.
	horizons Horizons
	// listedBelow is a timestamp below which the exporter once had every version.
	listedBelow hlc.Timestamp
	// unlistedSpans may have lost deletions to garbage collection, and get no key lists.
	unlistedSpans []kv.Span
}

// streamSection precedes ascending rows or blocks. A later section overwrites the equal keys of an earlier one.
type streamSection struct {
	// keys excludes the rows of the first and last block that do not belong to the stream.
	keys rowcodec.Bounds
	// hasBlocks is unset for a section of rows.
	hasBlocks bool
	// continuesRun is set if the keys follow those of the previous section, in the same span and sorted run.
	continuesRun bool
}

// keyList is the sorted keys of span that exist at the history horizon. So if an
// unlisted key once had a version below that, the key was deleted.
type keyList struct {
	span kv.Span
	keys [][]byte
	// oldLocks lower streamHeader.listedBelow for their keys.
	oldLocks []lockedKey
}

type lockedKey struct {
	key           []byte
	lockTimestamp hlc.Timestamp
}

// Code implements codec.Value.
func (i *chunkItem) Code(c *codec.Codec) {
	codec.Uint(c, &i.kind)
	switch i.kind {
	case itemRow:
		c.Bytes(&i.key)
		c.Bytes(&i.value)
	case itemBlock:
		c.Bytes(&i.value)
	case itemSection:
		allocateIfNil(&i.section).Code(c)
	case itemKeyList:
		allocateIfNil(&i.list).Code(c)
	case itemHeader:
		allocateIfNil(&i.header).Code(c)
	case itemEnd:
		c.Bytes(&i.key)
	default:
		c.Fail("item_kind=%d is unknown", i.kind)
	}
}

func allocateIfNil[T any](field **T) *T {
	if *field == nil {
		*field = new(T)
	}
	return *field
}

// Code implements codec.Value.
func (h *streamHeader) Code(c *codec.Codec) {
	c.Version("stream of rows", formatVersion)
	codec.Uint(c, &h.listedBelow)
	codec.Slice(c, &h.unlistedSpans, (*kv.Span).Code)
	h.horizons.Code(c)
	if slices.ContainsFunc(h.unlistedSpans, kv.Span.IsEmpty) {
		c.Fail("an unlisted span is empty")
	}
}

// Code implements codec.Value.
func (s *streamSection) Code(c *codec.Codec) {
	s.keys.Code(c)
	c.Bool(&s.hasBlocks)
	c.Bool(&s.continuesRun)
}

// Code implements codec.Value.
func (l *keyList) Code(c *codec.Codec) {
	l.span.Code(c)
	c.BytesSlice(&l.keys)
	codec.Slice(c, &l.oldLocks, func(lock *lockedKey, c *codec.Codec) {
		c.Bytes(&lock.key)
		codec.Fixed(c, &lock.lockTimestamp)
	})
	if c.IsDecoding() && (l.span.IsEmpty() || !slices.IsSortedFunc(l.keys, bytes.Compare)) {
		c.Fail("the key list with start=%.200q and end=%.200q has an empty span or unsorted keys", l.span.Start, l.span.End)
	}
}

// validateRow takes the Pebble key and value of a version, an outcome or a change from
// another node. Its error does not match ErrCorrupt, because the store is intact.
func validateRow(key, value []byte) (rowcodec.RowKey, error) {
	row, err := rowcodec.DecodeRowKey(key)
	switch {
	case err != nil:
	case row.Space == rowcodec.KeyspaceOutcome:
		_, err = rowcodec.DecodeOutcome(value)
	case row.Space == rowcodec.KeyspaceChange:
		_, err = rowcodec.DecodeChange(row, value)
	default:
		_, err = rowcodec.DecodeVersion(row.Timestamp, value)
	}
	if err != nil {
		return row, fmt.Errorf("%w: %s", codec.ErrMalformed, err.Error())
	}
	return row, nil
}

// visitItems passes items that alias chunk, until visit returns an error. That of a malformed item matches codec.ErrMalformed.
func visitItems(chunk []byte, visit func(*chunkItem) error) error {
	decoder := codec.NewDecoder(chunk)
	var item chunkItem
	for len(decoder.Buffer()) > 0 {
		item = chunkItem{}
		item.Code(decoder)
		if err := decoder.Err(); err != nil {
			return err
		}
		if err := visit(&item); err != nil {
			return err
		}
	}
	return nil
}

// EditChunkForTesting returns chunk as a defective exporter might send it. edit replaces each sequence of rows.
func EditChunkForTesting(chunk []byte, edit func([]StoredRow) []StoredRow) ([]byte, error) {
	var writer chunkWriter
	var rows []StoredRow
	appendRows := func() {
		if len(rows) > 0 {
			rows = edit(rows)
		}
		for _, row := range rows {
			writer.appendItem(chunkItem{key: row.Key, value: row.Value})
		}
		rows = nil
	}
	err := visitItems(chunk, func(item *chunkItem) error {
		if item.kind == itemRow {
			rows = append(rows, StoredRow{Key: item.key, Value: item.value})
		} else {
			appendRows()
			writer.appendItem(*item)
		}
		return nil
	})
	appendRows()
	return writer.encoder.Buffer(), err
}

const (
	// maxSkipsPerChunk bounds the time of a ReadChunk that finds few rows.
	maxSkipsPerChunk = 16 << 10
	// An omitted key takes about as long as bytesPerSkip of a chunk.
	bytesPerSkip = 16
	// bytesPerYield of a chunk take about 0.1 ms.
	bytesPerYield = 16 << 10
)

// processorYielder lets an event loop run that waits for one of Go's processors. The
// scheduler would preempt a copy only after 10 ms.
type processorYielder struct{ byteCount int }

func (y *processorYielder) yieldIfDue(addedBytes int) {
	if y.byteCount += addedBytes; y.byteCount >= bytesPerYield {
		y.byteCount = 0
		runtime.Gosched()
	}
}

// chunkWriter builds one chunk.
type chunkWriter struct {
	encoder     codec.Codec
	targetBytes int
	// skipCount is the omitted keys and the exhausted bounds.
	skipCount int
	yielder   processorYielder
}

func (w *chunkWriter) countBytes() int { return len(w.encoder.Buffer()) }

func (w *chunkWriter) isFull() bool {
	return w.countBytes() >= max(w.targetBytes, 1) || w.skipCount >= maxSkipsPerChunk
}

func (w *chunkWriter) appendItem(item chunkItem) {
	w.yielder.yieldIfDue(len(item.key) + len(item.value))
	item.Code(&w.encoder)
}
