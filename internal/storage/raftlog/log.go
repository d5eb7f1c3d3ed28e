package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/limits"
)

const (
	// DefaultSegmentBytes is the segment size when Options.SegmentBytes is zero.
	DefaultSegmentBytes = 16 << 20
	// MaxRecordBytes is the size limit of one record.
	MaxRecordBytes = limits.MaxLogRecordBytes

	maxRetainedBufferBytes = 4 << 20
)

var (
	// ErrCorrupt marks damage that a power loss cannot explain.
	ErrCorrupt = errors.New("log is corrupt")
	// ErrClosed is returned by Sync and Truncate after Close.
	ErrClosed = errors.New("log is closed")
)

// Position is the end offset of a record in the log. It increases across
// segments and restarts. It counts headers and the padding of each Sync to a
// 4 KiB block, so the difference of two Positions measures disk space.
type Position uint64

// Options configures a Log.
type Options struct {
	// Directory holds the log's files. Open creates it.
	Directory string
	// FS is the file system; nil selects the operating system's.
	FS vfs.FS
	// PreferDirectIO bypasses the page cache if FS is nil and the file system
	// supports it. An AsyncWriter requires that.
	PreferDirectIO bool
	// SegmentBytes is rounded up to 4 KiB; zero selects DefaultSegmentBytes.
	SegmentBytes int
	// RunInBackground runs a task that pre-writes a segment, now or at any
	// later time; nil starts a goroutine.
	RunInBackground func(func())
	// ReadDiskUsage describes the log's disk. With nil, or after an error, its space counts as unlimited.
	ReadDiskUsage func() (vfs.DiskUsage, error)
	// ReadFileID returns a value that differs between a file and its copies; nil
	// selects the function of that name.
	ReadFileID func(path string) uint64
	// ReadChangeTime returns a value that each change of a file alters; nil selects the
	// operating system's ctime.
	ReadChangeTime func(path string) int64
	// SharedMemory keeps the log's last batch for the next process; nil selects /dev/shm.
	SharedMemory SharedMemory
	// HostStorage keeps the record of the log's latest run; nil selects $CACHE_DIRECTORY, or else /var/tmp.
	HostStorage HostStorage
	// HostAddress tells a machine from its clones, if HostStorage is nil.
	HostAddress string
	// PreviousRunID is the latest argument of RecordRun that the log's volume has, or zero.
	PreviousRunID uint64
	// InheritedEnds maps the ID of each run before that one to the lowest end at which a later run started.
	InheritedEnds map[uint64]Position
}

// Log is an append-only sequence of records.
type Log struct {
	segments                        *segmentSet
	sharedMemory                    SharedMemory
	hostStorage                     HostStorage
	continuity                      Continuity
	isSuperseded, isBehindRunRecord bool
	// sharedWordMask is zero or unrecordedRunMask.
	sharedWordMask uint64
	// These fields are nil until StartRun.
	endMarker         *endMarker
	sharedWord        *atomic.Uint64
	releaseSharedWord func() error
	// runRecord is nil until RecordRun.
	runRecord RunRecordWriter

	// The sync in progress owns these fields.
	write      Write
	file       vfs.File
	fileNumber segmentNumber
	durableEnd Position
	lastBatch  batchID
	freeBuffer []byte

	// mutex guards the fields below. It is never held during I/O.
	mutex      sync.Mutex
	batch      []byte // the records since the last Sync
	batchStart Position
	end        Position
	failure    error
}

// Open passes the retained records to replay in order and returns the log.
// A record is valid only during its call. The records are durable when Open returns; if it
// returns an error, the caller must discard them.
func Open(options Options, replay func(record []byte) error) (*Log, error) {
	if options.SegmentBytes < 0 {
		return nil, fmt.Errorf("open log: segment_bytes=%d is negative", options.SegmentBytes)
	}
	options.SegmentBytes = roundUpToBlock(cmp.Or(options.SegmentBytes, DefaultSegmentBytes))
	if options.FS == nil {
		options.FS = vfs.Default
	} else {
		options.PreferDirectIO = false
	}
	if options.RunInBackground == nil {
		options.RunInBackground = func(task func()) { go task() }
	}
	if options.ReadFileID == nil {
		options.ReadFileID = ReadFileID
	}
	if options.ReadChangeTime == nil {
		options.ReadChangeTime = readChangeTime
	}
	if options.SharedMemory == nil {
		options.SharedMemory = systemSharedMemory
	}
	if options.HostStorage == nil {
		options.HostStorage = getSystemHostStorage(options.Directory, options.HostAddress)
	}
	log, err := recoverLog(options, replay)
	if err != nil {
		return nil, fmt.Errorf("open log in directory=%q: %w", options.Directory, err)
	}
	log.segments.ensureSpare()
	return log, nil
}

func recoverLog(options Options, replay func(record []byte) error) (*Log, error) {
	d := directory{fs: options.FS, path: options.Directory, readFileID: options.ReadFileID, readChangeTime: options.ReadChangeTime}
	marked, isCopy, err := d.readEndMarker()
	if err != nil {
		return nil, err
	}
	var recovered *recovery
	m, err := loadManifest(d)
	if err == nil {
		d.isDirect = options.PreferDirectIO && supportsDirectIO(d.getPath(manifestName))
		recovered, err = recoverSegments(d, m, int64(options.SegmentBytes), replay)
	}
	if err == nil {
		err = marked.checkEnd(d, recovered.end, isCopy)
	}
	if isCopy && errors.Is(err, ErrCorrupt) {
		return nil, fmt.Errorf("%w: %s", ErrIncompleteCopy, err.Error())
	} else if err != nil {
		return nil, err
	}
	log := &Log{
		sharedMemory: options.SharedMemory, hostStorage: options.HostStorage,
		durableEnd: recovered.end, lastBatch: recovered.lastBatches[1], end: recovered.end, batchStart: recovered.nextStart,
	}
	log.segments = &segmentSet{
		directory:        d,
		logID:            m.logID,
		lastLegacyNumber: m.lastLegacyNumber,
		segmentBytes:     int64(options.SegmentBytes),
		runInBackground:  options.RunInBackground,
		readFreeBytes:    options.readFreeBytes,
		reportFailure:    func(err error) { log.recordFailure(err) },
		list:             recovered.segments,
		activeIndex:      recovered.activeIndex,
	}
	if log.continuity, err = log.checkContinuity(recovered.lastBatches, options.PreviousRunID, options.InheritedEnds); err != nil {
		return nil, err
	}
	if len(m.segments) == 0 {
		// An empty segment grows until the first spare is ready, so Open pre-writes nothing.
		return log, log.segments.addSegment(0)
	}
	log.segments.lastNumber = slices.Max(m.segments)
	if log.segments.lastNumber == m.lastLegacyNumber {
		// The next batch goes to a new segment. The next Open removes the unlisted spares.
		log.segments.list = log.segments.list[:recovered.activeIndex+1]
		return log, log.segments.addSegment(log.segments.segmentBytes)
	}
	return log, nil
}

// Append copies record into the next batch and returns its end position. It
// does no I/O. A record above MaxRecordBytes makes every later Sync fail.
func (l *Log) Append(record []byte) Position {
	if len(record) > MaxRecordBytes {
		l.recordFailure(fmt.Errorf("record_bytes=%d exceeds max_record_bytes=%d", len(record), MaxRecordBytes))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil {
		// No Sync will reach this position, so the record need not be kept.
		l.end++
		return l.end
	}
	l.batch = appendRecord(l.batch, record)
	l.end = l.batchStart + Position(len(l.batch))
	return l.end
}

// GetEndPosition returns the position of the last record, durable or not.
func (l *Log) GetEndPosition() Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.end
}

// Truncate releases the records that end at or below before. It recycles whole
// segments only, so Open may still replay some of them. It blocks on I/O when
// it releases a segment, and an I/O error makes every later Sync fail.
func (l *Log) Truncate(before Position) error {
	return l.truncateSegments(before, l.segments.limitSpareCount())
}

// ReleaseSpares removes all spare segments but one. It blocks and fails like Truncate.
func (l *Log) ReleaseSpares() error { return l.truncateSegments(0, 1) }

func (l *Log) truncateSegments(before Position, spareCount int) error {
	if err := l.segments.truncate(before, spareCount); err != nil {
		err = fmt.Errorf("truncate log before position=%d: %w", before, err)
		l.recordFailure(err)
		return err
	}
	return nil
}

// Close releases the log's files. It discards the records since the last Sync.
func (l *Log) Close() error {
	l.recordFailure(ErrClosed)
	l.segments.close()
	return errors.Join(l.closeRun(), l.closeFile())
}

func (l *Log) closeFile() error {
	file := l.file
	if file == nil {
		return nil
	}
	l.file = nil
	return file.Close()
}

// recordFailure keeps the first error for every later Sync.
func (l *Log) recordFailure(err error) (isFirst bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isFirst = l.failure == nil; isFirst {
		l.failure = err
	}
	return isFirst
}
