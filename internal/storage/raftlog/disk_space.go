package raftlog

import "math"

// The log takes space ahead of its use only in proportion to what is free. On a nearly full disk, it
// therefore needs little more than the records that no checkpoint covers.
const (
	// prewriteDivisor relates the free bytes to a new segment, and spareDivisor to all spares.
	prewriteDivisor = 8
	spareDivisor    = 2
)

// postponePrewrite ends a pre-write task if the segment would not fit, or if space is short and the next
// truncation releases one. A smaller segment is no option, because Open would take it for a truncated one.
func (s *segmentSet) postponePrewrite() (isPostponed bool) {
	freeBytes, segmentBytes := s.readFreeBytes(), uint64(s.segmentBytes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isPostponed = freeBytes < segmentBytes+segmentBytes/4 || (s.activeIndex > 0 && freeBytes/prewriteDivisor < segmentBytes); isPostponed {
		s.prewriteScheduled = false
	}
	return isPostponed
}

func (s *segmentSet) limitSpareCount() int {
	return int(min(maxSpareCount, max(s.readFreeBytes()/spareDivisor/uint64(s.segmentBytes), 1)))
}

// detachSpares removes the spares beyond keptCount from the list, so that no batch goes to one
// that the next manifest omits. The first may be open, so keptCount is positive. It requires s.manifestMutex.
func (s *segmentSet) detachSpares(keptCount int) (detached []segmentNumber) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; s.countSpares() > keptCount; s.list = s.list[:len(s.list)-1] {
		detached = append(detached, s.list[len(s.list)-1].number)
	}
	return detached
}

func (o Options) readFreeBytes() uint64 {
	if o.ReadDiskUsage != nil {
		if usage, err := o.ReadDiskUsage(); err == nil {
			return usage.AvailBytes
		}
	}
	return math.MaxUint64
}
