package raftlog

import "math"

// The log takes space ahead of its use only in proportion to what is free. On a nearly full disk, it
// therefore needs little more than the records that no checkpoint covers.
const (
	// prewriteDivisor relates the free bytes to a new segment, and spareDivisor to all spares.
	prewriteDivisor = 8
	spareDivisor    = 2
)

// limitSegmentBytes returns the size of the next segment to pre-write.
func (s *segmentSet) limitSegmentBytes() int64 {
	return int64(roundUpToBlock(int(min(uint64(s.segmentBytes), s.readFreeBytes()/prewriteDivisor))))
}

func (s *segmentSet) limitSpareCount() int {
	return int(min(maxSpareCount, s.readFreeBytes()/spareDivisor/uint64(s.segmentBytes)))
}

// detachSpares removes the spares beyond keptCount from the list, so that no batch goes to one
// that the next manifest omits. It keeps the first, which may be open, and requires s.manifestMutex.
func (s *segmentSet) detachSpares(keptCount int) (detached []segmentNumber) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; s.countSpares() > max(keptCount, 1); s.list = s.list[:len(s.list)-1] {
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
