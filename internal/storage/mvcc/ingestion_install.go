package mvcc

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// An installation runs beside flushes and other installations, and keeps these invariants:
//
//   - I1. The key filter and the key log have a prefix before any table has it, also after a crash.
//   - I2. Store.newestFlushed and its rows are at or above every version of the tables.
//   - I3. No ClearSpans from before the installation hides its rows, and every later one does.
//   - I4. When it returns, the version cache has no row that is older than one of its tables.
//
// A crash keeps the tables of its first rounds. They are facts, like the rows of any incomplete import.

// newestIngestedKey is newestFlushedKey for installations. With one key, a flush could overwrite it with a lower value.
var newestIngestedKey = rowcodec.AppendPrefix(nil, rowcodec.KeyspaceFormat, []byte("newest ingested"))

// newestIngestedLead is added to that row, so that few installations need a table for it.
const newestIngestedLead = 10 * time.Second

// ingestionState is what the installations of a store share.
type ingestionState struct {
	// filterMutex is held for reading from an installation's check of the key filter until its rows of the key log are visible.
	filterMutex sync.RWMutex
	// cacheMutex covers a flush's decision that a row is the newest of its key, and its insertion into the version cache.
	cacheMutex sync.Mutex
	// durableNewest is the value of newestIngestedKey. Store.installMutex guards it.
	durableNewest hlc.Timestamp
}

// pauseKeyLog waits for the running flush and installations, and delays later ones until resume is called.
func (s *Store) pauseKeyLog() (resume func()) {
	s.flushMutex.Lock()
	s.ingestions.filterMutex.Lock()
	return func() {
		s.ingestions.filterMutex.Unlock()
		s.flushMutex.Unlock()
	}
}

// Install ends the present table, and makes all tables durable and visible. An error is the store's failure.
func (i *Ingestion) Install() error { return i.installIf(func() error { return nil }) }

// installIf returns the error of precondition, which precedes the effect of any later
// ClearSpans. The tables are then kept for another call.
func (i *Ingestion) installIf(precondition func() error) error {
	s := i.store
	if err := i.EndTable(); err != nil || len(i.tables) == 0 {
		return err
	}
	var keys []rowcodec.Bounds
	for _, table := range i.tables {
		keys = append(keys, table.keys)
	}
	keys = rowcodec.MergeBounds(keys)
	if s.hasBufferedClear(keys) {
		if err := s.Flush(); err != nil {
			return err
		}
	}
	if err := i.ingestRounds(keys, precondition); err != nil {
		return err
	}
	s.ingestions.cacheMutex.Lock()
	i.tables, i.encodedHashes = nil, nil
	s.ingestions.cacheMutex.Unlock() // Later decisions of a flush see the new prefixes and timestamp.
	s.versionCache.removeRowsWithin(keys)
	s.requestFilterMaintenance()
	s.requestMerges()
	return s.latch.GetError()
}

// hasBufferedClear reports whether a write buffer hides the tables within any of keys.
func (s *Store) hasBufferedClear(keys []rowcodec.Bounds) bool {
	pinned, buffers := s.openBufferViews()
	defer pinned.CloseViews()
	return slices.ContainsFunc(buffers, func(buffer writebuffer.View) bool { return slices.ContainsFunc(keys, buffer.HasClearedKeys) })
}

func (i *Ingestion) ingestRounds(keys []rowcodec.Bounds, precondition func() error) error {
	s := i.store
	s.ingestions.filterMutex.RLock()
	defer s.ingestions.filterMutex.RUnlock()
	keyLogTables, err := i.writeKeyLog()
	if err != nil {
		return s.latch.RecordError(err)
	}
	overlapsKeys := func(watched rowcodec.Bounds) bool {
		// The rows of the key log and of the format are not among keys.
		return watched.Overlaps(rowcodec.AllMetadata) || slices.ContainsFunc(keys, watched.Overlaps)
	}
	for _, lock := range []*ingestionLock{s.ingestionLocks[upperTier], s.ingestionLocks[lowerTier]} {
		lock.lockBeforeMerges(overlapsKeys)
		defer lock.unlock()
	}
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	if err := precondition(); err != nil {
		for _, table := range keyLogTables {
			_ = s.latch.RecordError(s.pebbleOptions.FS.Remove(table.path))
		}
		return err
	}
	firstRound, err := s.appendNewestIngested(keyLogTables, i.newest)
	if err != nil {
		return s.latch.RecordError(err)
	}
	s.flushGeneration.Add(1)
	defer s.flushGeneration.Add(1)
	for _, tables := range i.listRounds(firstRound) {
		s.counters.flushedBytes.Add(sumFileBytes(tables))
		if err := s.latch.RecordError(s.db.Ingest(context.Background(), listPaths(tables))); err != nil {
			return err
		}
	}
	return s.latch.RecordError(s.publishTables())
}

func (i *Ingestion) listRounds(firstRound []stagedTable) [][]stagedTable {
	rounds := [][]stagedTable{firstRound}
	for _, table := range i.tables {
		if table.round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[table.round] = append(rounds[table.round], table.stagedTable)
	}
	return rounds
}

// writeKeyLog returns one table, or none without prefixes. It also passes them to any filter that may lack them.
func (i *Ingestion) writeKeyLog() ([]stagedTable, error) {
	s := i.store
	if len(i.encodedHashes) == 0 {
		return nil, nil
	}
	writer, err := s.createTable(lowerTier, nil)
	if err != nil {
		return nil, err
	}
	rows, current := slices.Collect(slices.Chunk(i.encodedHashes, maxKeyLogRowBytes)), s.keyFilter.Load()
	addHashes := func(hashes []filterHash) {
		if current != i.filter {
			current.addHashes(hashes)
		}
		s.filterBuilder.passFlushedHashes(hashes)
	}
	// The numbers are consecutive, so that the tables of concurrent installations do not overlap.
	sequence := s.keyLog.nextSequence.Add(uint64(len(rows))) - uint64(len(rows))
	for index, row := range rows {
		if current != i.filter || s.filterBuilder.isBuilding {
			err = cmp.Or(err, decodeKeyLogRow(row, addHashes))
		}
		err = cmp.Or(err, writer.putRow(makeKeyLogKey(sequence+uint64(index)), row))
	}
	table, err := writer.finishTable(err)
	return []stagedTable{table}, err
}

// appendNewestIngested raises newestFlushed, and adds a table if its durable rows could be lower. It requires installMutex.
func (s *Store) appendNewestIngested(tables []stagedTable, newest hlc.Timestamp) ([]stagedTable, error) {
	s.raiseNewestFlushed(newest)
	if newest <= s.ingestions.durableNewest {
		return tables, nil
	}
	s.ingestions.durableNewest = max(newest.Add(newestIngestedLead), newest)
	table, err := s.writeRowTable(newestIngestedKey, binary.BigEndian.AppendUint64(nil, uint64(s.ingestions.durableNewest)))
	return append(tables, table), err
}
