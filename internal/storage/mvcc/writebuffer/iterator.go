package writebuffer

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// Cursor is the part of *pebble.Iterator that an Iterator moves.
type Cursor interface {
	SeekGE(key []byte) bool
	SeekLT(key []byte) bool
	Next() bool
	NextPrefix() bool
	Prev() bool
	Key() []byte
}

// TableCursor is a cursor over rows on the disk.
type TableCursor interface {
	Cursor
	ValueAndErr() ([]byte, error)
	Error() error
	Close() error
}

// runCursor is a cursor over a sorted run.
type runCursor struct {
	rows  *arena
	run   sortedRun
	index int
}

func (c *runCursor) moveTo(index int) bool {
	c.index = index
	return index >= 0 && index < len(c.run)
}

func (c *runCursor) SeekGE(key []byte) bool { return c.moveTo(c.rows.countEntriesBelow(c.run, key)) }

func (c *runCursor) SeekLT(key []byte) bool {
	return c.moveTo(c.rows.countEntriesBelow(c.run, key) - 1)
}

func (c *runCursor) Next() bool { return c.moveTo(c.index + 1) }

func (c *runCursor) NextPrefix() bool {
	prefix := rowcodec.GetPrefix(c.Key())
	return c.Next() && (!bytes.Equal(rowcodec.GetPrefix(c.Key()), prefix) || c.SeekGE(rowcodec.MakePrefixSuccessor(prefix)))
}

func (c *runCursor) Prev() bool { return c.moveTo(c.index - 1) }

func (c *runCursor) Key() []byte { return c.rows.getKey(c.run[c.index]) }

// mergeSource is a run of a buffer, or tables.
type mergeSource struct {
	cursor Cursor
	// Either run or tables is the same as cursor, and the other is nil.
	run    *runCursor
	tables TableCursor
	// rank is lower for later writes.
	rank int
	// bufferIndex is the number of newer buffers.
	bufferIndex int
	key         abbreviatedKey
}

// Iterator reads write buffers and tables as one sequence of rows. Its
// methods are those of *pebble.Iterator, except that only a seek changes the
// direction, and that an error is permanent.
type Iterator struct {
	buffers []View
	keys    rowcodec.Bounds
	sources []mergeSource
	// heap holds the sources that are on a row. The first is on the current one.
	heap      []*mergeSource
	isReverse bool
	keyBuffer []byte
	err       error
}

// MakeIterator takes the buffers newest first.
func MakeIterator(buffers []View, keys rowcodec.Bounds) Iterator {
	m := Iterator{buffers: buffers, keys: keys}
	for bufferIndex, buffer := range buffers {
		for _, run := range buffer.listRuns(keys) {
			c := &runCursor{rows: buffer.rows, run: run}
			m.sources = append(m.sources, mergeSource{cursor: c, run: c, rank: len(m.sources), bufferIndex: bufferIndex})
		}
	}
	return m
}

// AddTables adds a source below all others and within the bounds, before the first seek.
func (m *Iterator) AddTables(tables TableCursor) {
	m.sources = append(m.sources, mergeSource{cursor: tables, tables: tables, rank: len(m.sources), bufferIndex: len(m.buffers)})
}

func (m *Iterator) First() bool { return m.SeekGE(m.keys.Lower) }

func (m *Iterator) Last() bool { return m.SeekLT(m.keys.Upper) }

func (m *Iterator) SeekGE(key []byte) bool { return m.seekSources(Cursor.SeekGE, key, false) }

func (m *Iterator) SeekLT(key []byte) bool { return m.seekSources(Cursor.SeekLT, key, true) }

func (m *Iterator) Next() bool { m.leaveKey(); return m.skipHiddenRows() }

func (m *Iterator) Prev() bool { return m.Next() }

func (m *Iterator) NextPrefix() bool {
	m.keyBuffer = append(m.keyBuffer[:0], rowcodec.GetPrefix(m.Key())...)
	for m.Valid() && bytes.Equal(rowcodec.GetPrefix(m.Key()), m.keyBuffer) {
		m.reorderFirst(m.heap[0].cursor.NextPrefix())
	}
	return m.skipHiddenRows()
}

func (m *Iterator) Valid() bool { return len(m.heap) > 0 && m.err == nil }

func (m *Iterator) Error() error { return m.err }

func (m *Iterator) Key() []byte { return m.heap[0].key.key }

func (m *Iterator) ValueAndErr() ([]byte, error) {
	if m.heap[0].run == nil {
		return m.heap[0].tables.ValueAndErr()
	}
	return m.getBufferedRow().GetValue(), nil
}

// getBufferedRow returns the current row, which must come from a buffer.
func (m *Iterator) getBufferedRow() rowcodec.Row {
	c := m.heap[0].run
	return c.rows.getRow(c.run[c.index].address)
}

func (m *Iterator) seekSources(seek func(Cursor, []byte) bool, key []byte, isReverse bool) bool {
	m.heap, m.isReverse = slices.Grow(m.heap[:0], len(m.sources)), isReverse
	for index := range m.sources {
		if source := &m.sources[index]; m.loadKey(source, seek(source.cursor, key)) {
			m.heap = append(m.heap, source)
		}
	}
	for index := len(m.heap)/2 - 1; index >= 0; index-- {
		m.siftDown(index)
	}
	return m.skipHiddenRows()
}

// loadKey records the result of moving a source's cursor, and returns isValid.
func (m *Iterator) loadKey(source *mergeSource, isValid bool) bool {
	if isValid {
		key := source.cursor.Key() // The buffers have different abbreviators.
		source.key = abbreviatedKey{key, rowcodec.AbbreviateKey(key)}
	} else if source.run == nil && m.err == nil {
		m.err = source.tables.Error()
	}
	return isValid
}

// leaveKey steps every source that is on the current key.
func (m *Iterator) leaveKey() {
	m.keyBuffer = append(m.keyBuffer[:0], m.Key()...)
	for m.Valid() && bytes.Equal(m.Key(), m.keyBuffer) {
		if m.isReverse {
			m.reorderFirst(m.heap[0].cursor.Prev())
		} else {
			m.reorderFirst(m.heap[0].cursor.Next())
		}
	}
}

// skipHiddenRows moves past tombstones and cleared rows. It examines only the
// latest write of a key, because whatever hides that hides the earlier ones.
func (m *Iterator) skipHiddenRows() bool {
	for m.Valid() {
		source := m.heap[0]
		switch span := m.findNewerClearedSpan(source); {
		case span != nil && m.isReverse:
			m.reorderFirst(source.cursor.SeekLT(span.Lower))
		case span != nil:
			m.reorderFirst(source.cursor.SeekGE(span.Upper))
		case source.run != nil && (m.getBufferedRow().IsTombstone() ||
			m.buffers[source.bufferIndex].cleared.hidesRow(source.key.key, source.run.run[source.run.index].address)):
			m.leaveKey()
		default:
			return true
		}
	}
	return false
}

func (m *Iterator) findNewerClearedSpan(source *mergeSource) *clearedSpan {
	for index := range source.bufferIndex {
		if span := m.buffers[index].cleared.findSpan(source.key.key); span != nil {
			return span
		}
	}
	return nil
}

// reorderFirst restores the heap after its first source has moved.
func (m *Iterator) reorderFirst(isValid bool) {
	if !m.loadKey(m.heap[0], isValid) {
		last := len(m.heap) - 1
		m.heap[0], m.heap = m.heap[last], m.heap[:last]
	}
	m.siftDown(0)
}

func (m *Iterator) siftDown(index int) {
	for child := 2*index + 1; child < len(m.heap); index, child = child, 2*child+1 {
		if child+1 < len(m.heap) && m.comesBefore(m.heap[child+1], m.heap[child]) {
			child++
		}
		if !m.comesBefore(m.heap[child], m.heap[index]) {
			return
		}
		m.heap[index], m.heap[child] = m.heap[child], m.heap[index]
	}
}

func (m *Iterator) comesBefore(left, right *mergeSource) bool {
	if left.key.abbreviation != right.key.abbreviation {
		return (left.key.abbreviation < right.key.abbreviation) != m.isReverse
	}
	if order := rowcodec.CompareKeys(left.key.key, right.key.key); order != 0 {
		return (order < 0) != m.isReverse
	}
	return left.rank < right.rank
}
