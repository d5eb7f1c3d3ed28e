package node

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/rangestatistics"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// MaxShardCount is the most shard loops that a call ID can address.
const MaxShardCount = 64

// Environment is what a node needs from its driver. Any loop may call any
// method; none may block or call back into the node.
type Environment interface {
	ReadMonotonic() time.Duration
	ReadWallClock() time.Time
	// SendFrame may lose, duplicate or reorder frames. frame is valid only during
	// the call. Most of a frame is for the peer's loop with the same index.
	SendFrame(loop int, to kv.NodeID, frame []byte)
	// WakeLoop asks for a call of RunLoop.
	WakeLoop(loop int)
	// RequestLogSync asks for a sync that starts after this call. As an exception, it
	// may call StartLogSync and FinishLogSync.
	RequestLogSync(loop int)
	// RunAndReport runs work, which blocks on the disk, in the background, and then report.
	RunAndReport(work, report func())
}

// Config holds the parameters of a node. A zero size or count is the default.
type Config struct {
	// Address is the advertised address of this run, which the directory may not have yet.
	Address     string
	Environment Environment
	Store       *mvcc.Store
	Log         raftlog.Options
	ShardCount  int
	// SupportedVersions lets the simulation run nodes of two releases. Zero is the binary's own range.
	SupportedVersions clusterversion.Range
	// Seed must differ between the runs of a node.
	Seed    uint64
	Logger  *slog.Logger
	Metrics *metrics.Set
	// FlushResponses, if set, sends the responses that a loop has given so far. Each batch of
	// events calls it before the work that no client waits for.
	FlushResponses func()
	// CheckpointLogBytes is the growth of the shared log that starts a checkpoint.
	// It bounds the replay at a restart.
	CheckpointLogBytes int
	// RetainedLogBytes bounds the entries kept in memory for lagging followers.
	RetainedLogBytes   int
	SnapshotChunkBytes int
	// BudgetScale applies to unanswered requests, unfinished transactions and the rows of reads.
	BudgetScale budget.Scale
	// PieceKeyCount and DeltaBudgetCount are as in leaseholder.Services.
	PieceKeyCount, DeltaBudgetCount int
	// PieceBytes replaces eventloop.DefaultPieceBytes unless it is zero.
	PieceBytes int
	// BatchInterval replaces the batch interval that each loop derives, unless it is zero.
	BatchInterval time.Duration
	// AlternatesShardMerge merges and splits the shards whatever their load. It is for
	// the simulation, whose loops take no time, and gains a server nothing.
	AlternatesShardMerge bool
	// IgnoresNodeIDOffset makes the node issue timestamps and run IDs as v0.1.0 does. It is for the simulation
	// of a rollback, and gains a server nothing (journal/backup/timestamps-name-their-cluster.md).
	IgnoresNodeIDOffset bool
	// ReplaceResponse, if set, returns what a client gets instead of the response to a started request.
	// Every loop calls it. Package parakvtest loses responses with it.
	ReplaceResponse func(*parakvv1.Request, *parakvv1.Response) *parakvv1.Response
	// ToleratedStall is as in liveness.Config.
	ToleratedStall time.Duration
	// MinBlockingLimit is as in coordinator.Coordinator.
	MinBlockingLimit time.Duration
	// MaxVerificationPause, unless it is zero, shortens the pauses of the background verification.
	// It is for the simulation, whose faults last for less than one of them.
	MaxVerificationPause time.Duration
	// MaxActiveRequests is the highest sum of the admission windows of the loops.
	MaxActiveRequests int
	// ReadDiskUsage describes the disk of the store, and may block. With nil, it is never full.
	ReadDiskUsage func() (vfs.DiskUsage, error)
	// ReadThreadTime is as in replica.Config.
	ReadThreadTime func() time.Duration
	// SleepInBackground blocks a background task for a duration, or until the node stops. Nil returns at once, as virtual time needs.
	SleepInBackground func(time.Duration)
	// SpanSizes measures the ranges. Nil selects Store.
	SpanSizes rangestatistics.Store
	// OnDataLoss is called once if a peer proves that the disk was rolled back, or
	// if the node is retired, decommissioned or abandoned. The node is silent from then on.
	OnDataLoss func(cause error)
}

func (c Config) applyDefaults() Config {
	c.SupportedVersions = cmp.Or(c.SupportedVersions, clusterversion.GetSupported())
	c.ShardCount = cmp.Or(c.ShardCount, 1)
	c.CheckpointLogBytes = cmp.Or(c.CheckpointLogBytes, 128<<20)
	c.RetainedLogBytes = cmp.Or(c.RetainedLogBytes, 128<<20)
	c.SnapshotChunkBytes = cmp.Or(c.SnapshotChunkBytes, 1<<20)
	c.MaxActiveRequests = cmp.Or(c.MaxActiveRequests, 16_384)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.SpanSizes = cmp.Or[rangestatistics.Store](c.SpanSizes, c.Store)
	if c.SleepInBackground == nil {
		c.SleepInBackground = func(time.Duration) {}
	}
	if c.Metrics == nil {
		c.Metrics = metrics.New()
	}
	return c
}
