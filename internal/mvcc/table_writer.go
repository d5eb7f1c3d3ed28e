package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// stagedTablePrefix starts the name of a table until Pebble has ingested it.
const stagedTablePrefix = "staged-"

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

// writeTables writes a sealed buffer to synced tables. It also brings
// the key filter and the version cache up to date with the buffer.
func (s *Store) writeTables(buffer *writeBuffer) (paths []string, err error) {
	buffer.sortRows(true)
	view := buffer.getView()
	var run sortedRun
	if len(view.runs) > 0 {
		run = view.runs[0]
	}
	if len(view.cleared) > 0 {
		s.versionCache.removeAllRows()
	}
	for _, keys := range s.splitter.listTableBounds(view.rows, run, buffer.usedBytes.Load()) {
		table := tableContent{view: view, entries: view.rows.sliceRun(run, keys), flushRowCount: len(run)}
		for _, span := range view.cleared {
			if deleted := span.intersect(keys); !deleted.isEmpty() {
				table.deleted = append(table.deleted, deleted)
			}
		}
		if len(table.entries) == 0 && len(table.deleted) == 0 {
			continue
		}
		path := s.pebbleOptions.FS.PathJoin(s.options.Directory, fmt.Sprintf("%s%d.sst", stagedTablePrefix, len(paths)))
		if err := s.writeTable(path, table); err != nil {
			return nil, fmt.Errorf("write table path=%q: %w", path, err)
		}
		paths = append(paths, path)
	}
	return paths, nil
}

// tableContent is the part of a buffer that goes into one table. An ingested
// range deletion does not cover the rows of its own table.
type tableContent struct {
	view          bufferView
	entries       sortedRun
	deleted       []bounds
	flushRowCount int
}

func (s *Store) writeTable(path string, table tableContent) (err error) {
	file, err := s.pebbleOptions.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.pebbleOptions.MakeWriterOptions(0, s.db.TableFormat()))
	defer func() { err = errors.Join(err, writer.Close()) }()
	for _, keys := range table.deleted {
		if err := writer.DeleteRange(keys.lower, keys.upper); err != nil {
			return err
		}
	}
	var previousPrefix []byte
	firstRows := make([]row, 0, prefetchCount)
	for group := range slices.Chunk(table.entries, prefetchCount) {
		prefetchRows(table.view.rows, group)
		firstRows = firstRows[:0]
		for _, entry := range group {
			r := table.view.rows.getRow(entry.address)
			key := r.getKey()
			if table.view.cleared.hidesRow(key, entry.address) {
				continue
			}
			if err := writeRow(writer, r); err != nil {
				return err
			}
			if prefix := getPrefix(key); keyspace(key[0]) >= replicatedKeyspaces[0] && !bytes.Equal(prefix, previousPrefix) {
				firstRows, previousPrefix = append(firstRows, r), prefix
			}
		}
		s.indexFlushedRows(firstRows, table.flushRowCount)
	}
	return nil
}

// indexFlushedRows takes the first rows of up to prefetchCount prefixes.
func (s *Store) indexFlushedRows(firstRows []row, flushRowCount int) {
	var hashes [prefetchCount]uint64
	for index, r := range firstRows {
		hashes[index] = hashPrefix(r.getKey()).hash
	}
	newMask, _ := s.keyFilter.addHashes(hashes[:len(firstRows)], flushRowCount)
	for index, r := range firstRows {
		// Only a key that Pebble has can be cached.
		if key := r.getKey(); newMask>>index&1 == 0 && keyspace(key[0]) == keyspaceVersion {
			s.versionCache.updateRow(hashedPrefix{prefix: getPrefix(key), hash: hashes[index]}, r)
		}
	}
}

func writeRow(writer *sstable.Writer, r row) error {
	if r.isTombstone() {
		return writer.Delete(r.getKey())
	}
	return writer.Set(r.getKey(), r.getValue())
}

// prefetchRows reads the first cache lines of rows in a loop whose misses overlap.
func prefetchRows(rows *arena, entries []sortEntry) {
	var sum byte
	for _, entry := range entries {
		r := rows.getRow(entry.address)
		sum += r[0] + r[min(64, len(r)-1)] + r[min(128, len(r)-1)]
	}
	runtime.KeepAlive(sum)
}
