package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
)

// ReplicaState describes one replica.
type ReplicaState = replica.Description

// InspectReplicas calls done on a loop with the node's replicas, in group order.
func (n *Node) InspectReplicas(done func([]ReplicaState)) {
	var states []ReplicaState
	visitShards(n.shards, func(s *shard) { states = s.host.DescribeReplicas(states) }, func() {
		slices.SortFunc(states, func(left, right ReplicaState) int { return cmp.Compare(left.Group, right.Group) })
		done(states)
	})
}

// CollectStatus calls done on a loop with all status fields but CPU and memory.
func (n *Node) CollectStatus(done func(*parakvv1.GetNodeStatusResponse)) {
	n.InspectReplicas(func(states []ReplicaState) {
		d := n.GetDirectory()
		status := &parakvv1.GetNodeStatusResponse{
			Initialized: true, ClusterId: d.ClusterID, NodeId: uint32(n.id), Zone: d.FindNode(n.id).Zone, Address: d.FindNode(n.id).Address,
			FreeDiskBytes: n.control.diskMonitor.GetFreeBytes(), IsDiskFull: n.liveness.GetStoragePressure(n.id).IsDiskFull(),
			HasLostRows: n.config.Store.HasLostRows(), Store: convertStoreStatistics(n.config.Store.GetStatistics()),
			StagingRecordCountsByCoordinator: map[uint32]uint64{},
			EventCounts:                      n.config.Metrics.GetEventCounts(), WallClockMicroseconds: n.environment.ReadWallClock().UnixMicro(),
		}
		status.Verification = n.summarizeVerification(states)
		for _, state := range states {
			if state.Group == kv.SystemGroupID {
				status.LeadsSystemGroup = state.HasLease
				continue
			}
			status.ReplicaCount++
			if state.IsUnderReplicated {
				status.UnderReplicatedGroupCount++
			}
			if !state.HasLease {
				continue
			}
			status.LeasedGroupCount++
			status.LeasedRangeCount += uint32(d.CountRanges(state.Group))
			status.LockCount += uint64(state.LockCount)
			status.RecordCount += uint64(state.RecordCount)
			status.StagingRecordCount += uint64(state.StagingCount)
			for _, coordinator := range state.StagingCoordinators {
				status.StagingRecordCountsByCoordinator[uint32(coordinator)]++
			}
		}
		done(status)
	})
}

// MeasureConsensus times up to sampleCount empty entries, one after another, in
// the groups whose lease the node holds. It calls done on a loop.
func (n *Node) MeasureConsensus(sampleCount int, done func([]time.Duration)) {
	var samples []time.Duration
	var measure func(turn, skippedCount int)
	measure = func(turn, skippedCount int) {
		s := n.shards[turn%len(n.shards)]
		s.post(func() {
			if len(samples) >= sampleCount || skippedCount == len(n.shards) {
				done(samples)
				return
			}
			isStarted := s.host.MeasureConsensus(func(elapsed time.Duration) {
				if elapsed == 0 {
					done(samples)
					return
				}
				samples = append(samples, elapsed)
				measure(turn+1, 0)
			})
			if !isStarted {
				measure(turn+1, skippedCount+1)
			}
		})
	}
	measure(0, 0)
}

// TransferLease calls done once the transfer has started, or with the reason that it cannot.
func (n *Node) TransferLease(group kv.GroupID, target kv.NodeID, done func(error)) {
	if int(group) >= len(n.GetDirectory().Groups) {
		done(fmt.Errorf("group_id=%d does not exist", group))
		return
	}
	s := n.getShard(group)
	s.post(func() { done(s.host.TransferLease(group, target)) })
}
