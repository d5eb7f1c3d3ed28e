package mvcc

import "github.com/cockroachdb/pebble/v2"

const (
	// maxStoredBytesPerKey decides whether a store is worth scanning for a filter.
	maxStoredBytesPerKey = 128
	// filterSleepFactor limits the scan to half of a core.
	filterSleepFactor = 1
)

// loadKeyFilter adds the prefixes that Pebble has; flushes add the later ones. It
// gives up if the store is too large for the filter, which bounds the scan.
func (s *Store) loadKeyFilter() (err error) {
	estimatedKeyCount := int(s.tableBytes.Load() / maxStoredBytesPerKey)
	resumeKey := allOutcomes.lower
	for estimatedKeyCount <= s.keyFilter.capacityWords*maxKeysPerWord && resumeKey != nil && err == nil && !s.background.isStopped() {
		resumeKey, err = s.addKeysToFilter(resumeKey, estimatedKeyCount)
	}
	s.keyFilter.finishLoading(resumeKey == nil && err == nil)
	return err
}

// addKeysToFilter returns where to resume, or nil at the end. It stops at each new
// table generation, so that a long scan keeps no compacted tables on the disk.
func (s *Store) addKeysToFilter(lower []byte, estimatedKeyCount int) (resumeKey []byte, err error) {
	generation := s.tableGeneration.Load()
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: allVersions.upper})
	if err != nil {
		return nil, err
	}
	hashes, pace := make([]uint64, 0, prefetchCount), pacer{sleepFactor: filterSleepFactor}
	for valid := iterator.First(); valid; valid = iterator.NextPrefix() {
		if hashes = append(hashes, hashPrefix(iterator.Key()).hash); len(hashes) < cap(hashes) {
			continue
		}
		_, isDropped := s.keyFilter.addHashes(hashes, estimatedKeyCount/2)
		if hashes = hashes[:0]; isDropped {
			break
		}
		if pace.sleepIfDue(); s.tableGeneration.Load() != generation || s.background.isStopped() {
			resumeKey = copyBytes(getPrefix(iterator.Key()))
			break
		}
	}
	s.keyFilter.addHashes(hashes, 0)
	return resumeKey, iterator.Close()
}

// reloadKeyFilter rebuilds a filter that keys have filled which were collected since.
func (s *Store) reloadKeyFilter() error {
	maxRowCount := uint64(s.keyFilter.capacityWords * keysPerWord)
	if s.keyFilter.readableStages.Load() != nil || uint64(s.tableBytes.Load()/maxStoredBytesPerKey) > maxRowCount {
		return nil
	}
	levels, err := s.db.SSTables(pebble.WithProperties())
	var rowCount uint64
	for _, tables := range levels {
		for _, table := range tables {
			rowCount += table.Properties.NumEntries
		}
	}
	if err != nil || rowCount > maxRowCount {
		return err
	}
	// Otherwise a flush could add its keys before the reset and its tables after the scan.
	s.flushMutex.Lock()
	isReset := s.keyFilter.resetIfDropped()
	s.flushMutex.Unlock()
	if !isReset {
		return nil
	}
	return s.loadKeyFilter()
}
