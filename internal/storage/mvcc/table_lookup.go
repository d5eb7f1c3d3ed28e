package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/pointread"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// tableLookup finds the first row of the tables that is at or above a key and has its prefix. It visits
// them from the latest write to the earliest, so the first of two rows with equal keys wins. Versions arrive
// in any order, so a match does not end the search, but it excludes all tables that have only older versions.
type tableLookup struct {
	tables *tableSet
	// recording may be nil. It can cancel the lookup before a value is copied.
	recording     *Preload
	isTierSkipped [tierCount]bool
	// found is the best row so far with its logical key, or empty.
	found rowcodec.Row
	// readWait is the time that the latest findRow spent in reads of files.
	readWait time.Duration

	lookup                pointread.Lookup
	storedKey, logicalKey []byte
}

// findRow returns nil if there is no such row. The row is valid until the next call.
func (l *tableLookup) findRow(key []byte) (found rowcodec.Row, err error) {
	l.found, l.readWait = l.found[:0], 0
	intervalIndex := l.tables.layout.findKeyInterval(key)
	isVersion := rowcodec.Keyspace(key[0]) == rowcodec.KeyspaceVersion
	for source := range tierCount {
		hasKeyspace := source == lowerTier || isVersion && l.tables.layout.hasVersions(source)
		if err == nil && hasKeyspace && !l.isTierSkipped[source] {
			err = l.searchTier(source, intervalIndex, key)
		}
	}
	l.readWait += l.lookup.TakeReadWait()
	if len(l.found) == 0 {
		return nil, err
	}
	return l.found, err
}

// searchTier starts at the interval that contains key. The rows of its prefix may continue in later ones.
func (l *tableLookup) searchTier(source tier, intervalIndex int, key []byte) error {
	l.storedKey = source.appendStoredKey(l.storedKey[:0], key)
	l.lookup.SetKey(l.storedKey, rowcodec.Keyspace(key[0]) == rowcodec.KeyspaceVersion)
	l.skipOlderVersions()
	for ; ; intervalIndex++ {
		end := l.tables.layout.intervals[intervalIndex+1].lower
		for _, tableIndex := range l.tables.files.getStack(intervalIndex, source) {
			err := l.tables.files.byIndex[tableIndex].SeekRow(&l.lookup, func(storedKey, value []byte) {
				// A later row competes with the tables of its own interval, which may hide it.
				l.logicalKey = appendLogicalKey(l.logicalKey[:0], storedKey)
				if compareBoundaries(keyBoundary{key: l.logicalKey}, end) < 0 {
					l.offerRow(l.logicalKey, value)
				}
			})
			if errors.Is(err, pointread.ErrNeedsMergingIterator) {
				// Its tombstones hide no row of the later tables, so found stays valid.
				return l.searchWithIterator(source, key)
			} else if err != nil {
				return err
			}
		}
		isFinal := len(l.found) > 0 && compareBoundaries(keyBoundary{key: l.found.GetKey()}, end) < 0
		if isFinal || !bytes.Equal(rowcodec.GetPrefix(end.key), rowcodec.GetPrefix(key)) {
			return nil
		}
	}
}

// searchWithIterator is searchTier by Pebble, which applies tombstones but loads whole filters.
func (l *tableLookup) searchWithIterator(source tier, key []byte) error {
	iterator, err := l.tables.newPointIterator(source)
	if err != nil {
		return err
	}
	if iterator.SeekPrefixGE(key) {
		var value []byte
		value, err = iterator.ValueAndErr()
		l.offerRow(iterator.Key(), value)
	}
	l.readWait += iterator.Stats().InternalStats.BlockReadDuration
	return cmp.Or(err, iterator.Close())
}

func (l *tableLookup) offerRow(key, value []byte) {
	if l.recording.IsCancelled() || len(l.found) > 0 && bytes.Compare(l.found.GetKey(), key) <= 0 {
		return
	}
	l.recording.observeValue(len(value))
	if !l.recording.IsCancelled() {
		l.found = rowcodec.AppendRow(l.found[:0], key, value)
		l.skipOlderVersions()
	}
}

func (l *tableLookup) skipOlderVersions() {
	if len(l.found) > 0 && rowcodec.Keyspace(l.found.GetKey()[0]) == rowcodec.KeyspaceVersion {
		l.lookup.SkipVersionsBelow(rowcodec.GetVersionTimestamp(l.found.GetKey()))
	}
}
