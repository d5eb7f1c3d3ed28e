package node

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/control"
	"github.com/lemonfield-pay/parakv/internal/node/expiry"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// maxDirectoryFlushDelay is how long a busy node may wait for its next checkpoint to make
// a change of the system group's replicas durable.
const maxDirectoryFlushDelay = 10 * time.Second

// controlTasks are the control loop's instances of package control.
type controlTasks struct {
	taskLoop       *control.Loop
	directoryCache *control.DirectoryCache
	placer         *control.Placer
	statistics     *control.StatisticsCollector
	diskMonitor    *control.DiskMonitor
	orphanSweeper  *control.OrphanSweeper
	verifier       *verification.Verifier
	deleter        *expiry.Deleter
	// checkpointer and collector are set once the log is open.
	checkpointer *control.Checkpointer
	collector    *control.Collector
	// durableGeneration is the number of checkpoints that the store has flushed.
	durableGeneration uint64
}

func (c *controlLoop) createTasks(stored control.StoredDirectory) {
	n := c.node
	c.taskLoop = &control.Loop{
		Context: c.context, Address: n.config.Address, Store: n.config.Store, Session: c.session, IsReady: n.IsReady, Post: c.post, HostCount: n.config.ShardCount,
		PostToHosts: func(task func(*replica.Host)) {
			for _, s := range n.shards {
				s.postToHost(task)
			}
		},
		PostToHost: func(group kv.GroupID, task func(*replica.Host)) { n.getShard(group).postToHost(task) },
	}
	c.directoryCache = control.NewDirectoryCache(c.taskLoop, stored, control.DirectoryConfig{Router: c.router, AppendLog: c.appendLog, OnPublish: n.publishDirectory, OnAdopt: c.observeAdoptedDirectory})
	c.placer = control.NewPlacer(c.taskLoop, c.directoryCache)
	c.statistics = control.NewStatisticsCollector(c.taskLoop, n.config.SpanSizes)
	c.diskMonitor = control.NewDiskMonitor(c.taskLoop, n.registry, n.config.ReadDiskUsage)
	c.verifier = verification.NewVerifier(c.taskLoop, c.directoryCache, c.placer.IsLeading, n.config.MaxVerificationPause, n.waitForCopy)
	c.deleter = expiry.NewDeleter(c.taskLoop, c.directoryCache, c.router)
	c.orphanSweeper = control.NewOrphanSweeper(c.taskLoop, n.registry)
}

// createLogTasks follows the opening of the log.
func (c *controlLoop) createLogTasks() {
	c.durableGeneration = c.identity.generation
	c.checkpointer = control.NewCheckpointer(c.taskLoop, control.CheckpointConfig{
		Log: c.node.log, LogBytes: c.node.config.CheckpointLogBytes, StartPosition: c.identity.truncationPosition,
		IsReplaying: c.node.isWarmingUp,
		WriteRecord: func(position raftlog.Position) {
			c.identity.generation++
			c.identity.truncationPosition = position
			c.writeIdentity()
		},
		OnFlushed:        func() { c.durableGeneration = c.identity.generation },
		PersistNodeState: func(done func()) { c.persistLiveness(c.node.liveness.GetState(), done) },
	})
	c.collector = control.NewCollector(c.taskLoop, c.checkpointer, c.directoryCache)
}

func (s *shard) postToHost(task func(*replica.Host)) { s.post(func() { task(s.host) }) }

func (n *Node) publishDirectory(next *directory.Directory) {
	n.storeDirectory(next)
	n.liveness.SetDirectory(next)
	for _, s := range n.shards {
		s.post()
	}
	n.deliverDeferredFrames(next)
}

func (c *controlLoop) observeAdoptedDirectory(previous, next *directory.Directory) {
	if next.FindNode(c.node.id).Retired {
		c.node.reportDataLoss(newRetiredError(next.FindNode(c.node.id), c.node.registry.HasReplicas()))
	} else if !haveSameSystemReplicas(previous, next) && !c.node.config.Store.HasLostRows() {
		// A restart needs these to reach the cluster, and the log of a node without replicas
		// grows too slowly to cause a checkpoint. A log-only node keeps its log, which may be
		// the only copy of its latest rows.
		c.checkpointer.RequestCheckpoint(maxDirectoryFlushDelay, func() {})
	}
}

// haveSameSystemReplicas ignores their order, which is only the preference for the lease.
func haveSameSystemReplicas(previous, next *directory.Directory) bool {
	return !slices.ContainsFunc(next.Groups[kv.SystemGroupID].Replicas, func(id kv.ReplicaID) bool {
		return !slices.Contains(previous.Groups[kv.SystemGroupID].Replicas, id)
	})
}

func (c *controlLoop) respondToLoadReportRequest(from kv.NodeID, request *wire.LoadReportRequest) {
	report := &wire.NodeReport{LoadReportID: request.LoadReportID, Incarnation: c.node.run.Incarnation, IsDraining: c.node.hasDrainGraceEnded()}
	report.StoragePressure = c.node.liveness.GetStoragePressure(c.node.id)
	if c.node.config.Store.HasLostRows() {
		report.StoragePressure |= wire.PressureDiskFull
	}
	hasDifference := false
	visitShards(c.node.shards, func(s *shard) {
		s.host.AddToReport(report)
		hasDifference = hasDifference || len(s.host.ListDifferingGroups()) > 0
		report.IsCoordinating = report.IsCoordinating || s.coordinator.HasUnfinishedRequests()
	}, func() {
		c.post(func() {
			c.directoryCache.AddToReport(report)
			c.taskLoop.Marker.AddToReport(&report.Versions)
			c.verifier.AddToReport(&report.Versions, hasDifference)
			placement.AddStatistics(report, c.node.GetRangeStatistics())
			c.send(from, wire.Envelope{Body: report})
		})
	})
}
