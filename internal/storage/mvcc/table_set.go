package mvcc

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// storedBytesPerFilterByte is the size of tables relative to their filters, for rows of 125 bytes.
const storedBytesPerFilterByte = 100

// tableSet is Pebble's tables between two ingestions. All reads go through one: an
// iterator that Pebble opens during an excise can lack both the removed tables and
// their replacement, and an excise also removes rows from Pebble's snapshots.
type tableSet struct {
	store *Store
	// origin keeps the tables on the disk. It is only cloned.
	origin *pebble.Iterator
	layout *tableLayout
	// pinCount counts the users, and the store until the next ingestion.
	pinCount pinCounter
}

// pinTables returns the present tables, which stay readable until unpinTables.
func (s *Store) pinTables() *tableSet {
	for {
		if tables := s.tables.Load(); tables.pinCount.addPin() {
			return tables
		} else if s.tables.Load() == tables {
			panic("the store is closed")
		}
	}
}

func (t *tableSet) unpinTables() {
	if t.pinCount.Add(-1) == 0 {
		t.store.closeInBackground(t.origin)
	}
}

// closeInBackground is for an iterator that may be the last user of obsolete tables,
// and then waits for Pebble's mutex.
func (s *Store) closeInBackground(iterator *pebble.Iterator) {
	closeIterator := func() { _ = s.latch.recordError(iterator.Close()) }
	if !s.background.startGoroutine(closeIterator) {
		closeIterator()
	}
}

func (s *Store) getLayout() *tableLayout { return s.tables.Load().layout }

// newIterator returns an iterator that stays valid after unpinTables.
func (t *tableSet) newIterator(source tier, keys bounds) (*tierIterator, error) {
	stored := source.makeStoredBounds(keys)
	// Most point reads are of absent keys, so the last level's filters are used until they
	// outgrow the cache. Loading one then costs far more than the data block that it saves.
	usesAllFilters := source == upperTier || t.layout.byteCount/storedBytesPerFilterByte <= uint64(t.store.options.CacheBytes/2)
	iterator, err := t.origin.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: stored.lower, UpperBound: stored.upper, UseL6Filters: usesAllFilters}})
	if err != nil {
		return nil, err
	}
	return &tierIterator{Iterator: iterator, tier: source}, nil
}

// newPointIterator covers all of a tier's keys that have point reads.
func (t *tableSet) newPointIterator(source tier) (*tierIterator, error) {
	if source == upperTier {
		return t.newIterator(source, allVersions)
	}
	return t.newIterator(source, bounds{allOutcomes.lower, allVersions.upper})
}

// ingestTables atomically removes all rows within removed, which is stored keys or
// empty, and adds tables. The caller holds the ingestion lock.
func (s *Store) ingestTables(tables []stagedTable, removed bounds) (err error) {
	var paths []string
	for _, table := range tables {
		paths = append(paths, table.path)
	}
	if removed.lower == nil {
		err = s.db.Ingest(context.Background(), paths)
	} else {
		_, err = s.db.IngestAndExcise(context.Background(), paths, nil, nil, pebble.KeyRange{Start: removed.lower, End: removed.upper})
	}
	if err = s.latch.recordError(err); err != nil {
		return err
	}
	return s.latch.recordError(s.publishTables(tables))
}

// publishTables moves the readers to Pebble's present tables.
func (s *Store) publishTables(added []stagedTable) (err error) {
	var levels [][]pebble.SSTableInfo
	// Pebble cannot list the tables if one is missing.
	if !s.hasLostRows {
		if levels, err = s.db.SSTables(); err != nil {
			return err
		}
	}
	tables := &tableSet{store: s, layout: newTableLayout(levels)}
	if tables.origin, err = s.db.NewIter(nil); err != nil {
		return err
	}
	tables.pinCount.Store(1)
	if !s.hasLostRows {
		err = tables.loadIndexes(added)
	}
	if previous := s.tables.Swap(tables); previous != nil {
		previous.unpinTables()
	}
	if s.isScrubbing.Load() {
		s.parityTask.requestRun()
	}
	return err
}

// loadIndexes reads the filters and indexes of new tables into the cache. Each takes up
// to a millisecond, which a read on an event loop would spend otherwise.
func (t *tableSet) loadIndexes(added []stagedTable) error {
	for _, table := range added {
		if table.lastKey == nil || !keyspace(table.lastKey[0]).hasPointReads() {
			continue
		}
		iterator, err := t.newPointIterator(table.tier)
		if err != nil {
			return err
		}
		iterator.SeekPrefixGE(table.lastKey)
		if err := iterator.Close(); err != nil {
			return err
		}
	}
	return nil
}

// estimateTierBytes may read table indexes from the disk. It counts whole blocks.
func (s *Store) estimateTierBytes(source tier, keys bounds) (uint64, error) {
	stored := source.makeStoredBounds(keys)
	return s.db.EstimateDiskUsage(stored.lower, stored.upper)
}

// estimateVersionBytes is estimateTierBytes for both tiers.
func (s *Store) estimateVersionBytes(keys bounds) (uint64, error) {
	upperBytes, upperErr := s.estimateTierBytes(upperTier, keys)
	lowerBytes, lowerErr := s.estimateTierBytes(lowerTier, keys)
	return upperBytes + lowerBytes, cmp.Or(upperErr, lowerErr)
}

// closeDatabase follows the end of all background goroutines.
func (s *Store) closeDatabase() error {
	if tables := s.tables.Load(); tables != nil {
		tables.unpinTables()
	}
	return s.db.Close()
}

// pinCounter counts the users of an object, which is released when it reaches zero.
type pinCounter struct{ atomic.Int32 }

// addPin fails if the object was released.
func (c *pinCounter) addPin() bool {
	for count := c.Load(); count > 0; count = c.Load() {
		if c.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}
