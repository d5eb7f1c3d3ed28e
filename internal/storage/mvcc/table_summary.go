package mvcc

import (
	"cmp"
	"context"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/pointread"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

const (
	garbagePropertyName    = "parakv.garbage"
	overwritesPropertyName = "parakv.overwrites"
	// pebbleTrailerBytes is the sequence number and kind that Pebble appends to each key.
	pebbleTrailerBytes = 8
)

// garbageSummary estimates the garbage that the rows of a table cause, in it or in the
// tables that it overlaps. It is a property of the table, and only directs the merges.
type garbageSummary struct {
	// rowCount versions become garbage while the history horizon moves from oldest to newest.
	rowCount       uint64
	oldest, newest hlc.Timestamp
	// clearedBytes are hidden by the table's range deletions.
	clearedBytes uint64
	// overwrites is a property of its own, which a table from before store format 7 lacks.
	overwrites overwriteSummary
}

// overwriteSummary is the part of garbageSummary.rowCount whose size is known. A version in another
// table counts as large as the value that overwrites it. The size of one below a deletion is unknown.
type overwriteSummary struct {
	// rowBytes is the size of the keys and values before compression.
	rowCount, rowBytes uint64
}

// Code implements codec.Value.
func (o *overwriteSummary) Code(c *codec.Codec) {
	codec.Uint(c, &o.rowCount)
	codec.Uint(c, &o.rowBytes)
}

// addRow follows garbageSummary.addRows. It ignores a deletion.
func (o *overwriteSummary) addRow(key, value []byte) {
	if len(value) > 0 {
		o.rowCount++
		o.rowBytes += uint64(len(key) + len(value))
	}
}

func (o *overwriteSummary) addShare(other overwriteSummary, share float64) {
	o.rowCount += uint64(math.Round(share * float64(other.rowCount)))
	o.rowBytes += uint64(math.Round(share * float64(other.rowBytes)))
}

// Code implements codec.Value.
func (g *garbageSummary) Code(c *codec.Codec) {
	codec.Uint(c, &g.rowCount)
	codec.Uint(c, &g.oldest)
	codec.Uint(c, &g.newest)
	codec.Uint(c, &g.clearedBytes)
}

func (g *garbageSummary) addRows(rowCount uint64, oldest, newest hlc.Timestamp) {
	if g.rowCount > 0 {
		oldest, newest = min(oldest, g.oldest), max(newest, g.newest)
	}
	g.rowCount, g.oldest, g.newest = g.rowCount+rowCount, oldest, newest
}

// estimateDueRowCount is positive if any row may be garbage at horizon.
func (g *garbageSummary) estimateDueRowCount(horizon hlc.Timestamp) float64 {
	if g.rowCount == 0 || horizon < g.oldest {
		return 0
	} else if horizon >= g.newest {
		return float64(g.rowCount)
	}
	return max(float64(g.rowCount)*float64(horizon-g.oldest)/float64(g.newest-g.oldest), 1)
}

// tableSummary describes a whole file.
type tableSummary struct {
	garbage             garbageSummary
	rowCount, fileBytes uint64
	// rowBytes is the size of the keys and values before compression.
	rowBytes uint64
	// isPlain is set if the file has one value for each key, in place, and no tombstone.
	isPlain bool
	// hasPortableBlocks is set if a plain file is from a release whose blocks sstwriter.StoredBlock decodes.
	hasPortableBlocks bool
	// rangeDeletions are those that hide garbage.clearedBytes.
	rangeDeletions []rowcodec.Bounds
}

// tableSummaries has the summaries of the tables of one layout by file name. It is immutable.
type tableSummaries map[string]tableSummary

// summaryCache has the result of the latest loadSummaries.
type summaryCache struct {
	mutex     sync.Mutex
	layout    *tableLayout
	summaries tableSummaries
}

// loadSummaries reads the summaries of new tables. The caller pins the tables of layout, or excludes
// all merges, because only a merge removes a table.
func (s *Store) loadSummaries(layout *tableLayout) (summaries tableSummaries, err error) {
	cache := &s.summaries
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.layout == layout {
		return cache.summaries, nil
	}
	summaries = make(tableSummaries, len(layout.tables))
	for _, table := range layout.tables {
		summary, isKnown := cache.summaries[table.fileName]
		if !isKnown {
			summary, isKnown = summaries[table.fileName]
		}
		if !isKnown {
			summary, err = readTableSummary(s.pebbleOptions.FS, s.options.FS.PathJoin(s.options.Directory, table.fileName))
		}
		if err != nil {
			return nil, err
		}
		summaries[table.fileName] = summary
	}
	cache.layout, cache.summaries = layout, summaries
	return summaries, nil
}

// estimateCompressionRatio returns the bytes of keys and values per stored byte in the tables of
// source that overlap keys, and at least 1.
func (s tableSummaries) estimateCompressionRatio(layout *tableLayout, source tier, keys rowcodec.Bounds) float64 {
	var rowBytes, storedBytes float64
	for _, table := range layout.tables {
		if summary := s[table.fileName]; layout.overlapsTable(table, source, keys) {
			rowBytes += float64(table.byteCount) * float64(summary.rowBytes) / float64(summary.fileBytes)
			storedBytes += float64(table.byteCount)
		}
	}
	return max(rowBytes/max(storedBytes, 1), 1)
}

func readTableSummary(fs vfs.FS, path string) (summary tableSummary, err error) {
	err = tablefs.UseTableReader(fs, path, func(reader *sstable.Reader, tableBytes int64) error {
		properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
		summary.rowCount, summary.fileBytes = properties.NumEntries, uint64(tableBytes)
		summary.rowBytes = properties.RawKeySize + properties.RawValueSize - properties.NumEntries*pebbleTrailerBytes
		if err != nil {
			return err
		}
		hasGarbageSummary, err := tablefs.DecodeProperty(&properties, garbagePropertyName, &summary.garbage)
		summary.isPlain = hasGarbageSummary && properties.NumDeletions == 0
		summary.hasPortableBlocks = summary.isPlain && properties.UserProperties[pointread.TimestampsPropertyName] != ""
		if !hasGarbageSummary {
			// A table of format version 2 may have any garbage.
			summary.garbage.addRows(cmp.Or(2*properties.NumDeletions, 1), 1, 1)
		}
		if err == nil {
			_, err = tablefs.DecodeProperty(&properties, overwritesPropertyName, &summary.garbage.overwrites)
		}
		if err == nil && summary.garbage.clearedBytes > 0 {
			summary.rangeDeletions, err = tablefs.ReadRangeDeletions(reader)
		}
		return err
	})
	return summary, err
}
