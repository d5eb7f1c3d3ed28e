package mvcc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lemonfield-pay/parakv/internal/base/pincount"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// tableFilterBytesPerRow is an upper bound, because the versions of a key share their bits.
const tableFilterBytesPerRow = float64(tablefs.FilterPolicy) / 8

// tableSet is Pebble's tables between two ingestions. All reads go through one: an
// iterator that Pebble opens during an excise can lack both the removed tables and
// their replacement, and an excise also removes rows from Pebble's snapshots.
type tableSet struct {
	store *Store
	// origin keeps the tables on the disk. It is only cloned.
	origin *pebble.Iterator
	layout *tableLayout
	files  tableFiles
	// pinCount counts the users, and the store until the next ingestion.
	pinCount pincount.Counter
}

// pinTables returns the present tables, which stay readable until unpinTables.
func (s *Store) pinTables() *tableSet {
	for {
		if tables := s.tables.Load(); tables.pinCount.AddPin() {
			return tables
		} else if s.tables.Load() == tables {
			panic("the store is closed")
		}
	}
}

// unpinTables closes the set in the background, because the last user of obsolete tables waits for Pebble's mutex.
func (t *tableSet) unpinTables() {
	if t.pinCount.RemovePin() && !t.store.background.startGoroutine(t.closeTables) {
		t.closeTables()
	}
}

// closeTables closes the files first, because a table with an open descriptor is not freed gradually.
func (t *tableSet) closeTables() {
	_ = t.store.latch.RecordError(errors.Join(t.files.unpinFiles(), t.origin.Close()))
}

func (s *Store) getLayout() *tableLayout { return s.tables.Load().layout }

// newIterator returns an iterator that stays valid after unpinTables.
func (t *tableSet) newIterator(source tier, keys rowcodec.Bounds, filters ...pebble.BlockPropertyFilter) (*tierIterator, error) {
	stored := source.makeStoredBounds(keys)
	// Most point reads are of absent keys, so the last level's filters are used until they
	// outgrow the cache. Loading one then costs far more than the data block that it saves.
	rowCount := t.store.counters.rowCount.Load()
	usesAllFilters := source != lowerTier || rowCount == nil || *rowCount*tableFilterBytesPerRow <= float64(t.store.options.CacheBytes/2)
	options := pebble.IterOptions{LowerBound: stored.Lower, UpperBound: stored.Upper, UseL6Filters: usesAllFilters, PointKeyFilters: filters}
	iterator, err := t.origin.Clone(pebble.CloneOptions{IterOptions: &options})
	if err != nil {
		return nil, err
	}
	return &tierIterator{Iterator: iterator, tier: source, hasSuffixedBound: rowcodec.SplitKey(keys.Upper) < len(keys.Upper)}, nil
}

// newPointIterator covers all of a tier's keys that have point reads.
func (t *tableSet) newPointIterator(source tier) (*tierIterator, error) {
	if source != lowerTier {
		return t.newIterator(source, rowcodec.AllVersions)
	}
	return t.newIterator(source, rowcodec.Bounds{Lower: rowcodec.AllOutcomes.Lower, Upper: rowcodec.AllVersions.Upper})
}

// ingestTables atomically removes all rows within removed, which is stored keys or
// empty, and adds tables. The caller holds installMutex.
func (s *Store) ingestTables(tables []stagedTable, removed rowcodec.Bounds) (err error) {
	paths := listPaths(tables)
	if removed.Lower == nil {
		err = s.db.Ingest(context.Background(), paths)
	} else {
		_, err = s.db.IngestAndExcise(context.Background(), paths, nil, nil, pebble.KeyRange{Start: removed.Lower, End: removed.Upper})
	}
	if err = s.latch.RecordError(err); err != nil {
		return err
	}
	return s.latch.RecordError(s.publishTables())
}

// listPebbleTables returns a *tablefs.TableError if a table is missing. Pebble has its number only in the text of its error.
func (s *Store) listPebbleTables() ([][]pebble.SSTableInfo, error) {
	levels, err := s.db.SSTables()
	if errors.Is(err, os.ErrNotExist) {
		var missing pebble.SSTableInfo
		if _, scanErr := fmt.Sscanf(err.Error(), "file %d", &missing.BackingSSTNum); scanErr == nil {
			err = tablefs.NewTableError(s.options.FS.PathJoin(s.options.Directory, formatFileName(missing)), os.ErrNotExist)
		}
	}
	return levels, err
}

// publishTables moves the readers to Pebble's present tables.
func (s *Store) publishTables() (err error) {
	var levels [][]pebble.SSTableInfo
	// Pebble cannot list the tables if one is missing.
	if !s.hasLostRows {
		if levels, err = s.listPebbleTables(); err != nil {
			return err
		}
	}
	tables := &tableSet{store: s, layout: newTableLayout(levels)}
	if tables.origin, err = s.db.NewIter(nil); err != nil {
		return err
	}
	tables.pinCount.AddFirstPin()
	if previous := s.tables.Load(); previous == nil {
		tables.files = s.pinFiles(levels, tables.layout, tableFiles{})
	} else {
		tables.files = s.pinFiles(levels, tables.layout, previous.files)
		err = tables.loadNewIndexes(previous.files)
	}
	if previous := s.tables.Swap(tables); previous != nil {
		previous.unpinTables()
	}
	if s.isScrubbing.Load() {
		s.parityTask.requestRun()
	}
	return err
}

// estimateTierBytes may read table indexes from the disk. It counts whole blocks.
func (s *Store) estimateTierBytes(source tier, keys rowcodec.Bounds) (uint64, error) {
	stored := source.makeStoredBounds(keys)
	s.annotationMutex.Lock()
	defer s.annotationMutex.Unlock()
	return s.db.EstimateDiskUsage(stored.Lower, stored.Upper)
}

// countPinnedTableBytes returns the size of the removed tables that readers still pin.
func (s *Store) countPinnedTableBytes() uint64 {
	s.annotationMutex.Lock()
	defer s.annotationMutex.Unlock()
	return s.db.Metrics().Table.ZombieSize
}

// estimateVersionBytes is estimateTierBytes for all tiers.
func (s *Store) estimateVersionBytes(keys rowcodec.Bounds) (totalBytes uint64, err error) {
	for source := range tierCount {
		if s.getLayout().hasVersions(source) {
			byteCount, tierErr := s.estimateTierBytes(source, keys)
			totalBytes, err = totalBytes+byteCount, cmp.Or(err, tierErr)
		}
	}
	return totalBytes, err
}

// closeDatabase follows the end of all background goroutines.
func (s *Store) closeDatabase() error {
	if tables := s.tables.Load(); tables != nil {
		tables.unpinTables()
	}
	defer s.fs.Close()
	defer s.tableCache.Close()
	return s.db.Close()
}
