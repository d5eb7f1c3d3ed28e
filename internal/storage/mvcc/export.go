package mvcc

import (
	"bytes"
	"maps"
	"slices"
	"sort"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

const (
	// maxSkipsPerChunk bounds the time of a ReadChunk that finds few rows.
	maxSkipsPerChunk = 16 << 10
	// A chunk of up to maxPreallocatedChunkBytes, and its last row, need one allocation.
	maxPreallocatedChunkBytes = 8 << 20
)

// ExportSource is the replica whose rows an Exporter reads.
type ExportSource struct {
	// Spans are sorted and disjoint.
	Spans []kv.Span
	// The replica has had every version below Threshold, except those of a locked
	// key at or above the lowest lock timestamp of its locks, which LockTimestamps holds.
	Threshold      hlc.Timestamp
	LockTimestamps map[string]hlc.Timestamp
	// IncompleteSpans are exempt from that, and none of their deletions was collected.
	IncompleteSpans kv.SpanSet
}

// Exporter reads versions, outcomes and changes as of its creation.
type Exporter struct {
	view   *storeView
	spans  []kv.Span
	since  hlc.Timestamp
	header chunkHeader
	// remaining is the keys not yet exported, and unlisted those that the key lists
	// have yet to cover.
	remaining []rowcodec.Bounds
	unlisted  []kv.Span
	oldLocks  []lockedKey
	isStarted bool
}

// NewExporter returns an exporter of the committed rows of source. It omits versions
// whose timestamp, and outcomes whose transaction deadline, is below since. If a deletion
// at or above since may have been collected, key lists follow the rows. It must be closed
// before the store.
func (s *Store) NewExporter(source ExportSource, since hlc.Timestamp) *Exporter {
	e := &Exporter{view: s.openView(), spans: source.Spans, since: since}
	// The horizons are read after the view, so they cover all that it lacks.
	e.header.horizons = s.GetHorizons()
	outcomes := rowcodec.Bounds{Lower: rowcodec.AppendOutcomePrefix(nil, s.getOutcomePeriod(max(since, e.header.horizons.Outcome)), nil), Upper: rowcodec.AllOutcomes.Upper}
	e.remaining = append([]rowcodec.Bounds{outcomes}, rowcodec.MakeVersionBounds(source.Spans)...)
	e.remaining = append(e.remaining, rowcodec.MakeChangeBounds(max(since, e.header.horizons.Change), hlc.MaxTimestamp))
	if deletion := e.header.horizons.Deletion; deletion != 0 && deletion >= since {
		spans := kv.MakeSpanSet(source.Spans).RemoveSpans(source.IncompleteSpans)
		e.unlisted, e.header.listedBelow = slices.Clone(spans.ListSpans()), min(deletion, source.Threshold)
		for _, key := range slices.Sorted(maps.Keys(source.LockTimestamps)) {
			if lockTimestamp := source.LockTimestamps[key]; lockTimestamp < e.header.listedBelow && spans.Contains([]byte(key)) {
				e.oldLocks = append(e.oldLocks, lockedKey{key: []byte(key), lockTimestamp: lockTimestamp})
			}
		}
	}
	return e
}

// ReadChunk returns the next rows, for Store.NewImport. The chunk ends with the
// row that reaches targetBytes, or earlier after many omitted keys. Only the
// last one has no rows without being empty.
func (e *Exporter) ReadChunk(targetBytes int) (chunk []byte, done bool, err error) {
	if !e.isStarted {
		// A slow receiver must not keep whole buffers in memory.
		e.view.copyBuffers(e.remaining)
		e.isStarted = true
	}
	writer := chunkWriter{header: e.header, targetBytes: targetBytes}
	for err == nil && len(e.remaining)+len(e.unlisted) > 0 && !writer.isFull() {
		if len(e.remaining) > 0 {
			e.view.minTimestamp = e.since
			err = e.view.iterateBounds(e.remaining[0], func(iterator *mergedIterator) error { return e.exportRows(iterator, &writer) })
		} else {
			e.view.minTimestamp = 0
			err = e.view.iterateBounds(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, e.unlisted[0]), func(iterator *mergedIterator) error { return e.listKeys(iterator, &writer) })
		}
	}
	if done = len(e.remaining)+len(e.unlisted) == 0; done {
		writer.writeHeader()
	}
	return writer.encoder.Buffer(), done && err == nil, err
}

// exportRows consumes the first remaining bounds until the chunk is full.
func (e *Exporter) exportRows(iterator *mergedIterator, writer *chunkWriter) error {
	for valid := iterator.First(); valid; {
		if writer.isFull() {
			e.remaining[0].Lower = copyBytes(iterator.Key())
			return nil
		}
		row, err := rowcodec.DecodeRowKey(iterator.Key())
		if err != nil {
			return err
		}
		if next := findNextOwnRow(e.spans, row); next != nil {
			writer.skipCount++
			valid = iterator.SeekGE(next)
			continue
		}
		if row.Timestamp < e.since {
			// The other rows of this prefix are older still.
			writer.skipCount++
			valid = iterator.NextPrefix()
			continue
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		writer.appendItem(chunkItem{key: iterator.Key(), value: value})
		valid = iterator.Next()
	}
	e.remaining = e.remaining[1:]
	writer.skipCount++
	return nil
}

// findNextOwnRow returns where to continue after an outcome or a change outside spans,
// and nil for any other row.
func findNextOwnRow(spans []kv.Span, row rowcodec.RowKey) []byte {
	if row.Space == rowcodec.KeyspaceVersion {
		return nil
	}
	index := sort.Search(len(spans), func(index int) bool { return bytes.Compare(spans[index].Start, row.Key) > 0 })
	switch {
	case index > 0 && spans[index-1].Contains(row.Key):
		return nil
	case index < len(spans):
		return rowcodec.AppendPeriodPrefix(nil, row.Space, row.Period, spans[index].Start)
	default:
		return rowcodec.AppendPeriodPrefix(nil, row.Space, row.Period+1, nil)
	}
}

// listKeys consumes the first unlisted span until the chunk is full.
func (e *Exporter) listKeys(iterator *mergedIterator, writer *chunkWriter) error {
	list, listBytes := &keyList{span: e.unlisted[0]}, 0
	defer func() {
		for ; len(e.oldLocks) > 0 && list.span.Contains(e.oldLocks[0].key); e.oldLocks = e.oldLocks[1:] {
			list.oldLocks = append(list.oldLocks, e.oldLocks[0])
		}
		writer.appendItem(chunkItem{list: list})
	}()
	for valid := iterator.First(); valid; {
		row, err := rowcodec.DecodeRowKey(iterator.Key())
		if err != nil {
			return err
		}
		key := copyBytes(row.Key)
		if row.Timestamp > e.header.horizons.History {
			valid = iterator.SeekGE(rowcodec.AppendVersionKey(nil, key, e.header.horizons.History))
			if writer.skipCount++; valid && bytes.Equal(rowcodec.TrimPrefix(rowcodec.GetPrefix(iterator.Key())), key) {
				continue
			}
		} else {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			// An imported list may have put the deletion below since, where exportRows omits it.
			if len(value) > 0 {
				list.keys, listBytes = append(list.keys, key), listBytes+len(key)+1
			} else {
				writer.skipCount++
			}
			valid = iterator.NextPrefix()
		}
		if valid && (listBytes >= writer.targetBytes || writer.isFull()) {
			list.span, e.unlisted[0] = e.unlisted[0].SplitAfter(key, false)
			return nil
		}
	}
	e.unlisted = e.unlisted[1:]
	return nil
}

// Close releases the snapshot.
func (e *Exporter) Close() { e.view.closeView() }

// chunkWriter builds one chunk.
type chunkWriter struct {
	encoder     codec.Codec
	header      chunkHeader
	targetBytes int
	// skipCount is the omitted keys and the exhausted bounds.
	skipCount int
}

func (w *chunkWriter) isFull() bool {
	return len(w.encoder.Buffer()) >= max(w.targetBytes, 1) || w.skipCount >= maxSkipsPerChunk
}

func (w *chunkWriter) writeHeader() {
	if len(w.encoder.Buffer()) == 0 {
		w.encoder.Reset(make([]byte, 0, min(max(w.targetBytes, 0), maxPreallocatedChunkBytes)*9/8))
		w.header.Code(&w.encoder)
	}
}

func (w *chunkWriter) appendItem(item chunkItem) {
	w.writeHeader()
	item.Code(&w.encoder)
}
