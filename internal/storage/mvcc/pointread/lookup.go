package pointread

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// ErrNeedsMergingIterator means that a table may have a tombstone for the key, or an encoding that the
// store no longer writes. Only Pebble's iterator over all tables then gives the right result.
var ErrNeedsMergingIterator = errors.New("the table cannot be read by itself")

// Lookup is the search for the first row at or above a key that has the key's prefix. It may be reused.
type Lookup struct {
	key, prefix []byte
	hash        uint32
	// timestamps are those of the versions that can still change the result, if isVersion is set.
	timestamps TimestampBounds
	isVersion  bool
	statistics pebble.InternalIteratorStats
}

// SetKey starts a search. key must stay unchanged until the next call.
func (l *Lookup) SetKey(key []byte, isVersion bool) {
	l.key, l.prefix, l.isVersion = key, rowcodec.GetPrefix(key), isVersion
	l.hash, l.timestamps = hashPrefix(l.prefix), TimestampBounds{Newest: hlc.MaxTimestamp}
	if isVersion && len(l.prefix) < len(key) {
		l.timestamps.Newest = rowcodec.GetVersionTimestamp(key)
	}
}

// SkipVersionsBelow excludes the tables whose versions are all older than timestamp.
func (l *Lookup) SkipVersionsBelow(timestamp hlc.Timestamp) { l.timestamps.Oldest = timestamp }

// TakeReadWait returns the time spent in reads of files since its last call.
func (l *Lookup) TakeReadWait() time.Duration {
	wait := l.statistics.BlockReadDuration
	l.statistics.BlockReadDuration = 0
	return wait
}

// SeekRow passes the table's result for lookup to visit, if there is one. Its bytes are valid only during that call.
func (t *Table) SeekRow(lookup *Lookup, visit func(key, value []byte)) error {
	file, err := t.selectFile(lookup)
	if file != nil {
		err = file.seekRow(lookup, visit)
	}
	if err == nil || errors.Is(err, ErrNeedsMergingIterator) {
		return err
	}
	return tablefs.NewTableError(t.path, err)
}

// selectFile returns the open table, or nil if its timestamps or its filter exclude a result.
func (t *Table) selectFile(lookup *Lookup) (*tableFile, error) {
	file, err := t.getFile()
	switch {
	case err != nil:
		return nil, err
	case !file.isSelfContained || file.hasRangeDeletion(lookup):
		return nil, ErrNeedsMergingIterator
	case lookup.isVersion && !file.timestamps.overlapsBounds(lookup.timestamps):
		return nil, nil
	}
	mayContain, err := file.filter.mayContain(lookup)
	if !mayContain {
		return nil, err
	}
	return file, nil
}

// hasRangeDeletion reports whether one overlaps the rows that lookup may select.
func (f *tableFile) hasRangeDeletion(lookup *Lookup) bool {
	deletions := f.rangeDeletions
	index := sort.Search(len(deletions), func(index int) bool { return rowcodec.CompareKeys(deletions[index].Upper, lookup.key) > 0 })
	return index < len(deletions) && bytes.Compare(rowcodec.GetPrefix(deletions[index].Lower), lookup.prefix) <= 0
}

func (f *tableFile) seekRow(lookup *Lookup, visit func(key, value []byte)) error {
	rows, err := f.reader.NewPointIter(context.Background(), sstable.IterOptions{
		FilterBlockSizeLimit: sstable.NeverUseFilterBlock, Env: sstable.ReadEnv{Block: block.ReadEnv{Stats: &lookup.statistics}},
	})
	if err != nil {
		return err
	}
	row := rows.SeekGE(lookup.key, 0)
	if row != nil && bytes.Equal(rowcodec.GetPrefix(row.K.UserKey), lookup.prefix) {
		visit(row.K.UserKey, row.InPlaceValue())
	}
	return cmp.Or(rows.Error(), rows.Close())
}
