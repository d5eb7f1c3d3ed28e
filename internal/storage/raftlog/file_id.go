package raftlog

import (
	"slices"

	"golang.org/x/sys/unix"
)

// SegmentFile identifies the file of one segment. A copy has another FileID.
type SegmentFile struct {
	Number, FileID uint64
}

// readChangeTime returns nanoseconds, or zero for a file that it cannot examine.
func readChangeTime(path string) int64 {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return 0
	}
	return status.Ctim.Nano()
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
