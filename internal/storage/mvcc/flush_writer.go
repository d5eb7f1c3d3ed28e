package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

var newestFlushedKey = appendPrefix(nil, keyspaceFormat, []byte("newest"))

// flushWriter turns a sealed buffer into tables.
type flushWriter struct {
	*Store
	view bufferView
	run  sortedRun
	// newest is the highest timestamp of a version, in Pebble or written so far.
	newest hlc.Timestamp
	tables []stagedTable
	// addedMetadata is the rows that the flush itself writes, in key order.
	addedMetadata sortedRun
	log           keyLogWriter
	rowBuffer     []byte
}

// writeTables writes a sealed buffer to synced tables. It also brings the key filter
// and the version cache up to date.
func (s *Store) writeTables(buffer *writeBuffer) (tables []stagedTable, err error) {
	buffer.sortRows(true)
	w := &flushWriter{Store: s, view: buffer.getView(), newest: hlc.Timestamp(s.newestFlushed.Load())}
	w.log = keyLogWriter{log: &s.keyLog, putRow: w.addMetadata}
	if len(w.view.runs) > 0 {
		w.run = w.view.runs[0]
	}
	if len(w.view.cleared) > 0 {
		s.versionCache.removeAllRows()
	}
	if !s.hasLostRows {
		if err := w.writeRowTables(); err != nil {
			return nil, err
		}
	}
	s.newestFlushed.Store(uint64(w.newest))
	w.log.finishRow()
	w.addMetadata(newestFlushedKey, binary.BigEndian.AppendUint64(nil, uint64(w.newest)))
	metadata := w.view.rows.sliceRun(w.run, allMetadata)
	err = w.writeTable(lowerTier, w.view.rows.mergeTwoRuns(metadata, w.addedMetadata, make([]sortEntry, len(metadata)+len(w.addedMetadata))), nil)
	return w.tables, err
}

func (w *flushWriter) addMetadata(key, value []byte) {
	w.rowBuffer = appendRow(w.rowBuffer[:0], key, value)
	w.addedMetadata = append(w.addedMetadata, w.view.rows.appendEntry(w.rowBuffer))
}

func (w *flushWriter) writeRowTables() error {
	versions, keys := w.view.rows.sliceRun(w.run, allVersions), allVersions
	for tableCount := 1 + min(int(w.view.rows.estimateRunBytes(versions))/w.tableBytes, 2*stallFactor*int(w.options.MemtableBytes)/w.tableBytes); tableCount > 0; tableCount-- {
		if keys.upper = allVersions.upper; tableCount > 1 && len(versions) > 0 {
			keys.upper = getPrefix(w.view.rows.getKey(versions[len(versions)/tableCount]))
		}
		entries := w.view.rows.sliceRun(versions, keys)
		if err := w.writeTable(upperTier, entries, w.view.cleared.listParts(keys)); err != nil {
			return err
		}
		versions, keys.lower = versions[len(entries):], keys.upper
	}
	if err := w.writeTable(lowerTier, nil, w.view.cleared.listParts(allVersions)); err != nil {
		return err
	}
	return w.writeTable(lowerTier, w.view.rows.sliceRun(w.run, allOutcomes), nil)
}

func (s *Store) loadNewestFlushed() error {
	stored, found, err := s.getValue(newestFlushedKey)
	if found && err == nil {
		var newest uint64
		newest, err = decodeUint64("the newest flushed timestamp", stored)
		s.newestFlushed.Store(newest)
	}
	return err
}

func (w *flushWriter) writeTable(target tier, entries sortedRun, cleared []bounds) error {
	if len(entries) == 0 && len(cleared) == 0 {
		return nil
	}
	writer, err := w.createTable(target, w.waitForFlushWrite)
	if err != nil {
		return err
	}
	if err = w.writeRangeDeletions(writer, cleared); err == nil {
		err = w.writeRows(writer, entries)
	}
	table, err := writer.finishTable(err)
	w.tables = append(w.tables, table)
	return err
}

func (w *flushWriter) writeRangeDeletions(writer *tableWriter, cleared []bounds) error {
	for _, keys := range cleared {
		if writer.tier == lowerTier {
			// A merge for garbage covers both tiers, so one table reports that of both.
			byteCount, err := w.estimateVersionBytes(keys)
			if err != nil {
				return err
			}
			writer.garbage.clearedBytes += byteCount
		}
		if err := writer.deleteRange(keys); err != nil {
			return err
		}
	}
	return nil
}

func (w *flushWriter) writeRows(writer *tableWriter, entries sortedRun) error {
	var previousKey []byte
	firstRows := make([]sortEntry, 0, prefetchCount)
	for group := range slices.Chunk(entries, prefetchCount) {
		w.view.rows.prefetchRows(group)
		firstRows = firstRows[:0]
		for _, entry := range group {
			r := w.view.rows.getRow(entry.address)
			key := r.getKey()
			if w.view.cleared.hidesRow(key, entry.address) {
				continue
			}
			if err := writeRow(writer, r); err != nil {
				return err
			}
			if !keyspace(key[0]).hasPointReads() {
				continue
			}
			if !bytes.Equal(getPrefix(key), getPrefix(previousKey)) {
				firstRows = append(firstRows, entry)
			} else if keyspace(key[0]) == keyspaceVersion {
				// The newer version overwrites this one, which may overwrite a flushed one.
				writer.garbage.addRows(1, getVersionTimestamp(key), getVersionTimestamp(previousKey))
			}
			previousKey = key
		}
		w.indexFirstRows(firstRows, &writer.garbage)
	}
	return nil
}

// indexFirstRows takes the newest rows of up to prefetchCount prefixes.
func (w *flushWriter) indexFirstRows(entries []sortEntry, garbage *garbageSummary) {
	if len(entries) == 0 {
		return
	}
	hashes := make([]filterHash, 0, prefetchCount)
	for _, entry := range entries {
		hashes = append(hashes, hashFilterKey(getPrefix(w.view.rows.getKey(entry))))
	}
	newMask := w.keyFilter.Load().addHashes(hashes)
	w.filterBuilder.next.addHashes(hashes)
	w.log.addHashes(hashes)
	updates := make([]cacheUpdate, 0, prefetchCount)
	for index, entry := range entries {
		r := w.view.rows.getRow(entry.address)
		key, isNewKey := r.getKey(), newMask>>index&1 != 0
		if keyspace(key[0]) != keyspaceVersion {
			continue
		}
		timestamp := getVersionTimestamp(key)
		w.newest = max(w.newest, timestamp)
		if !isNewKey && !r.isInsertion() {
			garbage.addRows(1, timestamp, timestamp)
		}
		if len(r.getValue()) == 0 {
			garbage.addRows(1, timestamp, timestamp)
		}
		// An inserted key is seldom read. If it is new to Pebble, it can be in the cache
		// only with a deletion that was collected.
		if isNewKey && r.isInsertion() && w.GetHorizons().Deletion == 0 {
			continue
		}
		isNewest := !r.isInsertion() && (isNewKey || w.isAboveFlushedRows(r))
		updates = append(updates, cacheUpdate{hashPrefix(key), r, isNewest})
	}
	w.versionCache.updateRows(updates)
}

func writeRow(writer *tableWriter, r row) error {
	if r.isTombstone() {
		return writer.deleteRow(r.getKey())
	}
	return writer.putRow(r.getKey(), r.getValue())
}
