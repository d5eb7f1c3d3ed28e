package mvcc

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

const (
	// garbageSource and sweepSource are the sources of merges that follow those of the sections.
	garbageSource = sectionCount
	sweepSource   = sectionCount + 1
	sourceCount   = sectionCount + 2
	// ingestionCostBytes is about as much work as the syncs of one merge.
	ingestionCostBytes = 64 << 10
	// Each ingestion also lists all tables. That limits the frequency of small merges in a large store.
	listingCostBytesPerTable = 32
)

// merger holds the state of the merges, which replace Pebble's compactions.
type merger struct {
	// deletionMutex covers the last check of a plan and the ingestion that drops deletions under it.
	deletionMutex sync.Mutex
	// isOutOfSpace is set if the latest merge discarded an output that would not fit the disk.
	isOutOfSpace atomic.Bool
	oversized    oversizedKeys
	// hasSkippedKey is set if a merge of the latest round began at an oversized key.
	hasSkippedKey atomic.Bool

	// durableHorizons is the value of mergedHorizonsKey. Store.installMutex guards it.
	durableHorizons Horizons

	// mutex serializes the rounds of merges and guards the fields below.
	mutex sync.Mutex
	// cursors are where the latest merge of each section ended.
	cursors       [sectionCount][]byte
	garbageCursor []byte
	// credits are the bytes by which each source is behind its share of the merges.
	credits                [sourceCount]float64
	garbageRate, sweepRate float64
	// isSuspended is set for a source that has reached an oversized key, until the next request for merges.
	isSuspended [sourceCount]bool
	sweep       sweepState
	// pacers has one element for each merge of a round.
	pacers [maxConcurrentMergeCount]bytePacer
	// clearedSpanBytes caches the sizes that estimateClearedBytes has read.
	clearedSpanBytes map[clearedSpan]uint64
}

// requestMerges follows any event that may make a merge due.
func (s *Store) requestMerges() {
	if s.options.MergesSynchronously {
		s.mergeTask.run()
	} else {
		s.mergeTask.requestRun()
	}
}

func (s *Store) mergeWhileDue() {
	s.merger.mutex.Lock()
	clear(s.merger.isSuspended[:])
	s.merger.mutex.Unlock()
	for hasMerged := !s.hasLostRows; hasMerged && s.latch.GetContext().Err() == nil; {
		var err error
		hasMerged, err = s.mergeOnce()
		_ = s.latch.RecordError(err)
	}
}

// mergeOnce runs one round, for the source that is furthest behind its share and for those that can run beside it.
func (s *Store) mergeOnce() (hasMerged bool, err error) {
	m := &s.merger
	m.mutex.Lock()
	defer m.mutex.Unlock()
	layout, plan := s.getLayout(), s.getCollectionPlan()
	if expired := s.findExpiredBounds(layout); expired.Lower != nil {
		return true, s.removeExpiredRows(expired)
	}
	if err := s.updateOversizedKeys(plan); err != nil {
		return false, err
	}
	garbage, err := s.estimateGarbage(layout, plan)
	if err != nil {
		return false, err
	}
	sweep, err := s.selectSweepStep(layout, plan)
	if err != nil {
		return false, err
	}
	m.garbageRate, m.sweepRate = garbage.getMergeRate(s.isSpaceUrgent.Load()), sweep.getMergeRate(layout)
	s.counters.garbageBytes.Store(uint64(garbage.byteCount))
	s.counters.rowCount.Store(&garbage.storedRowCount)
	rates, totalRate := s.listMergeRates(layout)
	if totalRate > 0 && s.lacksSpaceForRowMerges() {
		rates, totalRate = [sourceCount]float64{metadataSection: rates[metadataSection]}, rates[metadataSection]
	}
	if totalRate == 0 || s.wouldExhaustDisk() {
		return false, nil
	}
	m.isOutOfSpace.Store(false)
	m.hasSkippedKey.Store(false)
	var readBytes [sourceCount]int
	sources := m.rankSources(rates)
	switch sources[0] {
	case garbageSource:
		sources = sources[:1]
		readBytes[garbageSource], err = s.mergeGarbage(layout, garbage)
	case sweepSource:
		sources = sources[:1]
		readBytes[sweepSource], err = s.runSweepStep(layout, sweep)
	default:
		sources, readBytes, err = s.mergeSections(layout, sources, s.getMaxMergeCount(totalRate))
	}
	fixedCostBytes := ingestionCostBytes + listingCostBytesPerTable*len(layout.tables)
	s.waitForMergeRead(&m.pacers[0], s.ingestionLocks[upperTier], plan, fixedCostBytes)
	for _, source := range sources {
		costBytes := float64(readBytes[source] + fixedCostBytes)
		for index, rate := range rates {
			m.credits[index] += costBytes * rate / totalRate
		}
		m.credits[source] -= costBytes
		m.isSuspended[source] = m.hasSkippedKey.Load() && readBytes[source] == 0
	}
	return !m.isOutOfSpace.Load(), err
}

func (s *Store) listMergeRates(layout *tableLayout) (rates [sourceCount]float64, totalRate float64) {
	rates[garbageSource], rates[sweepSource] = s.merger.garbageRate, s.merger.sweepRate
	for index := range sectionCount {
		rates[index] = s.getMergeRate(layout, index)
	}
	for index := range rates {
		if s.merger.isSuspended[index] {
			rates[index] = 0
		}
		totalRate += rates[index]
	}
	return rates, totalRate
}

// rankSources takes rates of which one is positive. It returns their sources, the
// one that is furthest behind its share first.
func (m *merger) rankSources(rates [sourceCount]float64) (sources []int) {
	for index, rate := range rates {
		if rate == 0 {
			m.credits[index] = 0
		} else {
			sources = append(sources, index)
		}
	}
	slices.SortStableFunc(sources, func(left, right int) int { return cmp.Compare(m.credits[right], m.credits[left]) })
	return sources
}

// waitForMergeRead ends early if a flush needs lock. plan is the one with which the merge began.
func (s *Store) waitForMergeRead(pacer *bytePacer, lock *ingestionLock, plan *collectionPlan, byteCount int) {
	if s.options.MergesSynchronously || s.isSpaceUrgent.Load() || lock.isFlushWaiting() {
		return
	}
	layout := s.getLayout()
	_, totalRate := s.listMergeRates(layout)
	// One piece per second bounds how long a merge overlooks a full disk or a higher rate.
	bytesPerSecond := max(totalRate*s.getMergeShare(layout), s.getMinMergeRate(), tablefs.PieceBytes)
	if plan != s.collectionPlan.Load() {
		// Only the next round sees the garbage of the new plan.
		bytesPerSecond = max(bytesPerSecond, minMergeBytesPerSecond)
	}
	if wait := pacer.reserveBytes(byteCount, bytesPerSecond); wait > 0 {
		select {
		case <-time.After(wait):
		case <-lock.flushArrived:
		case <-s.latch.GetContext().Done():
		}
	}
}

// wouldExhaustDisk reports that the disk is nearly full and that a reader pins the inputs
// of earlier merges, so that more merges would only take space. A backlog has priority.
func (s *Store) wouldExhaustDisk() bool {
	return s.isSpaceUrgent.Load() && s.getMergeBacklog() == 0 && s.countPinnedTableBytes() > min(s.options.MemtableBytes, s.readFreeBytes())
}

// SetSpaceUrgent tells the store whether the disk is nearly full. It then merges without
// pacing. The caller repeats the call periodically, which resumes merges that have paused.
func (s *Store) SetSpaceUrgent(isUrgent bool) {
	s.fs.SetSpaceUrgent(isUrgent)
	if wasUrgent := s.isSpaceUrgent.Swap(isUrgent); (isUrgent || wasUrgent) && !s.options.MergesSynchronously {
		s.mergeTask.requestRun()
		s.filterTask.requestRun()
	}
}
