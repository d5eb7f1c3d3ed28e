package raftlog

import "slices"

// SegmentFile identifies the file of one segment. A copy has another FileID.
type SegmentFile struct {
	Number, FileID uint64
}

func (d directory) readSegmentFileID(number segmentNumber) uint64 {
	return d.readFileID(d.getPath(number.formatName()))
}

// GetSegmentFile returns the file to which the log is being written. Any goroutine may call it.
func (l *Log) GetSegmentFile() SegmentFile {
	l.segments.mutex.Lock()
	defer l.segments.mutex.Unlock()
	active := l.segments.list[l.segments.activeIndex]
	return SegmentFile{Number: uint64(active.number), FileID: active.fileID}
}

// IsCopyOf reports whether another file has replaced original, an earlier result of GetSegmentFile.
func (l *Log) IsCopyOf(original SegmentFile) bool {
	l.segments.mutex.Lock()
	defer l.segments.mutex.Unlock()
	return slices.ContainsFunc(l.segments.list, func(s *segment) bool { return uint64(s.number) == original.Number && s.fileID != original.FileID })
}
