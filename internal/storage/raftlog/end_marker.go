package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A write changes neither the name nor the size of a segment, so a copy tool that compares
// sizes and modification times can skip it. The end marker is a file that grows instead.
// Its last valid entry is a durable end of the log, with little-endian integers:
//
//	file ID of the marker (8) | segment number (8) | position (8) | CRC32C (4)
//
// Appends are not synced, because every earlier entry is a correct lower bound too.
const (
	endMarkerName       = "END"
	endMarkerEntryBytes = 28
	// maxEndMarkerEntryCount is the length at which a new file replaces the marker.
	maxEndMarkerEntryCount = 1 << 15
	// endMarkerInterval is the shortest time between entries. A sync after a longer pause gets
	// its entry at once, because it may be the only one that a copy lacks. So does the first
	// batch of a segment, because a copy can have that segment as a spare of any age.
	endMarkerInterval = 10 * time.Millisecond
)

// ErrIncompleteCopy marks a copy of a log whose files are from different times.
var ErrIncompleteCopy = errors.New("the log is an incomplete copy")

type endMarkerEntry struct {
	markerFileID uint64
	number       segmentNumber
	end          Position
}

func (e endMarkerEntry) encode() []byte {
	data := binary.LittleEndian.AppendUint64(nil, e.markerFileID)
	data = binary.LittleEndian.AppendUint64(data, uint64(e.number))
	return appendChecksum(binary.LittleEndian.AppendUint64(data, uint64(e.end)))
}

// decodeEndMarker returns the last valid entry of data.
func decodeEndMarker(data []byte) (last endMarkerEntry, found bool) {
	for entry := range slices.Chunk(data, endMarkerEntryBytes) {
		if len(entry) == endMarkerEntryBytes && hasValidChecksum(entry) {
			number, end := binary.LittleEndian.Uint64(entry[8:]), binary.LittleEndian.Uint64(entry[16:])
			last, found = endMarkerEntry{binary.LittleEndian.Uint64(entry), segmentNumber(number), Position(end)}, true
		}
	}
	return last, found
}

// readEndMarker returns the zero entry for a log without a marker.
func (d directory) readEndMarker() (last endMarkerEntry, isCopy bool, err error) {
	data, _, err := d.readDurably(endMarkerName, math.MaxInt64)
	if errors.Is(err, os.ErrNotExist) {
		return endMarkerEntry{}, false, nil
	}
	last, found := decodeEndMarker(data)
	return last, found && last.markerFileID != d.readFileID(d.getPath(endMarkerName)), err
}

// checkEnd compares the recovered end with the marker. A copy can be made again, so it is
// rejected. The original has lost records, which is damage.
func (e endMarkerEntry) checkEnd(d directory, end Position, isCopy bool) error {
	switch {
	case end >= e.end:
		return nil
	case isCopy:
		return e.newOutdatedError(d, end, e.end)
	default:
		return d.markDamaged()
	}
}

// getMarkerWordID returns the ID of the shared word that has the position of the marker's last entry.
func getMarkerWordID(logID uint64) uint64 { return ^logID }

// maskPosition is its own inverse. With the file ID of another run's marker, it yields no plausible position.
func maskPosition(position, markerFileID uint64) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return position ^ markerFileID*goldenRatio
}

// checkSharedEnd rejects a copy that has the original's last marker entry, but not the batches that a
// kill left without one. A copy with an earlier entry is an older state, whose replicas can catch up.
func (e endMarkerEntry) checkSharedEnd(d directory, end Position, memory SharedMemory, logID uint64) error {
	lastBatch, hasBatch := memory.ReadWord(logID)
	lastMarked, hasMarked := memory.ReadWord(getMarkerWordID(logID))
	hasLastEntry := hasMarked && e.end >= Position(maskPosition(lastMarked, e.markerFileID))
	if missingBytes := batchID(lastBatch).countBytesAfter(end); hasBatch && hasLastEntry && missingBytes > 0 {
		return e.newOutdatedError(d, end, end+Position(missingBytes))
	}
	return nil
}

func (e endMarkerEntry) newOutdatedError(d directory, end, originalEnd Position) error {
	return fmt.Errorf("%w: file=%q is outdated: the log ends at position=%d, but the original reached position=%d",
		ErrIncompleteCopy, d.getPath(e.number.formatName()), end, originalEnd)
}

// endMarker appends to the marker file, never on the goroutine of a sync.
type endMarker struct {
	segments    *segmentSet
	runAfter    func(delay time.Duration, task func())
	isScheduled atomic.Bool
	// sharedEnd may be nil.
	sharedEnd *atomic.Uint64

	// mutex guards the fields below, and is held during I/O.
	mutex      sync.Mutex
	file       vfs.File
	fileID     uint64
	entryCount int
	lastEnd    Position
	isClosed   bool
}

// createEndMarker durably replaces the marker of an earlier run, which may exceed the log's end.
func createEndMarker(segments *segmentSet, runAfter func(time.Duration, func()), sharedEnd *atomic.Uint64) (*endMarker, error) {
	m := &endMarker{segments: segments, runAfter: runAfter, sharedEnd: sharedEnd}
	err := m.appendEntry()
	if err == nil {
		err = errors.Join(m.file.Sync(), segments.directory.sync())
	}
	if err != nil {
		return nil, errors.Join(err, m.closeFile())
	}
	return m, nil
}

// recordSync schedules the entry of a finished sync.
func (m *endMarker) recordSync(isFirstInSegment bool) {
	if !m.scheduleEntry(0) && isFirstInSegment {
		m.runAfter(0, m.runSegmentStartEntry)
	}
}

// scheduleEntry returns false if an entry is already scheduled.
func (m *endMarker) scheduleEntry(delay time.Duration) bool {
	if m.isScheduled.Load() || m.isScheduled.Swap(true) {
		return false
	}
	m.runAfter(delay, m.runScheduledEntry)
	return true
}

// runSegmentStartEntry appends an entry ahead of the scheduled one, which stays scheduled.
func (m *endMarker) runSegmentStartEntry() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isOutdated() {
		_ = m.appendEntry() // As in runScheduledEntry.
	}
}

// isOutdated reports whether an open marker lacks the durable end. It requires m.mutex.
func (m *endMarker) isOutdated() bool {
	_, end := m.segments.getDurableEnd()
	return !m.isClosed && end != m.lastEnd
}

func (m *endMarker) runScheduledEntry() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isScheduled.Store(false)
	if m.isOutdated() {
		m.scheduleEntry(endMarkerInterval)
		// No record depends on the marker, and the next entry starts a new file.
		_ = m.appendEntry()
	}
}

func (m *endMarker) appendEntry() (err error) {
	if m.file == nil {
		d := m.segments.directory
		file, err := d.fs.Create(d.getPath(endMarkerName), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		m.file, m.fileID, m.entryCount = file, d.readFileID(d.getPath(endMarkerName)), 0
	}
	number, end := m.segments.getDurableEnd()
	m.lastEnd = end
	_, err = m.file.Write(endMarkerEntry{m.fileID, number, end}.encode())
	if m.sharedEnd != nil {
		m.sharedEnd.Store(maskPosition(uint64(end), m.fileID))
	}
	if m.entryCount++; err != nil || m.entryCount == maxEndMarkerEntryCount {
		return errors.Join(err, m.closeFile())
	}
	return nil
}

func (m *endMarker) closeFile() error {
	file := m.file
	if m.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// close appends the final entry if isFinal is set. A later call does nothing.
func (m *endMarker) close(isFinal bool) (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isFinal && !m.isClosed {
		if err = m.appendEntry(); m.file != nil {
			err = m.file.Sync()
		}
	}
	m.isClosed = true
	return errors.Join(err, m.closeFile())
}
