package mvcc

import (
	"bytes"
	"maps"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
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

// ExportRequest selects the rows of one stream.
type ExportRequest struct {
	// The stream has the start of Keys, for which rowcodec.Bounds.IsRowInterval holds. It ends after about MaxBytes, and at least one prefix.
	Keys     rowcodec.Bounds
	MaxBytes int
	// It omits versions whose timestamp, and outcomes whose transaction deadline, is below Since.
	Since hlc.Timestamp
	// AppliedBounds ascend. Outside blocks, it omits the rows that the receiver writes from its log: those
	// above a bound with an even index, up to and including the next bound, if there is one.
	AppliedBounds []hlc.Timestamp
	// MinTableBytes is the size from which a sorted run of one span is worth a table.
	MinTableBytes int
	// ListsKeys adds key lists if a deletion at or above Since may have been collected.
	ListsKeys bool
}

// Exporter reads versions, outcomes and changes as of its creation. It sends the lower tier of large spans
// as blocks (export_blocks.go), and all else as merged rows.
type Exporter struct {
	store   *Store
	view    *storeView
	source  ExportSource
	request ExportRequest
	header  streamHeader
	// end is nil until the steps are planned. The stream is complete below it.
	end []byte
	// steps are the sections that are not yet exported. The first has blocks left, if it is started and has a table.
	steps            []exportStep
	isSectionStarted bool
	blocks           []block.Handle
	// exportedBytes is the size of the earlier chunks, and bytesPerSkip for each key that they omit.
	exportedBytes int
	// unlisted is the spans that the key lists have yet to cover.
	unlisted []kv.Span
	oldLocks []lockedKey
}

// NewExporter returns an exporter of the committed rows of source. It does not block, and must be closed before the store.
func (s *Store) NewExporter(source ExportSource, request ExportRequest) *Exporter {
	e := &Exporter{store: s, view: s.openView(), source: source, request: request}
	// The horizons are read after the view, so they cover all that it lacks.
	e.header.horizons = s.GetHorizons()
	return e
}

// ReadChunk returns the next items, for an Import. It overwrites buffer, which may be nil. The chunk ends with
// the row or block that reaches targetBytes, or earlier after many omitted keys, so it can be empty.
func (e *Exporter) ReadChunk(buffer []byte, targetBytes int) (chunk []byte, done bool, err error) {
	writer := &chunkWriter{targetBytes: targetBytes}
	writer.encoder.Reset(buffer[:0])
	if e.end == nil {
		err = e.startStream(writer)
	}
	for err == nil && len(e.steps)+len(e.unlisted) > 0 && !writer.isFull() {
		switch {
		case len(e.steps) == 0:
			e.view.minTimestamp, e.view.omitsLowerTier = 0, false
			err = e.view.iterateBounds(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, e.unlisted[0]), func(iterator *mergedIterator) error { return e.listKeys(iterator, writer) })
		case e.steps[0].hasBlocks:
			err = e.exportBlocks(writer)
		default:
			e.view.minTimestamp, e.view.omitsLowerTier = e.request.Since, e.steps[0].followsBlocks
			err = e.view.iterateBounds(e.steps[0].keys, func(iterator *mergedIterator) error { return e.exportRows(iterator, writer) })
		}
	}
	if done = err == nil && len(e.steps)+len(e.unlisted) == 0; done {
		writer.appendItem(chunkItem{kind: itemEnd, key: e.end})
	}
	e.exportedBytes += writer.countBytes() + bytesPerSkip*writer.skipCount
	return writer.encoder.Buffer(), done, err
}

func (e *Exporter) startStream(writer *chunkWriter) error {
	if err := e.planSteps(); err != nil {
		return e.store.latch.RecordError(err)
	}
	var keys []rowcodec.Bounds
	for _, step := range e.steps {
		if !step.hasBlocks {
			keys = append(keys, step.keys)
		}
	}
	// A slow receiver must not keep whole buffers in memory.
	e.view.copyBuffers(keys)
	e.planKeyLists()
	writer.appendItem(chunkItem{kind: itemHeader, header: &e.header})
	return nil
}

func (e *Exporter) mayLackDeletions() bool {
	return e.header.horizons.Deletion >= max(e.request.Since, 1)
}

func (e *Exporter) planKeyLists() {
	if !e.mayLackDeletions() {
		return
	}
	e.header.listedBelow = min(e.header.horizons.Deletion, e.source.Threshold)
	spans := kv.MakeSpanSet(e.selectExportedParts(e.source.Spans)).RemoveSpans(e.source.IncompleteSpans)
	if !e.request.ListsKeys {
		e.header.unlistedSpans = spans.ListSpans()
		return
	}
	e.unlisted = slices.Clone(spans.ListSpans())
	for _, key := range slices.Sorted(maps.Keys(e.source.LockTimestamps)) {
		if lockTimestamp := e.source.LockTimestamps[key]; lockTimestamp < e.header.listedBelow && spans.Contains([]byte(key)) {
			e.oldLocks = append(e.oldLocks, lockedKey{key: []byte(key), lockTimestamp: lockTimestamp})
		}
	}
}

// selectExportedParts returns the parts of spans whose versions are within the stream.
func (e *Exporter) selectExportedParts(spans []kv.Span) (parts []kv.Span) {
	for _, keys := range rowcodec.MakeVersionBounds(spans) {
		if keys = keys.Intersect(rowcodec.Bounds{Lower: e.request.Keys.Lower, Upper: e.end}); !keys.IsEmpty() {
			parts = append(parts, keys.GetVersionSpan())
		}
	}
	return parts
}

// startSection precedes each row or block of the first step.
func (e *Exporter) startSection(writer *chunkWriter) {
	if !e.isSectionStarted {
		e.isSectionStarted = true
		writer.appendItem(chunkItem{kind: itemSection, section: &e.steps[0].streamSection})
	}
}

func (e *Exporter) finishStep() { e.steps, e.isSectionStarted = e.steps[1:], false }

// exportRows consumes the first step until the chunk is full. It ends the stream early if that has more bytes than its plan expected.
func (e *Exporter) exportRows(iterator *mergedIterator, writer *chunkWriter) error {
	step := &e.steps[0]
	for valid := iterator.First(); valid; {
		if writer.isFull() {
			step.keys.Lower = copyBytes(iterator.Key())
			return nil
		}
		row, err := rowcodec.DecodeRowKey(iterator.Key())
		if err != nil {
			return err
		}
		if next := findNextOwnRow(e.source.Spans, row); next != nil {
			writer.skipCount++
			valid = iterator.SeekGE(next)
			continue
		}
		if row.Timestamp < e.request.Since {
			// The other rows of this prefix are older still.
			writer.skipCount++
			valid = iterator.NextPrefix()
			continue
		}
		isApplied, err := e.isAppliedByReceiver(iterator, row)
		if err != nil {
			return err
		}
		if isApplied {
			writer.skipCount++
			valid = iterator.Next() && rowcodec.CompareKeys(iterator.Key(), e.end) < 0
			continue
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		e.startSection(writer)
		writer.appendItem(chunkItem{key: iterator.Key(), value: value})
		if !step.followsBlocks && e.exportedBytes+writer.countBytes() >= e.request.MaxBytes {
			e.endAfterPrefix(rowcodec.GetPrefix(iterator.Key()))
		}
		valid = iterator.Next() && rowcodec.CompareKeys(iterator.Key(), e.end) < 0
	}
	e.finishStep()
	writer.skipCount++
	return nil
}

// isAppliedByReceiver takes the row at iterator. One interval must have both the commit and the deadline of an outcome.
func (e *Exporter) isAppliedByReceiver(iterator *mergedIterator, row rowcodec.RowKey) (bool, error) {
	bounds, commitTimestamp := e.request.AppliedBounds, row.Timestamp
	if row.Space == rowcodec.KeyspaceOutcome {
		value, err := iterator.ValueAndErr()
		if err == nil {
			commitTimestamp, err = rowcodec.DecodeOutcome(value)
		}
		if err != nil {
			return false, err
		}
	}
	lowerBoundCount, _ := slices.BinarySearch(bounds, commitTimestamp)
	return lowerBoundCount%2 == 1 && (lowerBoundCount == len(bounds) || row.Timestamp <= bounds[lowerBoundCount]), nil
}

// endAfterPrefix takes a prefix of the first step.
func (e *Exporter) endAfterPrefix(prefix []byte) {
	if end := rowcodec.MakePrefixSuccessor(prefix); rowcodec.CompareKeys(end, e.end) < 0 {
		e.end, e.steps = end, e.steps[:1]
		e.steps[0].keys.Upper = end
		e.unlisted = e.selectExportedParts(e.unlisted)
	}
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
		writer.appendItem(chunkItem{kind: itemKeyList, list: list})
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
