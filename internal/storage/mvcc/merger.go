package mvcc

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// garbageSource is the source of merges that follows those of the partitions.
	garbageSource = partitionCount
	sourceCount   = partitionCount + 1
	// ingestionCostBytes is about as much work as the syncs of one merge.
	ingestionCostBytes = 64 << 10
)

// merger holds the state of the merges, which replace Pebble's compactions.
type merger struct {
	// deletionMutex covers the last check of a plan and the ingestion that drops deletions under it.
	deletionMutex sync.Mutex
	// isOutOfSpace is set if the latest merge discarded an output that would not fit the disk.
	isOutOfSpace atomic.Bool

	// mutex serializes merges and guards the fields below.
	mutex sync.Mutex
	// cursors are where the latest merge of each partition ended.
	cursors       [partitionCount][]byte
	garbageCursor []byte
	// credits are the bytes by which each source is behind its share of the merges.
	credits     [sourceCount]float64
	garbageRate float64
	pacer       bytePacer
	// summaries has those of the live tables by file name.
	summaries map[string]tableSummary
	// clearedSpanBytes caches the sizes that estimateClearedBytes has read.
	clearedSpanBytes map[clearedSpan]uint64
	// durableHorizons is the value of mergedHorizonsKey.
	durableHorizons Horizons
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
	for hasMerged := !s.hasLostRows; hasMerged && s.latch.GetContext().Err() == nil; {
		var err error
		hasMerged, err = s.mergeOnce()
		_ = s.latch.RecordError(err)
	}
}

// mergeOnce serves the source that is furthest behind its share.
func (s *Store) mergeOnce() (hasMerged bool, err error) {
	m := &s.merger
	m.mutex.Lock()
	defer m.mutex.Unlock()
	layout, plan := s.getLayout(), s.getCollectionPlan()
	if expired := s.findExpiredBounds(layout); expired.Lower != nil {
		return true, s.removeExpiredRows(expired)
	}
	garbage, err := s.estimateGarbage(layout, plan)
	if err != nil {
		return false, err
	}
	m.garbageRate = garbage.getMergeRate()
	s.counters.garbageBytes.Store(uint64(garbage.byteCount))
	s.counters.rowCount.Store(&garbage.storedRowCount)
	rates, totalRate := s.listMergeRates(layout)
	if totalRate > 0 && s.lacksSpaceForRowMerges() {
		rates, totalRate = [sourceCount]float64{metadataPartition: rates[metadataPartition]}, rates[metadataPartition]
	}
	if totalRate == 0 || s.wouldExhaustDisk() {
		return false, nil
	}
	source := m.selectSource(rates)
	m.isOutOfSpace.Store(false)
	var byteCount int
	if source == garbageSource {
		byteCount, err = s.mergeGarbage(layout, garbage)
	} else {
		byteCount, err = s.mergePartition(layout, source)
	}
	s.waitForMergeRead(ingestionCostBytes)
	for index, rate := range rates {
		m.credits[index] += float64(byteCount+ingestionCostBytes) * rate / totalRate
	}
	m.credits[source] -= float64(byteCount + ingestionCostBytes)
	return !m.isOutOfSpace.Load(), err
}

func (s *Store) listMergeRates(layout *tableLayout) (rates [sourceCount]float64, totalRate float64) {
	rates[garbageSource], totalRate = s.merger.garbageRate, s.merger.garbageRate
	for index := range partitionCount {
		rates[index] = s.getMergeRate(layout, index)
		totalRate += rates[index]
	}
	return rates, totalRate
}

// selectSource takes rates of which one is positive.
func (m *merger) selectSource(rates [sourceCount]float64) int {
	selected := -1
	for index, rate := range rates {
		if rate == 0 {
			m.credits[index] = 0
		} else if selected < 0 || m.credits[index] > m.credits[selected] {
			selected = index
		}
	}
	return selected
}

func (s *Store) mergePartition(layout *tableLayout, index int) (readBytes int, err error) {
	keys, err := s.selectMergeBounds(layout, index)
	if err != nil {
		return 0, err
	}
	step := s.newMergeStep(partitions[index].tier, layout.getMergeTarget(index))
	s.merger.cursors[index], err = step.mergeBounds(keys)
	return int(step.readBytes), err
}

// waitForMergeRead paces the merges by their input, so that garbage is not read at full speed.
func (s *Store) waitForMergeRead(byteCount int) {
	if s.options.MergesSynchronously || s.isSpaceUrgent.Load() || s.ingestion.isFlushWaiting.Load() {
		return
	}
	_, totalRate := s.listMergeRates(s.getLayout())
	if wait := s.merger.pacer.reserveBytes(byteCount, max(totalRate, minMergeBytesPerSecond)); wait > 0 {
		select {
		case <-time.After(wait):
		case <-s.ingestion.flushArrived:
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
	}
}
