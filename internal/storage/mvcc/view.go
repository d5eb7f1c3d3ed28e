package mvcc

// bufferSet is the buffers whose rows Pebble may lack. It is immutable.
type bufferSet struct {
	active *writeBuffer
	// sealed is the buffer that is being flushed, or nil.
	sealed *writeBuffer
}

// storeView is the committed rows at one moment. Its tables hold all that
// precede its buffers, and perhaps also those of the sealed buffer.
type storeView struct {
	latch       *failureLatch
	hasLostRows bool
	// buffers are newest first.
	buffers []bufferView
	// pinned is nil unless buffers are those of the store.
	pinned *bufferSet
	tables *tableSet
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
		v.pinned.closeBufferViews()
	}
	v.tables.unpinTables()
}

// copyBuffers replaces the buffers with a copy of their rows within spans, which
// are sorted. The view then no longer keeps the buffers in memory.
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

// iterateBounds passes a new iterator to read and closes it, also on a panic. keys are
// either all versions or none. An error of read or of the iterator fails the store.
func (v *storeView) iterateBounds(keys bounds, read func(*mergedIterator) error) (err error) {
	tiers := make([]*tierIterator, 0, tierCount)
	defer func() {
		for _, iterator := range tiers {
			err = v.latch.recordError(iterator.Close())
		}
	}()
	space := keyspace(keys.lower[0])
	for source := range tierCount {
		if source == upperTier && space != keyspaceVersion || v.hasLostRows && space > keyspaceMetadata {
			continue
		}
		iterator, err := v.tables.newIterator(source, keys)
		if err != nil {
			return v.latch.recordError(err)
		}
		tiers = append(tiers, iterator)
	}
	iterator := newMergedIterator(v.buffers, tiers, keys)
	readErr := read(iterator)
	_ = v.latch.recordError(iterator.Error())
	return v.latch.recordError(readErr)
}
