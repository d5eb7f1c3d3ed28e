package node

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/liveness"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/admission"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/congestion"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// ErrDataLoss reports that the node has lost data that it acknowledged, so it
// must not take part in the cluster under its node ID again.
var ErrDataLoss = errors.New("the data directory has lost acknowledged data")

// Node is one run of a node.
type Node struct {
	config      Config
	environment Environment
	id          kv.NodeID
	run         wire.Run
	clock       *hlc.Clock
	liveness    *liveness.Tracker
	log         *raftlog.Log
	directory   atomic.Pointer[directory.Directory]
	// randomSeed is that of the run. hasIgnoredOffset is set if the previous run issued timestamps without the node ID offset.
	randomSeed       uint64
	hasIgnoredOffset bool

	// loops has the shards and then the control loop.
	loops    []*loop
	shards   []*shard
	control  *controlLoop
	registry *replica.Registry
	shardMerger

	// syncStartedAt is zero while no sync is in progress.
	syncStartedAt              atomic.Int64
	diskCongestion             congestion.Controller
	logDelayMeter              admission.LogDelayMeter
	logDelay, lastSyncDuration atomic.Int64
	durablePosition            atomic.Uint64
	isProcessingDisabled       atomic.Bool
	// drainGraceDeadline is the monotonic time at which drainGracePeriod ends, or zero.
	drainGraceDeadline atomic.Int64
	// abandonedNodes is liveness.ListAbandonedNodes, or nil.
	abandonedNodes atomic.Pointer[[]kv.NodeID]
	deferredFrames deferredFrames
	// exitDeadline is the monotonic time at which a log-only node stops waiting for its requests, or zero.
	exitDeadline  atomic.Int64
	sendFilter    atomic.Pointer[SendFilter]
	requestBudget *budget.Budget
	memoryBudget  *budget.Budget
	requestSerial atomic.Uint64
}

func (n *Node) getShard(group kv.GroupID) *shard {
	return n.shards[n.GetDirectory().Groups[group].Stripe%uint32(len(n.shards))]
}

// Close releases the log and the store's sessions, but not the store. The
// driver must have stopped all other calls and background tasks.
func (n *Node) Close() error {
	for _, s := range n.shards {
		s.host.Close()
	}
	n.control.session.Close()
	if n.log == nil {
		return nil
	}
	n.RecordCleanStop()
	return n.log.Close()
}

// GetID returns the node's ID.
func (n *Node) GetID() kv.NodeID { return n.id }

// GetDirectory returns the cached directory.
func (n *Node) GetDirectory() *directory.Directory { return n.directory.Load() }

// CountLoops returns the number of loops that the driver must run.
func (n *Node) CountLoops() int { return len(n.loops) }

// SyncLog blocks until the appended records are durable. An error must stop the node.
func (n *Node) SyncLog() error {
	write, err := n.StartLogSync()
	if write == nil {
		return err
	}
	return n.FinishLogSync(write.Execute())
}

// NewLogWriter returns a writer for the results of StartLogSync, as raftlog.Log.NewAsyncWriter does.
func (n *Node) NewLogWriter() (*raftlog.AsyncWriter, error) { return n.log.NewAsyncWriter() }

// StartLogSync returns the write of the appended records, or nil if there are none. The
// driver passes its result to FinishLogSync before the next call. An error must stop the node.
func (n *Node) StartLogSync() (*raftlog.Write, error) {
	startedAt := n.environment.ReadMonotonic()
	write, err := n.log.StartSync()
	if write != nil {
		n.syncStartedAt.Store(int64(startedAt))
	}
	return write, err
}

// measureSyncAge returns for how long a sync has been in progress, or zero. Any goroutine may call it.
func (n *Node) measureSyncAge(now time.Duration) time.Duration {
	if startedAt := time.Duration(n.syncStartedAt.Load()); startedAt != 0 {
		return max(now-startedAt, 0)
	}
	return 0
}

// FinishLogSync wakes the loops that wait for the log. An error must stop the node.
func (n *Node) FinishLogSync(writeErr error) error {
	position, err := n.log.FinishSync(writeErr)
	if err != nil {
		return err
	}
	now := n.environment.ReadMonotonic()
	duration := now - time.Duration(n.syncStartedAt.Swap(0))
	for _, l := range n.loops {
		if l.appendedPosition.Load() > n.durablePosition.Load() {
			l.syncedAt.Store(int64(now))
		}
	}
	if previous := n.durablePosition.Swap(uint64(position)); previous != uint64(position) {
		n.config.Metrics.Count(metrics.LogSynced)
		n.config.Metrics.Observe(metrics.StageLogSync, duration)
		n.lastSyncDuration.Store(int64(duration))
		n.diskCongestion.ObserveSync(duration)
		if previous != 0 {
			n.logDelayMeter.ObserveWrite(now, duration, int(uint64(position)-previous))
			n.logDelay.Store(int64(n.logDelayMeter.GetDelay()))
		}
	}
	for _, l := range n.loops {
		if l.appendedPosition.Load() > l.confirmedPosition.Load() {
			l.post()
		}
	}
	return nil
}

func (n *Node) getCoordinatorShard(nonce uint64) *shard { return n.shards[nonce%uint64(len(n.shards))] }

// reportDataLoss disables processing before the node can vote or respond again.
func (n *Node) reportDataLoss(cause error) {
	if !n.isProcessingDisabled.Swap(true) {
		if errors.Is(cause, ErrDataLoss) {
			n.config.Metrics.Count(metrics.RollbackDetected)
		}
		n.config.OnDataLoss(cause)
	}
}
