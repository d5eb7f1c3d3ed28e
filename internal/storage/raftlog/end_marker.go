package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A write changes neither the name nor the size of a segment, so a copy tool that compares
// sizes and modification times can skip it. The end marker is a file that grows instead.
// Its last valid entry is a durable end of the log, with little-endian integers:
//
//	file ID of the marker (8) | segment number (8) | position (8) | CRC32C (4)
//
// Each sync appends an entry before it reports its result, so the marker of a killed node is exact.
// Appends are not synced, because every earlier entry is a correct lower bound too.
const (
	endMarkerName       = "END"
	endMarkerEntryBytes = 28
	// maxEndMarkerEntryCount is the length at which a new file replaces the marker.
	maxEndMarkerEntryCount = 1 << 15
)

// ErrIncompleteCopy marks a copy of a log whose files are from different times.
var ErrIncompleteCopy = errors.New("the log is an incomplete copy")

type endMarkerEntry struct {
	markerFileID uint64
	number       segmentNumber
	end          Position
}

// encode overwrites buffer.
func (e endMarkerEntry) encode(buffer []byte) []byte {
	data := binary.LittleEndian.AppendUint64(buffer[:0], e.markerFileID)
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
	return last, found && !IsSameFile(last.markerFileID, d.readFileID(d.getPath(endMarkerName))), err
}

// checkEnd compares the recovered end with the marker. A copy can be made again, so it is
// rejected. The original has lost records, which is damage.
func (e endMarkerEntry) checkEnd(d directory, end Position, isCopy bool) error {
	switch {
	case end >= e.end:
		return nil
	case isCopy:
		return fmt.Errorf("%w: file=%q is outdated: the log ends at position=%d, but the original reached position=%d",
			ErrIncompleteCopy, d.getPath(e.number.formatName()), end, e.end)
	default:
		return d.markDamaged()
	}
}

type endMarkerFile struct {
	vfs.File
	fileID     uint64
	entryCount int
	buffer     [endMarkerEntryBytes]byte
}

// appendEntry overwrites the remainder of a failed call.
func (f *endMarkerFile) appendEntry(number segmentNumber, end Position) error {
	_, err := f.WriteAt(endMarkerEntry{f.fileID, number, end}.encode(f.buffer[:]), int64(f.entryCount)*endMarkerEntryBytes)
	if err == nil {
		f.entryCount++
	}
	return err
}

// endMarker appends to the marker file, and replaces a long one in the background.
type endMarker struct {
	segments *segmentSet

	// replacementMutex is held during replaceFile and close, and guards isClosed.
	replacementMutex sync.Mutex
	isClosed         bool

	// mutex guards the fields below. It is held during appends, but no other I/O.
	mutex sync.Mutex
	// files has the marker and, until that is renamed, its replacement.
	files                  []*endMarkerFile
	isReplacementScheduled bool
}

// createEndMarker durably replaces the marker of an earlier run, which may exceed the log's end.
func createEndMarker(segments *segmentSet) (*endMarker, error) {
	m := &endMarker{segments: segments}
	err := m.replaceFile()
	if err == nil {
		err = errors.Join(m.files[0].Sync(), segments.directory.sync())
	}
	if err != nil {
		return nil, errors.Join(err, m.close(false))
	}
	return m, nil
}

// recordSync appends the entry of a finished sync. No record depends on the marker, so an
// error, as on a full disk, does not fail the sync. The next call tries again.
func (m *endMarker) recordSync() {
	m.mutex.Lock()
	needsReplacement := false
	for _, file := range m.files {
		_ = file.appendEntry(m.segments.getDurableEnd())
		needsReplacement = file.entryCount >= maxEndMarkerEntryCount && !m.isReplacementScheduled
	}
	m.isReplacementScheduled = m.isReplacementScheduled || needsReplacement
	m.mutex.Unlock()
	if needsReplacement {
		m.segments.runInBackground(func() {
			_ = m.replaceFile()
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.isReplacementScheduled = false
		})
	}
}

// replaceFile lets syncs append to both files during the rename, so the marker is exact at any time.
func (m *endMarker) replaceFile() error {
	m.replacementMutex.Lock()
	defer m.replacementMutex.Unlock()
	if m.isClosed {
		return nil
	}
	d := m.segments.directory
	path := d.getPath(endMarkerName + temporarySuffix)
	created, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file := &endMarkerFile{File: created, fileID: d.readFileID(path)}
	m.mutex.Lock()
	kept, discarded := []*endMarkerFile{file}, m.files
	m.files = slices.Concat(discarded, kept)
	err = file.appendEntry(m.segments.getDurableEnd())
	m.mutex.Unlock()
	if err == nil {
		err = d.fs.Rename(path, d.getPath(endMarkerName))
	}
	if err != nil {
		kept, discarded = discarded, kept
	}
	m.swapFiles(kept)
	for _, file := range discarded {
		err = errors.Join(err, file.Close())
	}
	return err
}

func (m *endMarker) swapFiles(files []*endMarkerFile) (previous []*endMarkerFile) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous, m.files = m.files, files
	return previous
}

// close makes the marker durable if isFinal is set. A later call does nothing.
func (m *endMarker) close(isFinal bool) (err error) {
	m.replacementMutex.Lock()
	defer m.replacementMutex.Unlock()
	m.isClosed = true
	for _, file := range m.swapFiles(nil) {
		if isFinal {
			err = errors.Join(err, file.appendEntry(m.segments.getDurableEnd()), file.Sync())
		}
		err = errors.Join(err, file.Close())
	}
	return err
}
