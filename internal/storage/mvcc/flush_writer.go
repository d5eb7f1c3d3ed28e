package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/sstwriter"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

var newestFlushedKey = rowcodec.AppendPrefix(nil, rowcodec.KeyspaceFormat, []byte("newest"))

// metadataKeyspace is the end of rowcodec.AllMetadata.
var metadataKeyspace = rowcodec.MakeBounds(rowcodec.KeyspaceMetadata, kv.Span{})

// flushWriter turns a sealed buffer into tables.
type flushWriter struct {
	*Store
	rows writebuffer.SortedRows
	// newest is the highest timestamp of a version, in Pebble or written so far.
	newest hlc.Timestamp
	// expectsOlderVersions is set if an Ingestion may add what the rows overwrite.
	expectsOlderVersions bool
	tables               []stagedTable
	// addedMetadata is the rows that the flush itself writes, in key order.
	addedMetadata writebuffer.SortedRows
	log           keyLogWriter
	rowBuffer     []byte
}

// writeTables writes a sealed buffer to synced tables. It also brings the key filter
// and the version cache up to date.
func (s *Store) writeTables(buffer *writebuffer.Buffer) (tables []stagedTable, err error) {
	w := &flushWriter{Store: s, rows: buffer.SortAllRows(), newest: hlc.Timestamp(s.newestFlushed.Load())}
	w.log = keyLogWriter{log: &s.keyLog, putRow: w.addMetadata}
	w.addedMetadata, w.expectsOlderVersions = w.rows.SelectNoRows(), s.incompleteFlushCount.Add(-1) >= 0
	if w.rows.HasClearedSpans() {
		s.versionCache.removeAllRows()
	}
	if s.hasLostRows {
		// An ingestion may read the tables that it overlaps, and those of the other keyspaces may be damaged.
		err = w.writeTable(lowerTier, w.rows.SelectRows(metadataKeyspace), nil)
		return w.tables, err
	}
	if err := w.writeRowTables(); err != nil {
		return nil, err
	}
	s.raiseNewestFlushed(w.newest)
	w.log.finishRow()
	w.addMetadata(newestFlushedKey, binary.BigEndian.AppendUint64(nil, uint64(w.newest)))
	err = w.writeMetadataTables(w.rows.SelectRows(rowcodec.AllMetadata).MergeRows(w.addedMetadata))
	return w.tables, err
}

// writeMetadataTables separates checkpoints from the key log, which would keep their file long after their replacement.
func (w *flushWriter) writeMetadataTables(rows writebuffer.SortedRows) error {
	replaceable := rows.SelectRows(metadataKeyspace)
	if replaceable.EstimateBytes() < sstwriter.DataBlockBytes {
		return w.writeTable(lowerTier, rows, nil)
	}
	if err := w.writeTable(lowerTier, rows.SelectRows(rowcodec.Bounds{Lower: rowcodec.AllMetadata.Lower, Upper: metadataKeyspace.Lower}), nil); err != nil {
		return err
	}
	return w.writeTable(lowerTier, replaceable, nil)
}

func (w *flushWriter) addMetadata(key, value []byte) {
	w.rowBuffer = rowcodec.AppendRow(w.rowBuffer[:0], key, value)
	w.addedMetadata.AppendRow(w.rowBuffer)
}

func (w *flushWriter) writeRowTables() error {
	versions, keys := w.rows.SelectRows(rowcodec.AllVersions), rowcodec.AllVersions
	for tableCount := 1 + min(int(versions.EstimateBytes())/w.tableBytes, 2*stallFactor*int(w.options.MemtableBytes)/w.tableBytes); tableCount > 0; tableCount-- {
		if keys.Upper = rowcodec.AllVersions.Upper; tableCount > 1 && versions.CountRows() > 0 {
			keys.Upper = rowcodec.GetPrefix(versions.GetKey(versions.CountRows() / tableCount))
		}
		if err := w.writeTable(upperTier, versions.SelectRows(keys), w.rows.ListClearedSpans(keys)); err != nil {
			return err
		}
		versions, keys.Lower = versions.SelectRows(rowcodec.Bounds{Lower: keys.Upper, Upper: rowcodec.AllVersions.Upper}), keys.Upper
	}
	if err := w.writeTable(lowerTier, w.rows.SelectNoRows(), w.rows.ListClearedSpans(rowcodec.AllVersions)); err != nil {
		return err
	}
	if err := w.writeTable(lowerTier, w.rows.SelectRows(rowcodec.AllChanges), nil); err != nil {
		return err
	}
	return w.writeTable(lowerTier, w.rows.SelectRows(rowcodec.AllOutcomes), nil)
}

// writeMiddleTierDeletions hides the cleared spans of a sealed buffer in the middle tiers that have them.
// It requires the locks of all tiers, because a merge could otherwise move rows into another one.
func (s *Store) writeMiddleTierDeletions(buffer *writebuffer.Buffer) ([]stagedTable, error) {
	if !buffer.HasClearedSpans() {
		return nil, nil
	}
	w, layout := &flushWriter{Store: s, rows: buffer.SortAllRows()}, s.getLayout()
	for target := firstMiddleTier; target < lowerTier; target++ {
		cleared := slices.DeleteFunc(w.rows.ListClearedSpans(rowcodec.AllVersions), func(keys rowcodec.Bounds) bool { return !layout.hasTables(target, keys) })
		if err := w.writeTable(target, w.rows.SelectNoRows(), cleared); err != nil {
			return nil, err
		}
	}
	return w.tables, nil
}

func (s *Store) loadNewestFlushed() error {
	for _, key := range [][]byte{newestFlushedKey, newestIngestedKey} {
		stored, found, err := s.getValue(key)
		if found && err == nil {
			var newest uint64
			newest, err = rowcodec.DecodeUint64("the newest flushed timestamp", stored)
			s.raiseNewestFlushed(hlc.Timestamp(newest))
		}
		if err != nil {
			return err
		}
	}
	// No later value of newestIngestedKey may be below the present one.
	s.ingestions.durableNewest = hlc.Timestamp(s.newestFlushed.Load())
	return nil
}

func (s *Store) raiseNewestFlushed(minimum hlc.Timestamp) {
	for {
		current := s.newestFlushed.Load()
		if s.newestFlushed.CompareAndSwap(current, max(current, uint64(minimum))) {
			return
		}
	}
}

// ExpectOlderVersions makes the next two flushes count each Put as an overwrite, even of a key that is new to
// the store. A replica repeats the call while it lacks rows, so that no merge overlooks the garbage among those.
func (s *Store) ExpectOlderVersions() { s.incompleteFlushCount.Store(2) }

func (w *flushWriter) writeTable(target tier, rows writebuffer.SortedRows, cleared []rowcodec.Bounds) error {
	if rows.CountRows() == 0 && len(cleared) == 0 {
		return nil
	}
	writer, err := w.createTable(target, w.waitForFlushWrite)
	if err != nil {
		return err
	}
	if err = w.writeRangeDeletions(writer, cleared); err == nil {
		err = w.writeRows(writer, rows)
	}
	table, err := writer.finishTable(err)
	w.tables = append(w.tables, table)
	return err
}

func (w *flushWriter) writeRangeDeletions(writer *tableWriter, cleared []rowcodec.Bounds) error {
	for _, keys := range cleared {
		if writer.tier == lowerTier {
			// A merge for garbage covers all tiers, so one table reports that of all.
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

func (w *flushWriter) writeRows(writer *tableWriter, rows writebuffer.SortedRows) error {
	var previousKey []byte
	firstRows := make([]rowcodec.Row, 0, writebuffer.PrefetchCount)
	return rows.VisitRows(func(group []rowcodec.Row) error {
		firstRows = firstRows[:0]
		for _, r := range group {
			key := r.GetKey()
			if err := writeRow(writer, r); err != nil {
				return err
			}
			if !rowcodec.Keyspace(key[0]).HasPointReads() {
				continue
			}
			if !bytes.Equal(rowcodec.GetPrefix(key), rowcodec.GetPrefix(previousKey)) {
				firstRows = append(firstRows, r)
			} else if rowcodec.Keyspace(key[0]) == rowcodec.KeyspaceVersion {
				// The newer version overwrites this one, which may overwrite a flushed one.
				writer.garbage.addRows(1, rowcodec.GetVersionTimestamp(key), rowcodec.GetVersionTimestamp(previousKey))
				writer.garbage.overwrites.addRow(key, r.GetValue())
			}
			previousKey = key
		}
		w.indexFirstRows(firstRows, &writer.garbage)
		return nil
	})
}

// indexFirstRows takes the newest rows of up to PrefetchCount prefixes.
func (w *flushWriter) indexFirstRows(rows []rowcodec.Row, garbage *garbageSummary) {
	if len(rows) == 0 {
		return
	}
	hashes := make([]filterHash, 0, writebuffer.PrefetchCount)
	for _, r := range rows {
		hashes = append(hashes, hashFilterKey(rowcodec.GetPrefix(r.GetKey())))
	}
	w.ingestions.cacheMutex.Lock()
	defer w.ingestions.cacheMutex.Unlock()
	newMask := w.keyFilter.Load().addHashes(hashes)
	w.filterBuilder.passFlushedHashes(hashes)
	w.log.addHashes(hashes)
	updates := make([]cacheUpdate, 0, writebuffer.PrefetchCount)
	for index, r := range rows {
		key, isNewKey := r.GetKey(), newMask>>index&1 != 0
		if rowcodec.Keyspace(key[0]) != rowcodec.KeyspaceVersion {
			continue
		}
		timestamp := rowcodec.GetVersionTimestamp(key)
		w.newest = max(w.newest, timestamp)
		if (!isNewKey || w.expectsOlderVersions) && !r.IsInsertion() {
			garbage.addRows(1, timestamp, timestamp)
			garbage.overwrites.addRow(key, r.GetValue())
		}
		if len(r.GetValue()) == 0 {
			garbage.addRows(1, timestamp, timestamp)
		}
		// An inserted key is seldom read. If it is new to Pebble, it can be in the cache
		// only with a deletion that was collected.
		if isNewKey && r.IsInsertion() && w.GetHorizons().Deletion == 0 {
			continue
		}
		// A deleted key is seldom read either, so it takes no free slot.
		isNewest := !r.IsInsertion() && len(r.GetValue()) > 0 && (isNewKey || w.isAboveFlushedRows(r))
		updates = append(updates, cacheUpdate{rowcodec.HashPrefix(key), r, isNewest})
	}
	w.versionCache.updateRows(updates)
}

func writeRow(writer *tableWriter, r rowcodec.Row) error {
	if r.IsTombstone() {
		return writer.deleteRow(r.GetKey())
	}
	return writer.putRow(r.GetKey(), r.GetValue())
}
