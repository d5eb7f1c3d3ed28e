package mvcc

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/cpuyield"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// A marker says that a key may have garbage once the history horizon reaches the
// marker's due time, which is the end of a period. Each flush writes them for its
// overwrites and deletions. Pebble merges the markers of one key and period, so a
// collection visits each key that changed once, in key order, and no other key.
const markerDueBytes = 8

func appendMarkerKey(buffer []byte, dueAt hlc.Timestamp, key []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(keyspaceMarker)), uint64(dueAt))
	return append(append(buffer, key...), 0)
}

// SetCollectionPeriod sets the interval in which the history horizon advances.
func (s *Store) SetCollectionPeriod(period time.Duration) {
	s.markerPeriod.Store(int64(max(period, time.Microsecond)))
}

// roundDownToPeriod returns the start of the period that contains timestamp.
func roundDownToPeriod(timestamp hlc.Timestamp, period time.Duration) hlc.Timestamp {
	return hlc.MakeTimestamp(timestamp.Microseconds()-timestamp.Microseconds()%uint64(period.Microseconds()), 0)
}

// markerSchedule assigns due times. None is at or below the history horizon,
// because a running collection deletes those markers as a range.
type markerSchedule struct {
	period        time.Duration
	earliestDueAt hlc.Timestamp
}

func (s *Store) getMarkerSchedule() markerSchedule {
	schedule := markerSchedule{period: time.Duration(s.markerPeriod.Load())}
	schedule.earliestDueAt = schedule.getDueTime(s.GetHorizons().History)
	return schedule
}

func (m markerSchedule) getDueTime(timestamp hlc.Timestamp) hlc.Timestamp {
	return max(roundDownToPeriod(timestamp, m.period).Add(m.period), m.earliestDueAt)
}

// markerList collects the markers of one flush, which passes the versions in
// Pebble's order.
type markerList struct {
	markerSchedule
	rows *arena
	// marked has the address of a version for each marker, and its due time as the
	// abbreviation. It is a block of the pool.
	marked          []sortEntry
	countsByDueTime map[hlc.Timestamp]int
	// previous is the last version, and markedAt the due time of
	// the last marker for its key, or zero.
	previous sortEntry
	markedAt hlc.Timestamp
}

func (s *Store) newMarkerList(rows *arena, versionCount int) markerList {
	return markerList{markerSchedule: s.getMarkerSchedule(), rows: rows, marked: rows.pool.takeEntries(versionCount)[:0], countsByDueTime: map[hlc.Timestamp]int{}}
}

// addNewestVersion starts a key. createsGarbage is set for a deletion, and for a
// version that may overwrite a flushed one.
func (l *markerList) addNewestVersion(version sortEntry, createsGarbage bool) {
	l.previous, l.markedAt = version, 0
	if createsGarbage {
		l.markPrevious()
	}
}

// addOlderVersion takes a version that the previous one overwrites. It is marked
// too, because it may be a deletion or overwrite a flushed version.
func (l *markerList) addOlderVersion(version sortEntry) {
	l.markPrevious()
	l.previous = version
	l.markPrevious()
}

func (l *markerList) markPrevious() {
	if dueAt := l.getDueTime(getVersionTimestamp(l.rows.getKey(l.previous))); dueAt != l.markedAt {
		l.markedAt = dueAt
		l.marked = append(l.marked, sortEntry{abbreviation: uint64(dueAt), address: l.previous.address})
		l.countsByDueTime[dueAt]++
	}
}

// appendRows adds the markers to the arena of the sealed buffer, and returns them in
// a block of the pool. A counting sort by due time keeps their key order.
func (l *markerList) appendRows() sortedRun {
	nextIndexes, markerCount := map[hlc.Timestamp]int{}, 0
	for _, dueAt := range slices.Sorted(maps.Keys(l.countsByDueTime)) {
		nextIndexes[dueAt] = markerCount
		markerCount += l.countsByDueTime[dueAt]
	}
	run := l.rows.pool.takeEntries(markerCount)
	var markerKey, encoded []byte
	var yielder cpuyield.Yielder
	for group := range slices.Chunk(l.marked, prefetchCount) {
		l.rows.prefetchRows(group)
		for _, version := range group {
			dueAt := hlc.Timestamp(version.abbreviation)
			markerKey = appendMarkerKey(markerKey[:0], dueAt, trimPrefix(getPrefix(l.rows.getKey(version))))
			encoded = appendRow(encoded[:0], markerKey, nil)
			run[nextIndexes[dueAt]] = l.rows.appendEntry(encoded)
			nextIndexes[dueAt]++
		}
		yielder.YieldIfDue()
	}
	return run
}
