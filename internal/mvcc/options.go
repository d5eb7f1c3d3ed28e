package mvcc

import (
	"cmp"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	defaultCacheBytes    = 256 << 20
	defaultMemtableBytes = 32 << 20
	// minMemtableBytes leaves room for the skiplists' own nodes.
	minMemtableBytes    = 16 << 10
	maxWriteBufferBytes = 256 << 10
)

// Options configures a Store.
type Options struct {
	Directory string
	// FS is the file system; nil is the disk.
	FS vfs.FS
	// CacheBytes limits the block cache, which grows on use; 0 is 256 MiB.
	CacheBytes int64
	// MemtableBytes limits one memtable, which grows on use; 0 is 32 MiB.
	MemtableBytes uint64
	// Logger may be nil.
	Logger *slog.Logger
}

func (o Options) applyDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	o.CacheBytes = cmp.Or(o.CacheBytes, defaultCacheBytes)
	o.MemtableBytes = max(cmp.Or(o.MemtableBytes, defaultMemtableBytes), minMemtableBytes)
	return o
}

// makePebbleOptions returns the tuning that journal/storage-engine.md measures.
func makePebbleOptions(options Options, latch *failureLatch) *pebble.Options {
	memtableBytes := int64(options.MemtableBytes)
	result := &pebble.Options{
		FS:            bufferedFS{FS: newFailStopFS(options.FS, latch), bufferBytes: int(min(memtableBytes/8, maxWriteBufferBytes))},
		Logger:        latch,
		EventListener: latch.newEventListener(),
		Comparer:      comparer,
		// The last format with row blocks. The columnar writer passes each block to
		// another goroutine, which costs a quarter more CPU in total.
		FormatMajorVersion: pebble.FormatFlushableIngestExcises,
		DisableWAL:         true,
		// Pebble charges the current and the recycled memtable to the cache.
		CacheSize:                  options.CacheBytes + 2*memtableBytes,
		MemTableSize:               options.MemtableBytes,
		L0CompactionThreshold:      8,
		LBaseMaxBytes:              8 * memtableBytes,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		// Pebble's own write stall never ends after a failed flush, so
		// writeThrottle replaces it.
		MemTableStopWritesThreshold: math.MaxInt32,
		L0StopWritesThreshold:       math.MaxInt32,
	}
	result.TargetFileSizes[0] = memtableBytes / 2
	result.Levels[0].BlockSize = 16 << 10
	result.Levels[0].IndexBlockSize = 256 << 10
	result.Experimental.ReadSamplingMultiplier = -1
	result.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	result.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return result
}
