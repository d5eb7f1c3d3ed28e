package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// stagedTablePrefix starts the name of a table until Pebble has ingested it.
const stagedTablePrefix = "staged-"

var newestFlushedKey = appendPrefix(nil, keyspaceFormat, []byte("newest"))

// removeStagedTables removes what an interrupted flush has left.
func removeStagedTables(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	for _, name := range names {
		if strings.HasPrefix(name, stagedTablePrefix) {
			err = errors.Join(err, fs.Remove(fs.PathJoin(directory, name)))
		}
	}
	return err
}

// flushWriter turns a sealed buffer into tables.
type flushWriter struct {
	*Store
	view    bufferView
	run     sortedRun
	markers markerList
	// newest is the highest timestamp of a version, in Pebble or written so far.
	newest hlc.Timestamp
	paths  []string
}

// writeTables writes a sealed buffer to synced tables, with the markers for its
// garbage. It also brings the key filter and the version cache up to date.
func (s *Store) writeTables(buffer *writeBuffer) (paths []string, err error) {
	buffer.sortRows(true)
	w := &flushWriter{Store: s, view: buffer.getView(), newest: hlc.Timestamp(s.newestFlushed.Load())}
	if len(w.view.runs) > 0 {
		w.run = w.view.runs[0]
	}
	w.markers = s.newMarkerList(w.view.rows, len(w.run))
	defer buffer.pool.putEntries(w.markers.marked)
	if cleared := w.listClearedBounds(allVersions); len(cleared) > 0 {
		s.versionCache.removeAllRows()
		s.countClearedBytes(cleared)
	}
	// A deletion of expired rows gets its own table. One that also held new rows
	// would overlap all periods between them.
	firstOutcome := appendOutcomePrefix(nil, s.getOutcomePeriod(s.GetHorizons().Outcome), nil)
	firstMarker := appendMarkerKey(nil, w.markers.earliestDueAt, nil)
	for _, keys := range append(s.splitter.listTableBounds(w.view.rows, w.run, buffer.usedBytes.Load()),
		bounds{allOutcomes.lower, firstOutcome}, bounds{firstOutcome, allOutcomes.upper}, bounds{allMarkers.lower, firstMarker}) {
		if err := w.writeTable(keys, nil); err != nil {
			return nil, err
		}
	}
	markers := w.markers.appendRows()
	defer buffer.pool.putEntries(markers)
	if err := w.writeTable(bounds{firstMarker, allMarkers.upper}, markers); err != nil {
		return nil, err
	}
	s.newestFlushed.Store(uint64(w.newest))
	newest := w.view.rows.appendEntry(appendRow(nil, newestFlushedKey, binary.BigEndian.AppendUint64(nil, uint64(w.newest))))
	err = w.writeTable(bounds{formatVersionKey, allOutcomes.lower}, sortedRun{newest})
	return w.paths, err
}

func (s *Store) loadNewestFlushed() error {
	stored, found, err := s.getValue(newestFlushedKey)
	if found && len(stored) != 8 {
		return fmt.Errorf("%w: the newest flushed timestamp has value_bytes=%d, expected 8", ErrCorrupt, len(stored))
	} else if found {
		s.newestFlushed.Store(binary.BigEndian.Uint64(stored))
	}
	return err
}

func (w *flushWriter) listClearedBounds(keys bounds) (cleared []bounds) {
	for _, span := range w.view.cleared {
		if part := span.intersect(keys); !part.isEmpty() {
			cleared = append(cleared, part)
		}
	}
	return cleared
}

// writeTable writes the buffer's part within keys, and added. An ingested range
// deletion does not cover the rows of its own table.
func (w *flushWriter) writeTable(keys bounds, added sortedRun) error {
	entries, cleared := w.view.rows.sliceRun(w.run, keys), w.listClearedBounds(keys)
	if len(added) > 0 {
		entries = w.view.rows.mergeTwoRuns(entries, added, w.view.rows.pool.takeEntries(len(entries)+len(added)))
		defer w.view.rows.pool.putEntries(entries)
	}
	if (len(entries) == 0 && len(cleared) == 0) || (w.hasLostRows && keyspace(keys.lower[0]) > keyspaceMetadata) {
		return nil
	}
	path := w.pebbleOptions.FS.PathJoin(w.options.Directory, fmt.Sprintf("%s%d.sst", stagedTablePrefix, len(w.paths)))
	w.paths = append(w.paths, path)
	file, err := w.pebbleOptions.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), w.pebbleOptions.MakeWriterOptions(0, w.db.TableFormat()))
		err = errors.Join(w.writeRows(writer, entries, cleared), writer.Close())
	}
	if err != nil {
		return fmt.Errorf("write table path=%q: %w", path, err)
	}
	return nil
}

func (w *flushWriter) writeRows(writer *sstable.Writer, entries sortedRun, cleared []bounds) error {
	for _, keys := range cleared {
		if err := writer.DeleteRange(keys.lower, keys.upper); err != nil {
			return err
		}
	}
	var previousPrefix []byte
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
			if !keyspace(key[0]).hasPointReads() || r.isTombstone() {
				continue
			}
			if prefix := getPrefix(key); !bytes.Equal(prefix, previousPrefix) {
				firstRows, previousPrefix = append(firstRows, entry), prefix
			} else if keyspace(key[0]) == keyspaceVersion {
				// The rows before it must be listed first, to keep the markers in key order.
				w.indexFirstRows(firstRows)
				firstRows = firstRows[:0]
				w.markers.addOlderVersion(entry)
			}
		}
		w.indexFirstRows(firstRows)
	}
	return nil
}

// indexFirstRows takes the newest rows of up to prefetchCount prefixes.
func (w *flushWriter) indexFirstRows(entries []sortEntry) {
	if len(entries) == 0 {
		return
	}
	var hashes [prefetchCount]uint64
	for index, entry := range entries {
		hashes[index] = hashPrefix(w.view.rows.getKey(entry)).hash
	}
	newMask, _ := w.keyFilter.addHashes(hashes[:len(entries)], len(w.run))
	updates := make([]cacheUpdate, 0, prefetchCount)
	for index, entry := range entries {
		r := w.view.rows.getRow(entry.address)
		key, isNewKey := r.getKey(), newMask>>index&1 != 0
		if keyspace(key[0]) != keyspaceVersion {
			continue
		}
		w.newest = max(w.newest, getVersionTimestamp(key))
		w.markers.addNewestVersion(entry, len(r.getValue()) == 0 || !isNewKey && !r.isInsertion())
		// An inserted key is seldom read. If it is new to Pebble, it can be in the cache
		// only with a deletion that was collected.
		if isNewKey && r.isInsertion() && w.GetHorizons().Deletion == 0 {
			continue
		}
		isNewest := !r.isInsertion() && (isNewKey || w.isAboveFlushedRows(r))
		updates = append(updates, cacheUpdate{hashedPrefix{prefix: getPrefix(key), hash: hashes[index]}, r, isNewest})
	}
	w.versionCache.updateRows(updates)
}

func writeRow(writer *sstable.Writer, r row) error {
	if r.isTombstone() {
		return writer.Delete(r.getKey())
	}
	return writer.Set(r.getKey(), r.getValue())
}
