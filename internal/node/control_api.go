package node

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// GetRangeStatistics is control.StatisticsCollector.GetRangeStatistics.
func (n *Node) GetRangeStatistics() []wire.RangeStatistics {
	return n.control.statistics.GetRangeStatistics()
}

// CollectLoadReport is control.Placer.CollectLoadReport.
func (n *Node) CollectLoadReport(done func(*placement.LoadReport)) {
	n.control.placer.CollectLoadReport(done)
}

// RegisterNode is control.Placer.RegisterNode.
func (n *Node) RegisterNode(storeID, quarantinedStoreID uint64, address, zone string, supported clusterversion.Range, done func(kv.NodeID, *directory.Directory, error)) {
	n.control.placer.RegisterNode(storeID, quarantinedStoreID, address, zone, supported, done)
}

// EditDirectory is control.DirectoryCache.EditDirectory.
func (n *Node) EditDirectory(edit func(*directory.Directory) (*directory.Directory, error), hasEffect func(current, next *directory.Directory) bool, done func(error)) {
	n.control.directoryCache.EditDirectory(edit, hasEffect, done)
}

// HoldClockForRestart is liveness.Tracker.HoldClockForRestart. It must precede the first run of a loop.
func (n *Node) HoldClockForRestart() (delay time.Duration) { return n.liveness.HoldClockForRestart() }

// RefreshDirectory is control.DirectoryCache.RefreshDirectory.
func (n *Node) RefreshDirectory(done func(error)) { n.control.directoryCache.RefreshDirectory(done) }

// RegisterAddress changes this node's address in the directory. It calls done on a loop.
func (n *Node) RegisterAddress(address string, done func(error)) {
	n.EditDirectory(
		func(current *directory.Directory) (*directory.Directory, error) {
			return placement.MoveNode(current, n.id, address), nil
		},
		func(current, _ *directory.Directory) bool { return current.FindNode(n.id).Address == address }, done)
}

// ListDirectoryChanges passes the first committed changes after version to done, on a loop.
func (n *Node) ListDirectoryChanges(version uint64, done func([][]byte)) {
	n.control.post(func() { done(n.control.directoryCache.ListChanges(version)) })
}

// AdoptDirectoryChanges takes a result of ListDirectoryChanges from another node of the cluster.
func (n *Node) AdoptDirectoryChanges(changes [][]byte) {
	n.control.post(func() { n.control.directoryCache.AdoptOffer(0, changes) })
}

func (n *Node) requestRoutes(from kv.NodeID, group kv.GroupID, generation kv.HandoverID) {
	n.control.directoryCache.RequestRoutes(from, group, generation)
}
