package raftlog

// RetireSegments makes the log remove each of its present segments instead of recycling it. A recycled segment keeps
// old records until they are overwritten, which on an idle node never happens. Later batches move on to a new segment
// as soon as one is ready, so the first Truncate after that erases all records up to this call.
//
// It does nothing on a nearly full disk, which may have no space for a new segment. Any goroutine may call it.
func (l *Log) RetireSegments() {
	s := l.segments
	if s.limitSpareCount() < maxSpareCount {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listed := range s.list {
		listed.isRetired = true
	}
}
