package mvcc

// HasBacklog reports that flushes or compactions are halfway to the point at which
// commits wait for them. Writes that can be postponed should be.
func (s *Store) HasBacklog() bool {
	buffers := s.buffers.Load()
	return (buffers.sealed != nil && s.isBufferFull(buffers.active)) || s.sublevelCount.Load() >= maxLevelZeroSublevels/2
}
