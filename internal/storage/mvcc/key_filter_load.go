package mvcc

const (
	// maxStoredBytesPerKey decides whether a store is worth scanning for a filter.
	maxStoredBytesPerKey = 128
	minStoredBytesPerKey = 16
	// filterSleepFactor limits the scan to half of a core.
	filterSleepFactor = 1
)

// loadKeyFilter adds the prefixes that Pebble has; flushes add the later ones. It
// gives up if the store is too large for the filter, which bounds the scan.
func (s *Store) loadKeyFilter() (err error) {
	estimatedKeyCount := int(s.getLayout().byteCount / maxStoredBytesPerKey)
	remaining := []bounds{allOutcomes, allVersions}
	for estimatedKeyCount <= s.keyFilter.capacityWords*maxKeysPerWord && len(remaining) > 0 && err == nil && !s.background.isStopped() {
		if remaining[0].lower, err = s.addKeysToFilter(remaining[0], estimatedKeyCount); remaining[0].lower == nil {
			remaining = remaining[1:]
		}
	}
	s.keyFilter.finishLoading(len(remaining) == 0 && err == nil)
	return err
}

// addKeysToFilter returns where to resume, or nil at the end. It stops at each new
// set of tables, so that a long scan keeps no merged tables on the disk.
func (s *Store) addKeysToFilter(keys bounds, estimatedKeyCount int) (resumeKey []byte, err error) {
	view := &storeView{latch: s.latch, tables: s.pinTables()}
	defer view.closeView()
	hashes, pace := make([]uint64, 0, prefetchCount), pacer{sleepFactor: filterSleepFactor}
	err = view.iterateBounds(keys, func(iterator *mergedIterator) error {
		for valid := iterator.First(); valid; valid = iterator.NextPrefix() {
			if hashes = append(hashes, hashPrefix(iterator.Key()).hash); len(hashes) < cap(hashes) {
				continue
			}
			_, isDropped := s.keyFilter.addHashes(hashes, estimatedKeyCount/2)
			if hashes = hashes[:0]; isDropped {
				break
			}
			if pace.sleepIfDue(); s.tables.Load() != view.tables || s.background.isStopped() {
				resumeKey = copyBytes(getPrefix(iterator.Key()))
				break
			}
		}
		return nil
	})
	s.keyFilter.addHashes(hashes, 0)
	return resumeKey, err
}

// reloadKeyFilter rebuilds a filter that keys have filled which were collected since.
func (s *Store) reloadKeyFilter() error {
	maxRowCount := uint64(s.keyFilter.capacityWords * keysPerWord)
	if s.hasLostRows || s.keyFilter.readableStages.Load() != nil || s.getLayout().byteCount/minStoredBytesPerKey > maxRowCount {
		return nil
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
