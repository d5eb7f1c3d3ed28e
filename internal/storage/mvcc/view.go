package mvcc

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/pointread"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// storeView is the committed rows at one moment. Its tables hold all that
// precede its buffers, and perhaps also those of the sealed buffer.
type storeView struct {
	latch       *tablefs.Latch
	hasLostRows bool
	// buffers are newest first.
	buffers []writebuffer.View
	// pinned is nil unless buffers are those of the store.
	pinned *writebuffer.Set
	tables *tableSet
	// An iterator may omit any of the flushed versions below minTimestamp.
	minTimestamp hlc.Timestamp
	// omitsLowerTier applies to the iterators that are opened meanwhile.
	omitsLowerTier bool
}

// mergedIterator reads a storeView.
type mergedIterator struct {
	writebuffer.Iterator
	tiers []*tierIterator
}

// openBufferViews returns the buffers newest first. They are valid until the
// caller calls CloseViews on pinned.
func (s *Store) openBufferViews() (pinned *writebuffer.Set, views []writebuffer.View) {
	pinned = s.pinBuffers()
	return pinned, pinned.OpenViews()
}

// openView returns a view, which must be closed.
func (s *Store) openView() *storeView {
	for {
		pinned, buffers := s.openBufferViews()
		view := &storeView{latch: s.latch, hasLostRows: s.hasLostRows, pinned: pinned, buffers: buffers, tables: s.pinTables()}
		// Otherwise the tables might hold rows that the active buffer got later.
		if s.buffers.Load() == pinned {
			return view
		}
		view.closeView()
	}
}

// openTableView is openView without the buffers.
func (s *Store) openTableView() *storeView {
	return &storeView{latch: s.latch, hasLostRows: s.hasLostRows, tables: s.pinTables()}
}

func (v *storeView) closeView() {
	if v.pinned != nil {
		v.pinned.CloseViews()
	}
	v.tables.unpinTables()
}

// copyBuffers replaces the buffers with a copy of their rows within spans, which
// are sorted. The view then no longer keeps the buffers in memory.
func (v *storeView) copyBuffers(spans []rowcodec.Bounds) {
	copied := writebuffer.CopyViews(v.buffers, spans)
	v.pinned.CloseViews()
	v.buffers, v.pinned = []writebuffer.View{copied}, nil
}

// iterateBounds passes a new iterator to read and closes it, also on a panic. keys are
// either all versions or none. An error of read or of the iterator fails the store.
func (v *storeView) iterateBounds(keys rowcodec.Bounds, read func(*mergedIterator) error) (err error) {
	iterator, err := v.openIterator(v.buffers, keys)
	if err != nil {
		return v.latch.RecordError(err)
	}
	defer func() { err = v.latch.RecordError(iterator.closeTiers()) }()
	return v.runRead(iterator, read)
}

func (v *storeView) runRead(iterator *mergedIterator, read func(*mergedIterator) error) error {
	readErr := read(iterator)
	_ = v.latch.RecordError(iterator.Error())
	return v.latch.RecordError(readErr)
}

// openIterator merges buffers with the view's tables. closeTiers must follow, unless there is an error.
func (v *storeView) openIterator(buffers []writebuffer.View, keys rowcodec.Bounds) (*mergedIterator, error) {
	iterator := &mergedIterator{writebuffer.MakeIterator(buffers, keys), make([]*tierIterator, 0, tierCount)}
	space := rowcodec.Keyspace(keys.Lower[0])
	var filters []pebble.BlockPropertyFilter
	if space == rowcodec.KeyspaceVersion && v.minTimestamp > 0 {
		filters = append(filters, pointread.OldTableFilter(v.minTimestamp))
	}
	for source := range tierCount {
		hasKeyspace := source == lowerTier || space == rowcodec.KeyspaceVersion && v.tables.layout.hasVersions(source)
		if !hasKeyspace || v.omitsLowerTier && source == lowerTier || v.hasLostRows && space > rowcodec.KeyspaceMetadata {
			continue
		}
		tables, err := v.tables.newIterator(source, keys, filters...)
		if err != nil {
			return nil, errors.Join(err, iterator.closeTiers())
		}
		iterator.tiers = append(iterator.tiers, tables)
		iterator.AddTables(tables)
	}
	return iterator, nil
}

func (m *mergedIterator) closeTiers() (err error) {
	for _, tables := range m.tiers {
		err = cmp.Or(err, tables.Close())
	}
	return err
}
