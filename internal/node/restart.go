package node

import (
	"bytes"
	"errors"
	"fmt"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/control"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// Open restores a bootstrapped node from its store and log.
func Open(config Config) (opened *Node, err error) {
	config = config.applyDefaults()
	if config.ShardCount < 1 || config.ShardCount > MaxShardCount {
		return nil, fmt.Errorf("shard_count=%d must be between 1 and %d", config.ShardCount, MaxShardCount)
	}
	stored, err := readIdentity(config.Store)
	if err != nil {
		return nil, err
	}
	storedDirectory, err := control.ReadDirectory(config.Store)
	if err != nil {
		return nil, err
	}
	cached := storedDirectory.GetCommitted()
	if cached.FindNode(stored.id).Retired {
		return nil, newRetiredError(cached.FindNode(stored.id), true)
	}
	stored.incarnation++
	n := &Node{config: config, environment: config.Environment, id: stored.id}
	n.chooseRun(stored.incarnation)
	n.clock = hlc.NewClock(uint32(n.id), n.environment.ReadMonotonic)
	n.storeDirectory(cached)
	n.deferredFrames.directory.Store(cached)
	n.requestBudget, n.memoryBudget = newRequestBudget(config.BudgetScale), coordinator.NewMemoryBudget(config.BudgetScale)
	n.registry = replica.NewRegistry(n.GetDirectory)
	n.control = newControlLoop(n, stored, storedDirectory)
	for index := range config.ShardCount {
		n.shards = append(n.shards, newShard(n, index))
		n.loops = append(n.loops, n.shards[index].loop)
	}
	n.loops = append(n.loops, n.control.loop)
	// A replay reads the store, whose failure panics. Store.Close needs the sessions closed.
	defer func() {
		if opened == nil {
			err = errors.Join(err, n.Close())
		}
	}()
	n.control.taskLoop.Marker, err = control.OpenVersionMarker(n.control.taskLoop, config.SupportedVersions)
	if err != nil {
		return nil, err
	}
	if err := n.restoreAbandonments(); err != nil {
		return nil, err
	}
	if err := n.control.loadZoneCheck(); err != nil {
		return nil, err
	}
	if err := n.restore(); err != nil {
		return nil, err
	}
	return n, nil
}

// restore replays the log on the checkpoints and makes the new incarnation durable.
func (n *Node) restore() error {
	loader, err := replica.NewLoader(n.config.Store, n.GetDirectory(), func(group kv.GroupID) *replica.Host { return n.getShard(group).host })
	if err != nil {
		return err
	}
	ancestors, err := readRunHistory(n.config.Store)
	if err != nil {
		return err
	}
	var previous wire.Run
	if len(ancestors) > 0 {
		previous = ancestors[len(ancestors)-1]
	}
	var latest nodeRecord
	n.config.Log.PreviousRunID, n.config.Log.InheritedEnds = previous.ID, computeInheritedEnds(ancestors)
	n.log, err = raftlog.Open(n.config.Log, func(record []byte) error {
		if len(record) > 0 && record[0] == replica.LogRecordTag {
			return loader.Replay(record)
		}
		if len(record) > 0 && record[0] == control.DirectoryRecordTag {
			return n.control.directoryCache.ReplayRecord(record)
		}
		return codec.Decode(bytes.Clone(record), &latest)
	})
	if err != nil {
		return convertReplayError(err)
	}
	n.hasIgnoredOffset = isRunWithoutOffset(previous.ID) && n.GetDirectory().Maintenance.GetNodeIDOffset() != 0
	stored, end := &n.control.identity, n.log.GetEndPosition()
	if end < stored.logPosition || latest.generation > stored.generation {
		return fmt.Errorf("%w: the log ends at position %d and follows checkpoint %d, but the store has checkpoint %d at position %d",
			ErrDataLoss, end, latest.generation, stored.generation, stored.logPosition)
	}
	n.run.LogPosition = uint64(end)
	if n.run.DiscontinuityID, err = readDiscontinuityID(n.config.Store); err != nil {
		return err
	}
	n.durablePosition.Store(uint64(end))
	n.control.createLogTasks()
	if err := n.startLogRun(loader, &latest); err != nil {
		return err
	}
	for _, s := range n.shards {
		s.host.SetDiscontinuity(loader.HasDiscontinuity())
	}
	if err := loader.Finish(); err != nil {
		return convertReplayError(err)
	}
	n.liveness.Start(n.run, &latest.liveness, ancestors...)
	n.liveness.SetDirectory(n.GetDirectory())
	if loader.HasDiscontinuity() {
		n.liveness.CollectRunFences()
	}
	err = n.log.RecordRun(previous.ID, n.run.ID, func() error {
		n.control.writeRun()
		return n.config.Store.Flush()
	})
	if errors.Is(err, raftlog.ErrNoRunRecord) {
		n.config.Logger.Warn("after a reboot, each replica will wait for all other voters; set CACHE_DIRECTORY to a writable directory outside the data volume", "error", err)
		return nil
	}
	return err
}

func convertReplayError(err error) error {
	if errors.Is(err, raftlog.ErrCorrupt) || errors.Is(err, replica.ErrMissingEntries) {
		return fmt.Errorf("%w: %w", ErrDataLoss, err)
	}
	return err
}

// startLogRun decides from the log's evidence when the replicas count, and makes that
// decision durable before the new run replaces the evidence.
func (n *Node) startLogRun(loader *replica.Loader, latest *nodeRecord) error {
	continuity := n.log.GetContinuity()
	isUnrecorded := continuity == raftlog.ContinuityUnrecorded && n.run.Incarnation > 1
	isDamaged, isCopy := n.log.IsDamaged(), n.log.IsCopyOf(latest.segmentFile) || isUnrecorded
	isChanged := continuity == raftlog.ContinuityBroken
	isSuspect := isDamaged || isCopy || isChanged
	if err := n.control.recordLossSigns(map[parakvv1.LossSign]bool{
		parakvv1.LossSign_LOSS_SIGN_LOG_DAMAGED: isDamaged, parakvv1.LossSign_LOSS_SIGN_LOG_COPIED: isCopy, parakvv1.LossSign_LOSS_SIGN_LOG_CHANGED: isChanged && !isCopy,
	}, loader.HasUnconfirmedReplicas()); err != nil {
		return err
	}
	if isSuspect || (n.run.Incarnation > 1 && continuity != raftlog.ContinuityProven) {
		if !isSuspect {
			n.config.Logger.Info("the log has no proof of continuity, as after a power loss; each replica waits for its last contact or for all other voters")
		}
		n.control.advanceDiscontinuityID()
		loader.MarkDiscontinuity(n.control.session, n.getLogLoss())
		if err := n.config.Store.Flush(); err != nil {
			return err
		}
	}
	if isSuspect {
		n.config.Logger.Warn("the log may lack acknowledged records; each replica waits for all other voters", "is_damaged", isDamaged, "is_copy", isCopy, "is_changed", isChanged,
			"lacks_run_record", isUnrecorded)
		if err := n.dropContacts(latest); err != nil {
			return err
		}
	}
	err := n.log.StartRun()
	if errors.Is(err, raftlog.ErrNoSharedMemory) {
		n.config.Logger.Warn("after a crash of this process, only the run record can prove the log's continuity", "error", err)
		return nil
	}
	return err
}

func (n *Node) getLogLoss() wire.LogLoss {
	switch {
	case n.log.IsDamaged() || n.log.IsBehindRunRecord():
		return wire.LogLossRecords
	case n.log.IsSuperseded():
		return wire.LogLossRuns
	}
	return wire.LogLossNone
}

// RecordCleanStop ends the log's writes, and leaves proof of continuity that outlives a reboot. Close calls it.
func (n *Node) RecordCleanStop() {
	if err := n.log.RecordCleanStop(); err != nil {
		n.config.Logger.Warn("could not record the clean stop of the log", "error", err)
	}
}

// dropContacts makes each unconfirmed replica need the log reports of all other voters.
func (n *Node) dropContacts(latest *nodeRecord) error {
	latest.liveness.Contacts, latest.liveness.Separations, latest.segmentFile = nil, nil, n.log.GetSegmentFile()
	n.log.Append(codec.Append(nil, latest))
	if err := n.SyncLog(); err != nil {
		return err
	}
	return n.log.ClearDamage()
}
