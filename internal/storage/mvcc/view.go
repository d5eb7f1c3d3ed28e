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
	latch       *failureLatch
	hasLostRows bool
	// buffers are newest first.
	buffers []bufferView
	// pinned is nil once buffers is a copy.
	pinned   *bufferSet
	snapshot *pebble.Snapshot
}

// openBufferViews returns the buffers newest first. They are valid until the
// caller calls closeBufferViews on pinned.
func (s *Store) openBufferViews() (pinned *bufferSet, views []bufferView) {
	pinned = s.pinBuffers()
	views = append(make([]bufferView, 0, 2), pinned.active.openView())
	if pinned.sealed != nil {
		views = append(views, pinned.sealed.openView())
	}
	return pinned, views
}

func (s *bufferSet) closeBufferViews() {
	s.active.closeView()
	if s.sealed != nil {
		s.sealed.closeView()
	}
	s.unpinBuffers()
}

// openView returns a view, which must be closed.
func (s *Store) openView() *storeView {
	for {
		pinned, buffers := s.openBufferViews()
		view := &storeView{latch: s.latch, hasLostRows: s.hasLostRows, pinned: pinned, buffers: buffers, snapshot: s.db.NewSnapshot()}
		// Otherwise the snapshot might hold rows that the active buffer got later.
		if s.buffers.Load() == pinned {
			return view
		}
		view.closeView()
	}
}

func (v *storeView) closeView() {
	if v.pinned != nil {
		v.pinned.closeBufferViews()
	}
	_ = v.latch.recordError(v.snapshot.Close())
}

// copyBuffers replaces the buffers with a copy of their rows within spans, which
// are sorted. The view then no longer keeps the buffers in memory. It also loses
// their tombstones, so it shows garbage that Pebble still has.
func (v *storeView) copyBuffers(spans []bounds) {
	copied := bufferView{rows: newArena(nil), runs: make([]sortedRun, 1)}
	for _, keys := range spans {
		iterator := newMergedIterator(v.buffers, nil, keys)
		for valid := iterator.First(); valid; valid = iterator.Next() {
			copied.runs[0] = append(copied.runs[0], copied.rows.appendEntry(iterator.getBufferedRow().trimRow()))
		}
	}
	for _, buffer := range v.buffers {
		var cleared []bounds
		for _, span := range buffer.cleared {
			cleared = append(cleared, span.bounds)
		}
		// Address 0 hides only Pebble's rows.
		copied.cleared = copied.cleared.addSpans(cleared, 0)
	}
	v.pinned.closeBufferViews()
	v.buffers, v.pinned = []bufferView{copied}, nil
}

func (v *storeView) iterateBounds(keys bounds, read func(*mergedIterator) error) error {
	if v.hasLostRows && keyspace(keys.lower[0]) > keyspaceMetadata {
		return v.latch.recordError(read(newMergedIterator(v.buffers, nil, keys)))
	}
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
