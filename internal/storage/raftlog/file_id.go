package raftlog

import (
	"slices"

	"golang.org/x/sys/unix"
)

// UnknownFileID is the result of ReadFileID for a file that it cannot examine.
const UnknownFileID = 0

// unknownChangeTime is the result of readChangeTime for a file that it cannot examine.
const unknownChangeTime = 0

// IsSameFile reports whether two results of ReadFileID prove that a file is not a copy.
// UnknownFileID matches no ID, not even itself.
func IsSameFile(recordedID, currentID uint64) bool {
	return recordedID != UnknownFileID && recordedID == currentID
}

// SegmentFile identifies the file of one segment. A copy has another FileID.
type SegmentFile struct {
	Number, FileID uint64
}

// readChangeTime returns nanoseconds, or unknownChangeTime.
func readChangeTime(path string) int64 {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return unknownChangeTime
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

// IsCopyOf reports whether another file may have replaced original, an earlier result of GetSegmentFile.
func (l *Log) IsCopyOf(original SegmentFile) bool {
	l.segments.mutex.Lock()
	defer l.segments.mutex.Unlock()
	return slices.ContainsFunc(l.segments.list, func(s *segment) bool {
		return uint64(s.number) == original.Number && !IsSameFile(original.FileID, s.fileID)
	})
}
