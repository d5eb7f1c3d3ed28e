package mvcc

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// A preload records the first maxRecordedScanBytes of the rows that its scans take from the tables.
// Each move counts as recordedMoveBytes more.
const (
	maxRecordedScanBytes = 128 << 10
	recordedMoveBytes    = 64
)

// cursorMove is a method of writebuffer.Cursor that changes its position.
type cursorMove byte

const (
	moveSeekGE cursorMove = iota
	moveSeekLT
	moveNext
	moveNextPrefix
	movePrev
)

// applyMove ignores seekKey unless move is a seek.
func applyMove(cursor writebuffer.Cursor, move cursorMove, seekKey []byte) bool {
	switch move {
	case moveSeekGE:
		return cursor.SeekGE(seekKey)
	case moveSeekLT:
		return cursor.SeekLT(seekKey)
	case moveNext:
		return cursor.Next()
	case moveNextPrefix:
		return cursor.NextPrefix()
	default:
		return cursor.Prev()
	}
}

// recordedMove has a nil row if the move found none.
type recordedMove struct {
	move    cursorMove
	seekKey []byte
	row     rowcodec.Row
}

// recordedScan is the first moves of a cursor over all tiers. The event loop repeats the scan from it, and so reads no
// block. The block cache could not ensure that, because it may evict a block that was used once before the second use.
type recordedScan struct {
	// tables is not pinned. The moves are valid for no other set: a reverse scan could take an old version
	// from them, and then miss the deletion above it, which a merge has dropped meanwhile.
	tables *tableSet
	keys   rowcodec.Bounds
	moves  []recordedMove
}

// moveDispatcher implements the moves of a writebuffer.Cursor by one function.
type moveDispatcher func(move cursorMove, seekKey []byte) bool

func (d moveDispatcher) SeekGE(key []byte) bool { return d(moveSeekGE, key) }

func (d moveDispatcher) SeekLT(key []byte) bool { return d(moveSeekLT, key) }

func (d moveDispatcher) Next() bool { return d(moveNext, nil) }

func (d moveDispatcher) NextPrefix() bool { return d(moveNextPrefix, nil) }

func (d moveDispatcher) Prev() bool { return d(movePrev, nil) }

// scanCursor reads the tables of a view. It takes its rows from a recordedScan for as long as its moves are the
// same, and from then on from the tables. If it has a recorder, it instead adds its moves to that.
type scanCursor struct {
	moveDispatcher
	view *storeView
	keys rowcodec.Bounds

	// remainingMoves follow replayedRow, which is the position until tables is opened.
	remainingMoves []recordedMove
	replayedRow    rowcodec.Row
	tables         *mergedIterator
	err            error

	// recorder is nil, or the preload whose last scan this is.
	recorder *Preload
}

// newScanCursor returns nil if the session neither records this scan nor has a record of it.
func (s *Session) newScanCursor(view *storeView, keys rowcodec.Bounds) (cursor *scanCursor) {
	if recorder := s.scanRecorder; recorder != nil && recorder.scanBytes < maxRecordedScanBytes {
		recorder.scans = append(recorder.scans, recordedScan{tables: view.tables, keys: keys})
		cursor = &scanCursor{recorder: recorder}
	} else if s.preload != nil {
		index := slices.IndexFunc(s.preload.scans, func(scan recordedScan) bool {
			return scan.tables == view.tables && bytes.Equal(scan.keys.Lower, keys.Lower) && bytes.Equal(scan.keys.Upper, keys.Upper)
		})
		if index >= 0 {
			cursor = &scanCursor{remainingMoves: s.preload.scans[index].moves}
		}
	}
	if cursor != nil {
		cursor.moveDispatcher, cursor.view, cursor.keys = cursor.moveCursor, view, keys
	}
	return cursor
}

func (c *scanCursor) moveCursor(move cursorMove, seekKey []byte) (isValid bool) {
	switch {
	case c.tables != nil:
		isValid = applyMove(c.tables, move, seekKey)
	case len(c.remainingMoves) > 0 && c.remainingMoves[0].move == move && bytes.Equal(c.remainingMoves[0].seekKey, seekKey):
		c.replayedRow, c.remainingMoves = c.remainingMoves[0].row, c.remainingMoves[1:]
		return c.replayedRow != nil
	default:
		isValid = c.resumeInTables(move, seekKey)
	}
	if c.recorder != nil {
		c.recordMove(move, seekKey, isValid)
	}
	return isValid
}

// resumeInTables makes the first move that is not recorded.
func (c *scanCursor) resumeInTables(move cursorMove, seekKey []byte) bool {
	c.tables, c.err = c.view.openIterator(nil, c.keys)
	if c.err != nil {
		return false
	}
	switch move {
	case moveNext:
		return c.tables.SeekGE(c.replayedRow.GetKey()) && c.tables.Next()
	case moveNextPrefix:
		return c.tables.SeekGE(rowcodec.MakePrefixSuccessor(rowcodec.GetPrefix(c.replayedRow.GetKey())))
	case movePrev:
		return c.tables.SeekLT(c.replayedRow.GetKey())
	default:
		return applyMove(c.tables, move, seekKey)
	}
}

// recordMove ends the record at an error or at its limit.
func (c *scanCursor) recordMove(move cursorMove, seekKey []byte, isValid bool) {
	var key, value []byte
	err := c.Error()
	if isValid {
		key = c.Key()
		value, err = c.ValueAndErr()
	}
	c.recorder.scanBytes += recordedMoveBytes + len(seekKey) + len(key) + len(value)
	if err != nil || c.recorder.scanBytes > maxRecordedScanBytes {
		c.recorder = nil
		return
	}
	recorded := recordedMove{move: move, seekKey: copyBytes(seekKey)}
	if isValid {
		recorded.row = rowcodec.AppendRow(nil, key, value)
	}
	scan := &c.recorder.scans[len(c.recorder.scans)-1]
	scan.moves = append(scan.moves, recorded)
}

func (c *scanCursor) Key() []byte {
	if c.tables == nil {
		return c.replayedRow.GetKey()
	}
	return c.tables.Key()
}

func (c *scanCursor) ValueAndErr() ([]byte, error) {
	if c.tables == nil {
		return c.replayedRow.GetValue(), nil
	}
	return c.tables.ValueAndErr()
}

func (c *scanCursor) Error() error {
	if c.tables == nil {
		return c.err
	}
	return c.tables.Error()
}

func (c *scanCursor) Close() error {
	if c.tables == nil {
		return nil
	}
	return c.tables.closeTiers()
}

// iterateWithCursor is storeView.iterateBounds with the tables of cursor.
func (s *Session) iterateWithCursor(cursor *scanCursor, read func(*mergedIterator) error) (err error) {
	defer func() {
		if cursor.tables != nil {
			s.store.readWait.observeScan(cursor.tables.tiers)
		}
		err = s.store.latch.RecordError(cursor.Close())
	}()
	iterator := &mergedIterator{Iterator: writebuffer.MakeIterator(cursor.view.buffers, cursor.keys)}
	iterator.AddTables(cursor)
	return cursor.view.runRead(iterator, read)
}
