package writebuffer

// Set is the buffers whose rows Pebble may lack. It is immutable.
type Set struct {
	Active *Buffer
	// Sealed is the buffer that is being flushed, or nil.
	Sealed *Buffer
}

// AddPin keeps the rows of both buffers valid until UnpinBuffers. It fails if either was recycled.
func (s *Set) AddPin() bool {
	if !s.Active.pinCount.AddPin() {
		return false
	}
	if s.Sealed != nil && !s.Sealed.pinCount.AddPin() {
		s.Active.UnpinBuffer()
		return false
	}
	return true
}

func (s *Set) UnpinBuffers() {
	s.Active.UnpinBuffer()
	if s.Sealed != nil {
		s.Sealed.UnpinBuffer()
	}
}

// OpenViews returns the pinned buffers newest first. They are valid until CloseViews.
func (s *Set) OpenViews() []View {
	views := append(make([]View, 0, 2), s.Active.openView())
	if s.Sealed != nil {
		views = append(views, s.Sealed.openView())
	}
	return views
}

// CloseViews also unpins the buffers.
func (s *Set) CloseViews() {
	s.Active.closeView()
	if s.Sealed != nil {
		s.Sealed.closeView()
	}
	s.UnpinBuffers()
}

// PrefetchSlots starts the cache misses of a lookup of the prefix with that hash.
func (s *Set) PrefetchSlots(hash uint64) {
	s.Active.index.prefetchSlots(hash)
	if s.Sealed != nil {
		s.Sealed.index.prefetchSlots(hash)
	}
}

func (s *Set) needsSpareChunk() bool {
	usedBytes := s.Active.usedBytes.Load()
	if s.Sealed != nil {
		usedBytes += s.Sealed.usedBytes.Load()
	}
	return s.Active.pool.needsSpareChunk(usedBytes)
}

// NeedsGrowth reports whether GrowActiveBuffer has work.
func (s *Set) NeedsGrowth() bool {
	return s.needsSpareChunk() || s.Active.getMissingSlotCount() > 0
}

// GrowActiveBuffer allocates ahead of the commits. One that allocates takes page
// faults and assists the garbage collector, while it holds the buffer's mutex.
func (s *Set) GrowActiveBuffer() {
	for s.Active.growIndex(); s.needsSpareChunk(); s.Active.growIndex() {
		s.Active.pool.allocateSpareChunk()
	}
}
