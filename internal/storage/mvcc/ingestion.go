package mvcc

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/sstwriter"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// Ingestion writes versions, outcomes and changes to tables of the lower tier, without the write
// buffer and the merges of the other tiers. No reader sees them until Install (ingestion_install.go).
//
// Tables may overlap, and for equal keys the later one wins. The caller ensures that no deletion of
// their keys is collected meanwhile. An Ingestion is used by one goroutine at a time, and ends with Discard.
type Ingestion struct {
	store *Store
	// filter is the key filter at the start, which gets the prefixes as they are written.
	filter *keyFilter
	tables []ingestedTable
	// table is the unfinished one, or nil. It has the keys from firstKey through lastKey.
	table             *tableWriter
	firstKey, lastKey []byte
	// unfiltered has the first rows of the latest prefixes, which filter has yet to get, and unfilteredHashes their hashes.
	unfiltered       []firstRow
	unfilteredHashes []filterHash
	// encodedHashes has all other prefixes, in the encoding of the key log.
	encodedHashes []byte
	newest        hlc.Timestamp
}

type ingestedTable struct {
	stagedTable
	keys rowcodec.Bounds
	// round is above that of all earlier tables that overlap this one. Pebble ingests the tables of one round together.
	round int
}

// firstRow describes the newest row of a prefix within a table. Both fields are zero for an outcome.
type firstRow struct {
	timestamp hlc.Timestamp
	size      overwriteSummary
}

// NewIngestion does not block.
func (s *Store) NewIngestion() *Ingestion { return &Ingestion{store: s, filter: s.keyFilter.Load()} }

// PutRow takes a well-formed Pebble key and value. The key must be above the others of the
// present table, or the error matches sstwriter.ErrKeyOrder. Any other error is the store's failure.
func (i *Ingestion) PutRow(key, value []byte) error {
	err := i.prepareTable(key)
	if err == nil {
		err = i.table.putRow(key, value)
	}
	if err == nil {
		i.indexRow(key, value, i.lastKey)
		i.lastKey = append(i.lastKey[:0], key...)
	}
	return i.recordError(err)
}

// putBlock is PutRow for the versions of a block.
func (i *Ingestion) putBlock(stored *sstwriter.StoredBlock) error {
	err := i.prepareTable(stored.Rows[0].Key)
	if err == nil {
		err = i.table.putBlock(stored)
	}
	if err != nil {
		return i.recordError(err)
	}
	previousKey := i.lastKey
	for _, row := range stored.Rows {
		i.indexRow(row.Key, row.Value, previousKey)
		previousKey = row.Key
	}
	i.lastKey = append(i.lastKey[:0], previousKey...)
	return nil
}

func (i *Ingestion) recordError(err error) error {
	if err == nil || errors.Is(err, sstwriter.ErrKeyOrder) {
		return err
	}
	return i.store.latch.RecordError(err)
}

// prepareTable starts a new table if key is in another keyspace, or if the present one is full.
func (i *Ingestion) prepareTable(key []byte) (err error) {
	if i.table != nil {
		isFull := i.table.rowBytes >= i.store.tableBytes && !bytes.Equal(rowcodec.GetPrefix(key), rowcodec.GetPrefix(i.lastKey))
		if !isFull && i.table.rowBytes < 2*i.store.tableBytes && key[0] == i.lastKey[0] {
			return nil
		}
		if err := i.EndTable(); err != nil {
			return err
		}
	}
	i.firstKey, i.lastKey = copyBytes(key), i.lastKey[:0]
	i.table, err = i.store.createTable(lowerTier, nil)
	return err
}

// indexRow notes what the key filter and the estimate of garbage need. previousKey is empty for the first row of a table.
func (i *Ingestion) indexRow(key, value, previousKey []byte) {
	space := rowcodec.Keyspace(key[0])
	if !space.HasPointReads() {
		return
	}
	var first firstRow
	prefix, garbage := rowcodec.GetPrefix(key), &i.table.garbage
	isFirst := !bytes.Equal(prefix, rowcodec.GetPrefix(previousKey))
	if space == rowcodec.KeyspaceVersion {
		first.timestamp = rowcodec.GetVersionTimestamp(key)
		first.size.addRow(key, value)
		if len(value) == 0 {
			garbage.addRows(1, first.timestamp, first.timestamp)
		}
		if !isFirst {
			overwrittenAt := rowcodec.GetVersionTimestamp(previousKey)
			garbage.addRows(1, overwrittenAt, overwrittenAt)
			garbage.overwrites.addRow(key, value)
		}
	}
	if isFirst {
		i.unfiltered, i.unfilteredHashes = append(i.unfiltered, first), append(i.unfilteredHashes, hashFilterKey(prefix))
	}
	if len(i.unfiltered) == writebuffer.PrefetchCount {
		i.filterPrefixes()
	}
}

// filterPrefixes adds the latest prefixes to the key filter. A version whose key the filter
// already had probably overwrites one of another table, or is overwritten by it.
func (i *Ingestion) filterPrefixes() {
	newMask := i.filter.addHashes(i.unfilteredHashes)
	for index, first := range i.unfiltered {
		if newMask>>index&1 == 0 && first.timestamp != 0 {
			i.table.garbage.addRows(1, first.timestamp, first.timestamp)
			i.table.garbage.overwrites.addShare(first.size, 1)
		}
	}
	i.encodedHashes = appendKeyLogHashes(i.encodedHashes, i.unfilteredHashes)
	i.unfiltered, i.unfilteredHashes = i.unfiltered[:0], i.unfilteredHashes[:0]
}

// EndTable syncs the present table, if there is one. The next row may have any key. An error is the store's failure.
func (i *Ingestion) EndTable() error {
	if i.table == nil {
		return nil
	}
	i.filterPrefixes()
	i.newest = max(i.newest, i.table.timestamps.Newest)
	staged, err := i.table.finishTable(nil)
	// The bounds are whole prefixes, so a key's long history takes one round per table.
	keys := rowcodec.Bounds{Lower: rowcodec.GetPrefix(i.firstKey), Upper: rowcodec.MakePrefixSuccessor(rowcodec.GetPrefix(i.lastKey))}
	added := ingestedTable{stagedTable: staged, keys: keys}
	for _, earlier := range i.tables {
		if earlier.keys.Overlaps(keys) {
			added.round = max(added.round, earlier.round+1)
		}
	}
	i.tables, i.table = append(i.tables, added), nil
	return i.store.latch.RecordError(err)
}

// Discard removes the tables that were not installed. A failure to do so is the store's.
func (i *Ingestion) Discard() {
	if i.table != nil {
		staged, _ := i.table.finishTable(errCanceled)
		i.tables = append(i.tables, ingestedTable{stagedTable: staged})
	}
	for _, table := range i.tables {
		if err := i.store.pebbleOptions.FS.Remove(table.path); err != nil {
			_ = i.store.latch.RecordError(fmt.Errorf("remove table path=%q: %w", table.path, err))
		}
	}
	*i = Ingestion{store: i.store, filter: i.filter}
}
