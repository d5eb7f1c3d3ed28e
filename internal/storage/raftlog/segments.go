package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxSpareCount bounds the disk space that Truncate keeps for reuse.
	maxSpareCount = 16
	// prewriteChunkBytes bounds the write that can precede a Sync in the disk's queue.
	prewriteChunkBytes = 256 << 10
	// A direct write needs no sync to reach the disk, so smaller ones are affordable.
	directPrewriteChunkBytes = 64 << 10
	// A direct pre-write runs prewriteSpeedFactor times as fast as the active segment fills,
	// and pauses for at most maxPrewritePause between two chunks.
	prewriteSpeedFactor = 1.5
	maxPrewritePause    = 20 * time.Millisecond
)

type segment struct {
	number    segmentNumber
	fileID    uint64
	sizeBytes int64    // of the file
	start     Position // of the first batch; meaningless in a spare
	end       Position // of the last durable record; zero if there is none
	// isRetired is set by RetireSegments.
	isRetired bool
}

// segmentSet owns the list of segments and the manifest that stores it.
type segmentSet struct {
	directory        directory
	logID            uint64
	lastLegacyNumber segmentNumber
	segmentBytes     int64
	runInBackground  func(func())
	readFreeBytes    func() uint64
	reportFailure    func(error)

	closed atomic.Bool
	// prewriteMutex is held by a running pre-write task and guards lastNumber.
	prewriteMutex sync.Mutex
	lastNumber    segmentNumber
	// manifestMutex is held while list gains or loses segments. Sync never takes it.
	manifestMutex sync.Mutex

	// mutex guards the fields below and those of every segment. It is never held during I/O.
	mutex             sync.Mutex
	list              []*segment // full segments, the active one, then spares
	activeIndex       int
	prewriteScheduled bool
	// spareFile is the open file of the first spare, or nil.
	spareFile     vfs.File
	openScheduled bool
}

// reservation is the location of a batch.
type reservation struct {
	target      *segment
	offset      int64
	extendsFile bool
	// openedFile is the file of target, if the batch is its first and openSpare has run.
	openedFile vfs.File
}

// reserveSpace locates the batch at start. When the batch does not fit and no spare
// is ready, the active segment grows.
func (s *segmentSet) reserveSpace(start Position, batchBytes int) reservation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	active := s.list[s.activeIndex]
	r := reservation{target: active, offset: int64(start - active.start)}
	// Recovery ends at an empty segment, so a retired one takes at least one batch.
	if (r.offset+int64(batchBytes) > active.sizeBytes || (active.isRetired && r.offset > 0)) && s.countSpares() > 0 {
		s.activeIndex++
		r = reservation{target: s.list[s.activeIndex], openedFile: s.spareFile}
		r.target.start, s.spareFile, s.openScheduled = start, nil, false
	}
	if endOffset := r.offset + int64(batchBytes); endOffset > r.target.sizeBytes {
		r.target.sizeBytes, r.extendsFile = endOffset, true
	}
	return r
}

// markDurable records that target holds durable records up to end.
func (s *segmentSet) markDurable(target *segment, end Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target.end = end
}

// getDurableEnd returns the last durable record's segment and position.
func (s *segmentSet) getDurableEnd() (segmentNumber, Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := s.list[s.activeIndex]
	if last.end == 0 && s.activeIndex > 0 {
		last = s.list[s.activeIndex-1]
	}
	return last.number, last.end
}

// countSpares requires s.mutex.
func (s *segmentSet) countSpares() int { return len(s.list) - s.activeIndex - 1 }

// ensureSpare schedules a pre-write task unless a spare is ready or in preparation.
// With direct I/O, it also schedules the opening of a ready spare.
func (s *segmentSet) ensureSpare() {
	s.mutex.Lock()
	needed := s.countSpares() == 0 && !s.prewriteScheduled
	s.prewriteScheduled = s.prewriteScheduled || needed
	if s.directory.isDirect && s.countSpares() > 0 && !s.openScheduled {
		s.openScheduled = true
		spare := s.list[s.activeIndex+1]
		defer s.runInBackground(func() { s.openSpare(spare) })
	}
	s.mutex.Unlock()
	if !needed {
		return
	}
	s.runInBackground(func() {
		if s.postponePrewrite() {
			return
		}
		if err := s.addSegment(s.segmentBytes); err != nil && !errors.Is(err, ErrClosed) {
			s.reportFailure(fmt.Errorf("pre-write segment with size_bytes=%d: %w", s.segmentBytes, err))
		}
	})
}

// addSegment appends an empty segment of sizeBytes to the list.
func (s *segmentSet) addSegment(sizeBytes int64) error {
	s.prewriteMutex.Lock()
	defer s.prewriteMutex.Unlock()
	if s.closed.Load() {
		return ErrClosed
	}
	s.lastNumber++
	added := &segment{number: s.lastNumber, sizeBytes: sizeBytes}
	if err := s.directory.createFile(added.number.formatName(), func(file vfs.File) error { return s.writeEmptySectors(file, sizeBytes) }); err != nil {
		return err
	}
	added.fileID = s.directory.readSegmentFileID(added.number)
	// The file's name must be durable before a manifest lists it.
	if err := s.directory.sync(); err != nil {
		return err
	}
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	if err := s.replaceSegments(0, []*segment{added}); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.prewriteScheduled = false
	return nil
}

func (s *segmentSet) writeEmptySectors(file vfs.File, sizeBytes int64) error {
	if err := s.directory.configureSegment(file); err != nil {
		return err
	}
	chunkBytes := int64(prewriteChunkBytes)
	if s.directory.isDirect {
		chunkBytes = directPrewriteChunkBytes
	}
	chunk := fillWithEmptySectors(allocateBlocks(int(min(sizeBytes, chunkBytes))))
	for offset := int64(0); offset < sizeBytes; offset += chunkBytes {
		if s.closed.Load() {
			return ErrClosed
		}
		_, err := file.WriteAt(chunk[:min(sizeBytes-offset, chunkBytes)], offset)
		if err == nil && !s.directory.isDirect {
			err = file.SyncData()
		}
		if err != nil {
			return err
		}
		if s.directory.isDirect && s.isPrewriteAhead(offset) {
			time.Sleep(maxPrewritePause)
		}
	}
	return nil
}

// isPrewriteAhead reports whether a spare with writtenBytes will be ready in time without
// using the disk now. The logs of a cluster fill alike, so they would all pre-write at once.
func (s *segmentSet) isPrewriteAhead(writtenBytes int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	active := s.list[s.activeIndex]
	usedBytes := max(active.end, active.start) - active.start
	return active.sizeBytes == s.segmentBytes && s.countSpares() == 0 && float64(writtenBytes) > prewriteSpeedFactor*float64(usedBytes)
}

// replaceSegments removes the first removedCount segments and appends spares,
// in the manifest first and then in memory. It requires s.manifestMutex.
func (s *segmentSet) replaceSegments(removedCount int, spares []*segment) error {
	s.mutex.Lock()
	list := slices.Concat(s.list[removedCount:], spares)
	updated := manifest{logID: s.logID, start: list[0].start, lastLegacyNumber: s.lastLegacyNumber}
	s.mutex.Unlock()
	for _, listed := range list {
		updated.segments = append(updated.segments, listed.number)
	}
	if err := s.directory.writeManifest(updated); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.list = list
	s.activeIndex -= removedCount
	return nil
}

// truncate recycles or removes the segments whose records all end at or below before. It keeps up to spareCount spares.
func (s *segmentSet) truncate(before Position, spareCount int) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	if s.closed.Load() {
		return ErrClosed
	}
	recycled, obsolete := s.selectReleased(before, spareCount)
	releasedCount := len(recycled) + len(obsolete)
	if obsolete = append(obsolete, s.detachSpares(spareCount)...); len(recycled)+len(obsolete) == 0 {
		return nil
	}
	if err := s.replaceSegments(releasedCount, recycled); err != nil {
		return err
	}
	for _, number := range obsolete {
		if err := s.directory.removeSegment(number); err != nil {
			return err
		}
	}
	return nil
}

// selectReleased divides the leading segments that truncate may release. It
// keeps the last durable batch, from which Open learns the end position.
func (s *segmentSet) selectReleased(before Position, spareCount int) (recycled []*segment, obsolete []segmentNumber) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, released := range s.list[:s.activeIndex] {
		if released.end > before || s.list[index+1].end == 0 {
			break
		}
		if released.sizeBytes == s.segmentBytes && !released.isRetired && s.countSpares()+len(recycled) < spareCount {
			recycled = append(recycled, &segment{number: released.number, fileID: released.fileID, sizeBytes: released.sizeBytes})
		} else {
			obsolete = append(obsolete, released.number)
		}
	}
	return recycled, obsolete
}

// close returns once no other goroutine changes the directory. It interrupts a
// running pre-write task; a task that starts later does nothing.
func (s *segmentSet) close() {
	s.closed.Store(true)
	s.prewriteMutex.Lock()
	defer s.prewriteMutex.Unlock()
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	if s.spareFile != nil {
		s.spareFile.Close()
		s.spareFile = nil
	}
}
