package mvcc

import "github.com/cockroachdb/pebble/v2"

// bufferSet is the buffers whose rows Pebble may lack. It is immutable.
type bufferSet struct {
	active *writeBuffer
	// sealed is the buffer that is being flushed, or nil.
	sealed *writeBuffer
}

// storeView is the committed rows at one moment. Its snapshot holds all that
// precede its buffers, and perhaps also those of the sealed buffer.
type storeView struct {
	latch *failureLatch
	// buffers are newest first.
	buffers  []bufferView
	snapshot *pebble.Snapshot
}

func (s *bufferSet) getViews() []bufferView {
	views := append(make([]bufferView, 0, 2), s.active.getView())
	if s.sealed != nil {
		views = append(views, s.sealed.getView())
	}
	return views
}

// openView returns a view, which must be closed.
func (s *Store) openView() *storeView {
	for {
		buffers := s.buffers.Load()
		view := &storeView{latch: s.latch, buffers: buffers.getViews(), snapshot: s.db.NewSnapshot()}
		// Otherwise the snapshot might hold rows that the active buffer got later.
		if s.buffers.Load() == buffers {
			return view
		}
		view.closeView()
	}
}

func (v *storeView) closeView() { _ = v.latch.recordError(v.snapshot.Close()) }

func (v *storeView) iterateBounds(keys bounds, read func(*mergedIterator) error) error {
	return iterateBounds(v.latch, v.buffers, v.snapshot, keys, read)
}

// iterateBounds passes a new iterator to read and closes it, also on a panic.
// An error of read or of the iterator fails the store.
func iterateBounds(latch *failureLatch, buffers []bufferView, reader pebble.Reader, keys bounds, read func(*mergedIterator) error) (err error) {
	tables, err := reader.NewIter(&pebble.IterOptions{LowerBound: keys.lower, UpperBound: keys.upper})
	if err != nil {
		return latch.recordError(err)
	}
	iterator := newMergedIterator(buffers, tables, keys)
	defer func() {
		_ = latch.recordError(iterator.Error())
		err = latch.recordError(tables.Close())
	}()
	return latch.recordError(read(iterator))
}
