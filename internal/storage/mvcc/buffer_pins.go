package mvcc

import "github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"

// pinBuffers returns the present buffers, whose rows stay valid until UnpinBuffers.
func (s *Store) pinBuffers() *writebuffer.Set {
	for {
		if buffers := s.buffers.Load(); buffers.AddPin() {
			return buffers
		}
	}
}

// pinBuffers keeps its pin until the next Commit, so that a read costs one load.
func (s *Session) pinBuffers() *writebuffer.Set {
	if s.pinned != s.store.buffers.Load() {
		s.unpinBuffers()
		s.pinned = s.store.pinBuffers()
	}
	return s.pinned
}

func (s *Session) unpinBuffers() {
	if s.pinned != nil {
		s.pinned.UnpinBuffers()
		s.pinned = nil
	}
}
