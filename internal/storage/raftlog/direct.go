package raftlog

import "unsafe"

func countBytesToBlockBoundary(buffer []byte) int {
	return int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % blockBytes)
}

// allocateBlocks returns sizeBytes zeros at an address that direct I/O accepts.
func allocateBlocks(sizeBytes int) []byte {
	buffer := make([]byte, sizeBytes+blockBytes)
	return buffer[countBytesToBlockBoundary(buffer):][:sizeBytes]
}

// alignToBlock returns data, or a copy if direct I/O does not accept its address.
func alignToBlock(data []byte) []byte {
	if countBytesToBlockBoundary(data) == 0 {
		return data
	}
	return append(allocateBlocks(cap(data))[:0], data...)
}

// openSpare opens a spare ahead of its first write, which then need not block. After
// a failure that write opens the file itself and reports the error.
func (s *segmentSet) openSpare(spare *segment) {
	s.prewriteMutex.Lock()
	defer s.prewriteMutex.Unlock()
	if s.closed.Load() {
		return
	}
	file, err := s.directory.openSegment(spare.number)
	if err != nil {
		return
	}
	s.mutex.Lock()
	isNext := s.countSpares() > 0 && s.list[s.activeIndex+1] == spare
	if isNext {
		s.spareFile = file
	}
	s.mutex.Unlock()
	if !isNext {
		file.Close()
	}
}
