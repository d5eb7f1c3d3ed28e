package mvcc

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// The samples of all tables share Options.CacheBytes divided by offsetSampleDivisor, but at least minOffsetSampleBytes.
const (
	offsetSampleDivisor  = 4
	minOffsetSampleBytes = 4 << 20
)

// offsetSamples answers the frequent estimates of range sizes from memory. Pebble's estimate
// reads and decodes the properties of every table that it consults.
type offsetSamples struct {
	mutex sync.Mutex
	// byFileName has the samples of the files of layout that were consulted.
	byFileName map[string]*tablefs.OffsetSample
	layout     *tableLayout
}

// sampleVersionBytes is estimateVersionBytes without the blocks at the upper bound.
func (s *Store) sampleVersionBytes(keys rowcodec.Bounds) (byteCount uint64, err error) {
	samples := &s.offsetSamples
	samples.mutex.Lock()
	defer samples.mutex.Unlock()
	tables := s.pinTables()
	defer tables.unpinTables()
	layout := tables.layout
	samples.retainFiles(layout)
	maxSampleBytes := int(max(s.options.CacheBytes/offsetSampleDivisor, minOffsetSampleBytes)) / max(len(layout.tables), 1)
	start, end := layout.findInterval(keyBoundary{key: keys.Lower, isAfter: true}), layout.findInterval(keyBoundary{key: keys.Upper})
	for _, table := range layout.tables {
		if table.end < start || table.start >= end {
			continue
		}
		sample := samples.byFileName[table.fileName]
		if sample == nil {
			if sample, err = readOffsetSample(s.pebbleOptions.FS, s.options.FS.PathJoin(s.options.Directory, table.fileName), maxSampleBytes); err != nil {
				return 0, err
			}
			samples.byFileName[table.fileName] = sample
		}
		if part := keys.Intersect(layout.getTableBounds(table)); !part.IsEmpty() {
			byteCount += sample.EstimateBytes(table.tier.makeStoredBounds(part))
		}
	}
	return byteCount, nil
}

func (o *offsetSamples) retainFiles(layout *tableLayout) {
	if o.layout == layout {
		return
	}
	retained := make(map[string]*tablefs.OffsetSample, len(layout.tables))
	for _, table := range layout.tables {
		retained[table.fileName] = o.byFileName[table.fileName]
	}
	o.byFileName, o.layout = retained, layout
}

func readOffsetSample(fs vfs.FS, path string, maxBytes int) (sample *tablefs.OffsetSample, err error) {
	err = tablefs.UseTableReader(fs, path, func(reader *sstable.Reader, _ int64) (err error) {
		sample, err = tablefs.ReadOffsetSample(reader, maxBytes)
		return err
	})
	return sample, err
}
