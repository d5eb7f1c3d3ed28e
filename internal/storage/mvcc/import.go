package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/sstwriter"
)

// maxStreamSpaceFactor times ExportRequest.MaxBytes exceeds the tables of a stream.
const maxStreamSpaceFactor = 2 * maxBlockSpanFactor

// minImportSlotCount lets one Import decode while another syncs a table.
const minImportSlotCount = 2

// ErrKeyListsRequired reports that the store has a version whose deletion the exporter
// may have collected. The Import has added nothing, and a stream with key lists must replace it.
var ErrKeyListsRequired = errors.New("the import requires key lists")

// ErrNoSpaceForTables reports that the tables of an Import would take the space of the flushes.
var ErrNoSpaceForTables = errors.New("the disk has no space for imported tables")

// ImportTarget is the replica that an Import fills.
type ImportTarget struct {
	// The store has every version below Complete, so it drops the stream's. They would reappear if their deletion was collected here.
	Complete hlc.Timestamp
	// IncompleteSpans are exempt from that.
	IncompleteSpans kv.SpanSet
	// KeepsUnlistedKey, if set, exempts a version from the key lists, because their source may have lost it.
	// The store may then keep a deleted row. Run calls it.
	KeepsUnlistedKey func(key []byte, version kv.Version) bool
}

// Import adds the stream of an Exporter to a store. Blocks and large sections of rows become tables, which
// are installed at its end. The other rows go to the write buffer. It only adds facts, so it may stop anywhere.
//
// It is used by one goroutine at a time, and ends with Discard.
type Import struct {
	request ExportRequest
	target  ImportTarget
	writer  backgroundWriter
	tables  *Ingestion
	// chunk is what Run has yet to decode.
	chunk []byte
	// header and section are the latest of their kinds, and end is the key of the last item.
	header  *streamHeader
	section *streamSection
	end     []byte
	// previousKey is that of the section's latest row.
	previousKey []byte
	// usesTables is unset on a nearly full disk. The node's own checks count the write buffer, and so let it use the last permitted byte.
	usesTables bool
	// sectionRows are kept until their size shows whether they fill a table, which sets isSectionInTable.
	sectionRows      []byte
	isSectionInTable bool
	// uncommittedRows and lists wait for commitChunk.
	uncommittedRows                 []byte
	lists                           []*keyList
	block                           sstwriter.StoredBlock
	reusedBlockCount, bufferedBytes int
}

// NewImport does not block. request is that of the Exporter.
func (s *Store) NewImport(request ExportRequest, target ImportTarget) *Import {
	return &Import{request: request, target: target, writer: s.newBackgroundWriter(), tables: s.NewIngestion()}
}

// PrepareChunk precedes each Run, and does not block. A later ClearSpans or InterruptCollection makes that
// Run return ErrSpansCleared. It may then be repeated, with an empty chunk. The caller may reuse chunk after any other result.
func (i *Import) PrepareChunk(chunk []byte) {
	i.chunk, i.writer = chunk, i.writer.store.newBackgroundWriter()
}

// Run adds the chunk, and blocks while flushes are behind. After the last one it returns the
// prefix below which the request is complete. The error of a malformed stream matches codec.ErrMalformed.
func (i *Import) Run() (end []byte, err error) {
	s, chunk := i.writer.store, i.chunk
	i.chunk = nil
	if (i.tables.table != nil || len(i.tables.tables) > 0) && s.lacksSpaceForImport(len(chunk)) {
		return nil, ErrNoSpaceForTables
	}
	err = i.addItems(chunk)
	if errors.Is(err, sstwriter.ErrKeyOrder) || errors.Is(err, sstwriter.ErrMalformedBlock) {
		err = fmt.Errorf("%w: %w", codec.ErrMalformed, err)
	}
	if err == nil {
		err = i.commitChunk()
	}
	if err != nil {
		return nil, fmt.Errorf("import chunk with chunk_bytes=%d: %w", len(chunk), err)
	}
	return i.end, nil
}

// CountReusedBlocks returns how many blocks were written as the exporter had stored them.
func (i *Import) CountReusedBlocks() int { return i.reusedBlockCount }

// TakeBufferedBytes returns the size of the rows that went to the write buffer since its last call.
func (i *Import) TakeBufferedBytes() (byteCount int) {
	byteCount, i.bufferedBytes = i.bufferedBytes, 0
	return byteCount
}

// Discard removes the tables of an incomplete stream. It may block.
func (i *Import) Discard() { i.tables.Discard() }

// addItems leaves half of the processors to the event loops and the store's other tasks.
func (i *Import) addItems(chunk []byte) error {
	slots := i.writer.store.importSlots
	slots <- struct{}{}
	defer func() { <-slots }()
	var yielder processorYielder
	return visitItems(chunk, func(item *chunkItem) error {
		yielder.yieldIfDue(len(item.key) + len(item.value))
		return i.addItem(item)
	})
}

func (i *Import) addItem(item *chunkItem) error {
	isContent := item.kind == itemRow || item.kind == itemBlock
	if (item.kind == itemHeader) != (i.header == nil) || i.end != nil || isContent && (i.section == nil || i.section.hasBlocks != (item.kind == itemBlock)) {
		return fmt.Errorf("%w: item_kind=%d is out of order", codec.ErrMalformed, item.kind)
	}
	switch item.kind {
	case itemHeader:
		i.header, i.usesTables = item.header, !i.writer.store.lacksSpaceForImport(maxStreamSpaceFactor*i.request.MaxBytes)
		return i.checkUnlistedSpans()
	case itemRow:
		return i.addNextRow(item.key, item.value)
	case itemBlock:
		return i.addBlock(item.value)
	case itemSection:
		keys := item.section.keys.Intersect(i.request.Keys)
		item.section.keys = rowcodec.Bounds{Lower: copyBytes(keys.Lower), Upper: copyBytes(keys.Upper)}
		return i.replaceSection(item.section)
	case itemKeyList:
		return i.addKeyList(item.list)
	default:
		if !(rowcodec.Bounds{Lower: i.request.Keys.Lower, Upper: item.key}).IsRowInterval() || rowcodec.CompareKeys(item.key, i.request.Keys.Upper) > 0 {
			return fmt.Errorf("%w: end=%x is no prefix within lower=%x and upper=%x", codec.ErrMalformed, item.key, i.request.Keys.Lower, i.request.Keys.Upper)
		}
		i.end = copyBytes(item.key)
		return i.replaceSection(nil)
	}
}

func (i *Import) replaceSection(next *streamSection) error {
	i.uncommittedRows = append(i.uncommittedRows, i.sectionRows...)
	i.section, i.sectionRows, i.isSectionInTable = next, i.sectionRows[:0], next != nil && next.hasBlocks
	i.previousKey = i.previousKey[:0]
	if next != nil && next.continuesRun {
		return nil
	}
	return i.tables.EndTable()
}

// acceptRow reports whether the store keeps a row of the present section.
func (i *Import) acceptRow(key, value []byte) (isAccepted bool, err error) {
	row, err := validateRow(key, value)
	isOld := row.Space == rowcodec.KeyspaceVersion && row.Timestamp < i.target.Complete && !i.target.IncompleteSpans.Contains(row.Key)
	return err == nil && !isOld, err
}

func (i *Import) addKeyList(list *keyList) error {
	keys := rowcodec.MakeBounds(rowcodec.KeyspaceVersion, list.span)
	if !i.request.Keys.Contains(keys.Lower) || rowcodec.CompareKeys(keys.Upper, i.request.Keys.Upper) > 0 {
		return fmt.Errorf("%w: the key list with start=%.200q and end=%.200q is outside the requested keys", codec.ErrMalformed, list.span.Start, list.span.End)
	}
	i.lists = append(i.lists, list)
	return nil
}

// addNextRow refuses a row that is out of order or outside its section. Its exporter may have omitted others.
func (i *Import) addNextRow(key, value []byte) error {
	if _, err := validateRow(key, value); err != nil {
		return err
	}
	if !i.section.keys.Contains(key) || len(i.previousKey) > 0 && rowcodec.CompareKeys(key, i.previousKey) <= 0 {
		return fmt.Errorf("%w: row_key=%.200x is not above previous_key=%.200x, or not within lower=%.200x and upper=%.200x",
			codec.ErrMalformed, key, i.previousKey, i.section.keys.Lower, i.section.keys.Upper)
	}
	i.previousKey = append(i.previousKey[:0], key...)
	return i.addRow(key, value)
}

func (i *Import) addRow(key, value []byte) error {
	if isAccepted, err := i.acceptRow(key, value); !isAccepted {
		return err
	}
	if !i.usesTables {
		i.uncommittedRows = rowcodec.AppendRow(i.uncommittedRows, key, value)
		return nil
	}
	if i.isSectionInTable {
		return i.tables.PutRow(key, value)
	}
	i.sectionRows = rowcodec.AppendRow(i.sectionRows, key, value)
	if len(i.sectionRows) < i.request.MinTableBytes {
		return nil
	}
	rows := i.sectionRows
	i.sectionRows, i.isSectionInTable = rows[:0], true
	return visitEncodedRows(rows, i.tables.PutRow)
}

func visitEncodedRows(rows []byte, visit func(key, value []byte) error) error {
	for len(rows) > 0 {
		row := rowcodec.Row(rows).TrimRow()
		if err := visit(row.GetKey(), row.GetValue()); err != nil {
			return err
		}
		rows = rows[len(row):]
	}
	return nil
}

// addBlock keeps the stored bytes, unless the block has a row that the store must not get.
func (i *Import) addBlock(stored []byte) error {
	if err := i.block.DecodeBlock(stored); err != nil {
		return err
	}
	rows, keys := i.block.Rows, i.section.keys.Intersect(rowcodec.AllVersions)
	isWhole := i.usesTables && keys.Contains(rows[0].Key) && keys.Contains(rows[len(rows)-1].Key)
	for index := 0; index < len(rows) && isWhole; index++ {
		isWhole, _ = i.acceptRow(rows[index].Key, rows[index].Value) // addRow repeats any error.
	}
	if isWhole {
		i.reusedBlockCount++
		return i.tables.putBlock(&i.block)
	}
	for _, row := range rows {
		if !keys.Contains(row.Key) {
			continue
		}
		if err := i.addRow(row.Key, row.Value); err != nil {
			return err
		}
	}
	return nil
}

// commitChunk changes the store. Each of its steps may be repeated.
func (i *Import) commitChunk() error {
	if i.header == nil {
		return nil
	}
	s := i.writer.store
	s.waitForRevokedMerge()
	err := s.commitHorizons(i.header.horizons)
	if err == nil {
		err = visitEncodedRows(i.uncommittedRows, func(key, value []byte) error {
			i.writer.PutRow(key, value)
			return i.writer.commitIfFull()
		})
	}
	for index := 0; index < len(i.lists) && err == nil; index++ {
		err = i.deleteUnlistedKeys(i.lists[index], i.header.listedBelow)
	}
	if err == nil {
		err = i.writer.commitOperations()
	}
	if err != nil {
		return err
	}
	i.bufferedBytes += len(i.uncommittedRows)
	i.uncommittedRows, i.lists = i.uncommittedRows[:0], nil
	if i.end == nil {
		return nil
	}
	return i.tables.installIf(i.writer.checkPrecondition)
}

// checkUnlistedSpans finds nothing in a new replica, which therefore needs no key lists.
func (i *Import) checkUnlistedSpans() error {
	hasOldVersion := false
	for _, span := range i.header.unlistedSpans {
		err := i.scanOldVersions(span, i.header.listedBelow, func([]byte, kv.Version) bool {
			hasOldVersion = true
			return false
		})
		if err != nil || hasOldVersion {
			return cmp.Or(err, ErrKeyListsRequired)
		}
	}
	return nil
}

// scanOldVersions visits the keys that exist just below listedBelow.
func (i *Import) scanOldVersions(span kv.Span, listedBelow hlc.Timestamp, visit func([]byte, kv.Version) bool) error {
	view := i.writer.store.openView()
	defer view.closeView()
	return view.iterateBounds(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, span), func(iterator *mergedIterator) error {
		return scanVersions(iterator, MakeUnlimitedPiece(), max(listedBelow, 1)-1, false, visit)
	})
}

// deleteUnlistedKeys replaces the deletions that the exporter has collected. Their
// timestamps are unknown but below the history horizon, so any that follows the
// deleted version gives the same reads.
func (i *Import) deleteUnlistedKeys(list *keyList, listedBelow hlc.Timestamp) error {
	lockTimestamps := map[string]hlc.Timestamp{}
	for _, lock := range list.oldLocks {
		lockTimestamps[string(lock.key)] = lock.lockTimestamp
	}
	var commitErr error
	err := i.scanOldVersions(list.span, listedBelow, func(key []byte, version kv.Version) bool {
		// A version at or above a lock's stamp is one that the exporter has yet to resolve.
		lockTimestamp, isLocked := lockTimestamps[string(key)]
		_, isListed := slices.BinarySearchFunc(list.keys, key, bytes.Compare)
		isMissing := !isListed && (!isLocked || version.Timestamp < lockTimestamp)
		if isMissing && (i.target.KeepsUnlistedKey == nil || !i.target.KeepsUnlistedKey(key, version)) {
			i.writer.PutRow(rowcodec.AppendVersionKey(nil, key, version.Timestamp+1), nil)
			commitErr = i.writer.commitIfFull()
		}
		return commitErr == nil
	})
	return cmp.Or(err, commitErr)
}
