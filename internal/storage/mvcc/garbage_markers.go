package mvcc

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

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
	keysByDueTime map[hlc.Timestamp][][]byte
	// previous is the Pebble key of the last version, and markedAt the due time of
	// the last marker for its key, or zero.
	previous []byte
	markedAt hlc.Timestamp
}

func (s *Store) newMarkerList() markerList {
	return markerList{markerSchedule: s.getMarkerSchedule(), keysByDueTime: map[hlc.Timestamp][][]byte{}}
}

// addNewestVersion starts a key. createsGarbage is set for a deletion, and for a
// version that may overwrite a flushed one.
func (l *markerList) addNewestVersion(versionKey []byte, createsGarbage bool) {
	l.previous, l.markedAt = versionKey, 0
	if createsGarbage {
		l.markPrevious()
	}
}

// addOlderVersion takes a version that the previous one overwrites. It is marked
// too, because it may be a deletion or overwrite a flushed version.
func (l *markerList) addOlderVersion(versionKey []byte) {
	l.markPrevious()
	l.previous = versionKey
	l.markPrevious()
}

func (l *markerList) markPrevious() {
	if dueAt := l.getDueTime(getVersionTimestamp(l.previous)); dueAt != l.markedAt {
		l.markedAt = dueAt
		l.keysByDueTime[dueAt] = append(l.keysByDueTime[dueAt], trimPrefix(getPrefix(l.previous)))
	}
}

// appendRows adds the markers to the arena of the sealed buffer.
func (l *markerList) appendRows(rows *arena) (run sortedRun) {
	var markerKey, encoded []byte
	for _, dueAt := range slices.Sorted(maps.Keys(l.keysByDueTime)) {
		for _, key := range l.keysByDueTime[dueAt] {
			markerKey = appendMarkerKey(markerKey[:0], dueAt, key)
			encoded = appendRow(encoded[:0], markerKey, nil)
			run = append(run, rows.appendEntry(encoded))
		}
	}
	return run
}
