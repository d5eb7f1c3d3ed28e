package mvcc

import (
	"cmp"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

const (
	defaultCacheBytes    = 256 << 20
	defaultMemtableBytes = 32 << 20
	minMemtableBytes     = 16 << 10
	maxTableBytes        = 32 << 20
	minOutcomePeriod     = 10 * time.Millisecond
	// The key filter and the version cache take up to CacheBytes divided by these.
	keyFilterDivisor    = 2
	versionCacheDivisor = 4
	// tablesPerBuffer is the size of a full write buffer relative to a table, up to maxTableBytes.
	tablesPerBuffer = 4
	// buffersPerLargeStore is minRunsPerTier passes over the upper tier, whose flushes have about half a buffer each.
	buffersPerLargeStore = minRunsPerTier * minRunsPerTier / 2
)

// Options configures a Store.
type Options struct {
	Directory string
	// FS is the file system; nil is the disk.
	FS vfs.FS
	// MaxClusterVersion is the highest version whose stores may be opened; 0 is that of the binary.
	MaxClusterVersion clusterversion.Version
	// CacheBytes limits the block cache, and also the tables' checksum lists; 0 is 256 MiB.
	// VersionCacheBytes limits the
	// version cache; 0 is a quarter of CacheBytes. Both grow on use.
	CacheBytes, VersionCacheBytes int64
	// KeyFilterBytes limits the key filter, which grows on use; 0 is half of CacheBytes.
	KeyFilterBytes int64
	// TableFilterBytes limits the pages of the tables' filters, which grow on use; 0 is CacheBytes.
	TableFilterBytes int64
	// PageCacheBytes is the size of the tables from which any read of one is expected to wait for the disk; 0 is unlimited.
	PageCacheBytes uint64
	// MemtableBytes is the size at which the write buffer is flushed; 0 is 32 MiB.
	// It grows on use. A slow disk lets the buffers reach 4 times as much.
	MemtableBytes uint64
	// LargeStoreBytes is the size of the lower tier from which the store uses middle tiers
	// and partitions; 0 is 128 times MemtableBytes. It is not part of the format.
	LargeStoreBytes uint64
	// OutcomePeriod is the interval of deadlines whose outcomes are deleted together;
	// 0 is one minute. It is part of the format, and the same on all nodes.
	OutcomePeriod time.Duration
	// DisablesCompression saves 2 to 3% of a node's CPU. It is off because the disk then gets an eighth
	// more writes. Set it if the cores are saturated and the disk is not (journal/storage/disk-traffic.md).
	DisablesCompression bool
	// ForcesPreloads plans every read for a preload, whatever the caches hold. It is
	// for the simulation, which must not depend on them, and gains a server nothing.
	ForcesPreloads bool
	// MergesSynchronously runs all merges and filter builds within Flush and PublishSpans. It is
	// for the simulation, which must not depend on goroutines, and would stall a server's flushes.
	MergesSynchronously bool
	// OnDeletionChange may be nil. It receives the arguments of each Session.PutDeletionChange, and must not retain key. It is for
	// the simulation, whose checker needs the deletions that an abandonment removes from the feed, and gains a server nothing.
	OnDeletionChange func(key []byte, timestamp hlc.Timestamp, cause kv.DeletionCause)
	// KeepsObsoleteTables removes no table until RemoveObsoleteTables. Pebble ignores a
	// manifest from its first damaged record on, so live tables can appear obsolete.
	KeepsObsoleteTables bool
	// OnTableRepaired and Logger may be nil.
	OnTableRepaired func()
	Logger          *slog.Logger
}

func (o Options) applyDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.OnTableRepaired == nil {
		o.OnTableRepaired = func() {}
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	o.CacheBytes = cmp.Or(o.CacheBytes, defaultCacheBytes)
	o.VersionCacheBytes = cmp.Or(o.VersionCacheBytes, o.CacheBytes/versionCacheDivisor)
	o.KeyFilterBytes = cmp.Or(o.KeyFilterBytes, o.CacheBytes/keyFilterDivisor)
	o.TableFilterBytes = cmp.Or(o.TableFilterBytes, o.CacheBytes)
	o.PageCacheBytes = cmp.Or(o.PageCacheBytes, math.MaxUint64)
	o.MemtableBytes = max(cmp.Or(o.MemtableBytes, defaultMemtableBytes), minMemtableBytes)
	o.LargeStoreBytes = cmp.Or(o.LargeStoreBytes, o.MemtableBytes*buffersPerLargeStore)
	o.OutcomePeriod = max(cmp.Or(o.OutcomePeriod, time.Minute), minOutcomePeriod)
	return o
}

// makePebbleOptions returns the tuning that journal/storage/storage-engine.md measures.
func makePebbleOptions(options Options, fs vfs.FS, latch *tablefs.Latch) *pebble.Options {
	result := &pebble.Options{
		FS:            fs,
		Logger:        latch,
		EventListener: latch.NewEventListener(),
		Comparer:      rowcodec.Comparer,
		// Store.checkTableSizes does that.
		DisableConsistencyCheck: true,
		FormatMajorVersion:      tablefs.PebbleFormat,
		MaxOpenFiles:            tablefs.MaxOpenTables,
		DisableWAL:              true,
		CacheSize:               options.CacheBytes + 2*minMemtableBytes,
		// Rows arrive only by ingestion, so Pebble's memtable stays empty.
		MemTableSize: minMemtableBytes,
		// The store merges its tables itself, and waits for that itself.
		DisableAutomaticCompactions: true,
		DisableTableStats:           true,
		L0StopWritesThreshold:       math.MaxInt32,
	}
	result.Experimental.ReadSamplingMultiplier = -1
	result.Levels[0].FilterPolicy = tablefs.FilterPolicy
	return result
}
