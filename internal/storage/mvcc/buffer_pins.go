package mvcc

// pinBuffers returns the present buffers, whose rows stay valid until unpinBuffers.
func (s *Store) pinBuffers() *bufferSet {
	for {
		buffers := s.buffers.Load()
		if !buffers.active.pinCount.addPin() {
			continue
		}
		if buffers.sealed == nil || buffers.sealed.pinCount.addPin() {
			return buffers
		}
		buffers.active.unpinBuffer()
	}
}

func (s *bufferSet) unpinBuffers() {
	s.active.unpinBuffer()
	if s.sealed != nil {
		s.sealed.unpinBuffer()
	}
}

func (b *writeBuffer) unpinBuffer() {
	if b.pinCount.Add(-1) == 0 {
		b.pool.recycleBuffer(b)
	}
}

// pinBuffers keeps its pin until the next Commit, so that a read costs one load.
func (s *Session) pinBuffers() *bufferSet {
	if s.pinned != s.store.buffers.Load() {
		s.unpinBuffers()
		s.pinned = s.store.pinBuffers()
	}
	return s.pinned
}

func (s *Session) unpinBuffers() {
	if s.pinned != nil {
		s.pinned.unpinBuffers()
		s.pinned = nil
	}
}
