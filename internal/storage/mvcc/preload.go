package mvcc

import (
	"cmp"
	"sync/atomic"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/sstwriter"
)

const (
	// Preloading starts once the mean lookup in Pebble waits slowReadWait for blocks,
	// and ends below fastReadWait. A block from the page cache takes about 10 µs.
	slowReadWait = 50 * time.Microsecond
	fastReadWait = 20 * time.Microsecond
	// maxSampledWait keeps one descheduled thread from looking like a disk.
	maxSampledWait = 2 * time.Millisecond
	// readWaitWindow is the number of lookups that the mean covers.
	readWaitWindow = 64
	// maxRunningPreloads bounds the threads that wait for the disk.
	maxRunningPreloads = 32
	// maxPendingPreloads bounds those and the ones that wait for a thread, each of which holds a request.
	maxPendingPreloads = 4096
)

// readWaitMonitor decides whether reads of Pebble's tables are worth a preload.
// Pebble has no read that fails on a cache miss, so it goes by the recent waits.
// A lost update only drops a sample.
type readWaitMonitor struct {
	meanWait atomic.Int64
	isSlow   atomic.Bool
}

func (m *readWaitMonitor) addSample(wait time.Duration) {
	mean := time.Duration(m.meanWait.Load())
	mean += (min(wait, maxSampledWait) - mean) / readWaitWindow
	m.meanWait.Store(int64(mean))
	if wasSlow := m.isSlow.Load(); wasSlow && mean < fastReadWait || !wasSlow && mean > slowReadWait {
		m.isSlow.Store(!wasSlow)
	}
}

// observeScan adds the mean wait of the blocks that missed the cache.
func (m *readWaitMonitor) observeScan(tiers []*tierIterator) {
	var wait time.Duration
	var missedBytes uint64
	for _, iterator := range tiers {
		stats := iterator.Stats().InternalStats
		wait, missedBytes = wait+stats.BlockReadDuration, missedBytes+stats.BlockBytes-stats.BlockBytesInCache
	}
	m.addSample(wait / time.Duration(1+missedBytes/sstwriter.DataBlockBytes))
}

// MeasureReadStall is as in tablefs.FS.
func (s *Store) MeasureReadStall(now time.Duration) time.Duration { return s.fs.MeasureReadStall(now) }

// Preload performs the reads of one request off the event loop, so that they do
// not wait for the disk when the loop repeats them. It affects no result.
type Preload struct {
	// ShouldCancel may be set. Run calls it before it copies a value from a table, and ends if it returns true.
	ShouldCancel func(valueBytes int) bool
	isCancelled  bool
	// MaxRowBytes is the size of the rows above which Run reads no further key; 0 is parakvv1.MaxReadBytes.
	MaxRowBytes int

	store *Store
	// keys are Pebble keys of versions.
	keys  [][]byte
	reads []func(*Session)
	// rows holds the results of Session.seekTables for the tables of flushGeneration.
	rows            map[string]rowcodec.Row
	flushGeneration uint64
	rowBytes        int
	scans           []recordedScan
	scanBytes       int
}

// NeedsPreloads reports whether reads of flushed rows are likely to wait for the disk. It is false
// at maxPendingPreloads, so the loop then waits itself, and takes requests only as fast as the disk reads.
func (s *Session) NeedsPreloads() bool {
	isCold := s.store.readWait.isSlow.Load() || s.store.exceedsPageCache()
	return isCold && s.store.pendingPreloadCount.Load() < maxPendingPreloads || s.store.options.ForcesPreloads
}

// exceedsPageCache does not depend on the recent waits. Their mean is low whenever the busy
// keys are in memory, although each other key would stop the event loop.
func (s *Store) exceedsPageCache() bool { return s.getLayout().byteCount > s.options.PageCacheBytes }

// PlanGet adds a Get to preload, unless memory has its result.
func (s *Session) PlanGet(preload *Preload, key []byte, at hlc.Timestamp) {
	s.keyBuffer = rowcodec.AppendVersionKey(s.keyBuffer[:0], key, at)
	s.isPlanning, s.needsTables = true, s.store.options.ForcesPreloads
	s.findRow(s.keyBuffer)
	if s.isPlanning = false; s.needsTables {
		preload.store, preload.keys = s.store, append(preload.keys, copyBytes(s.keyBuffer))
	}
}

// PlanValidation adds the reads of FindNewerKey to preload. It keeps no reference to spans.
func (s *Session) PlanValidation(preload *Preload, spans []kv.Span, after hlc.Timestamp) {
	var scanned []kv.Span
	for _, span := range spans {
		if isPointSpan(span) {
			s.PlanGet(preload, span.Start, hlc.MaxTimestamp)
		} else {
			scanned = append(scanned, span)
		}
	}
	if len(scanned) > 0 {
		cloned := kv.CloneSpans(scanned)
		s.PlanRead(preload, func(session *Session) {
			for _, span := range cloned {
				session.FindNewerKey(MakeUnlimitedPiece(), span, after)
			}
		})
	}
}

// PlanRead adds any other read to preload. Its scans are recorded, and its other blocks wait in the caches.
func (s *Session) PlanRead(preload *Preload, read func(*Session)) {
	preload.store, preload.reads = s.store, append(preload.reads, read)
}

// IsEmpty reports whether nothing was planned.
func (p *Preload) IsEmpty() bool { return p.store == nil }

// Run blocks until the reads are done. It panics as a Session does.
func (p *Preload) Run() {
	p.store.pendingPreloadCount.Add(1)
	defer p.store.pendingPreloadCount.Add(-1)
	p.store.preloadSlots <- struct{}{}
	defer func() { <-p.store.preloadSlots }()
	session := p.store.NewSession()
	defer session.Close()
	p.rows, p.flushGeneration = make(map[string]rowcodec.Row, len(p.keys)), p.store.flushGeneration.Load()
	session.recording = p
	for index := 0; index < len(p.keys) && !p.isCancelled && p.rowBytes <= cmp.Or(p.MaxRowBytes, parakvv1.MaxReadBytes); index++ {
		if index%maxPrefetchedKeyCount == 0 {
			p.store.prefetchVersions(p.keys[index+1 : min(index+maxPrefetchedKeyCount, len(p.keys))])
		}
		session.isPrefetched = index%maxPrefetchedKeyCount != 0
		session.findRow(p.keys[index])
	}
	session.recording, session.isPrefetched, session.scanRecorder = nil, false, p
	for _, read := range p.reads {
		read(session)
	}
}

// IsCancelled reports whether ShouldCancel has ended Run. p may be nil.
func (p *Preload) IsCancelled() bool { return p != nil && p.isCancelled }

func (p *Preload) observeValue(valueBytes int) {
	if p != nil && p.ShouldCancel != nil && p.ShouldCancel(valueBytes) {
		p.isCancelled = true
	}
}

func (p *Preload) recordRow(key []byte, found rowcodec.Row) {
	p.rows[string(key)], p.rowBytes = copyBytes(found), p.rowBytes+len(found)
}

// UsePreload lets the session's reads take rows from a finished preload, or from none.
func (s *Session) UsePreload(preload *Preload) { s.preload = preload }

// BindPreload returns read as a function that uses the session's present preload at any later time.
func (s *Session) BindPreload(read func()) func() {
	preload := s.preload
	if preload == nil {
		return read
	}
	return func() {
		defer s.UsePreload(s.preload)
		s.UsePreload(preload)
		read()
	}
}

// findPreloadedRow is valid until the next flush. Merges drop only what no valid read selects.
func (s *Session) findPreloadedRow(key []byte) (found rowcodec.Row, isKnown bool) {
	if s.preload != nil && s.preload.flushGeneration%2 == 0 && s.preload.flushGeneration == s.store.flushGeneration.Load() {
		found, isKnown = s.preload.rows[string(key)]
	}
	return found, isKnown
}
