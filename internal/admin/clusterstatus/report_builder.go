package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
)

// reportBuilder holds what a Report is derived from.
type reportBuilder struct {
	Report
	// latestReplicas has the leaderless replica of each group that has applied the most.
	latestReplicas map[uint32]*parakvv1.LeaderlessReplica
	// leaderlessReplicas is indexed by group ID and node ID.
	leaderlessReplicas map[uint32]map[uint32]*parakvv1.LeaderlessReplica
	// awaitedNodeIDs, unconfirmedNodeIDs and contradictedNodeIDs are indexed by group ID.
	awaitedNodeIDs, unconfirmedNodeIDs, contradictedNodeIDs map[uint32][]uint32
	// awaitedNodes is indexed by node ID.
	awaitedNodes                                                           map[uint32]*parakvv1.AwaitedNode
	upNodeIDs, abandonedNodeIDs, leasedGroupIDs, underReplicatedGroupIDs   map[uint32]bool
	stalledNodeIDs, isolatedNodeIDs, unacceptedNodeIDs                     []uint32
	isRestoring                                                            bool
	leavingNodeCount, fullNodeCount, corruptNodeCount, catchingUpNodeCount int
}

// buildReport merges the samples. cluster is nil if no endpoint is in one.
func buildReport(cluster *parakvv1.GetClusterResponse, samples []nodeSample, window time.Duration) *reportBuilder {
	b := &reportBuilder{
		Report:         Report{Initialized: cluster != nil, GroupCount: cluster.GetGroupCount(), Problems: []string{}, DegradedGroups: []Group{}, OldestLocks: []LockHolder{}},
		awaitedNodeIDs: map[uint32][]uint32{}, unconfirmedNodeIDs: map[uint32][]uint32{}, contradictedNodeIDs: map[uint32][]uint32{},
		awaitedNodes: map[uint32]*parakvv1.AwaitedNode{}, abandonedNodeIDs: map[uint32]bool{}, latestReplicas: map[uint32]*parakvv1.LeaderlessReplica{},
		leaderlessReplicas: map[uint32]map[uint32]*parakvv1.LeaderlessReplica{},
		upNodeIDs:          map[uint32]bool{}, leasedGroupIDs: map[uint32]bool{}, underReplicatedGroupIDs: map[uint32]bool{},
	}
	if b.Initialized {
		b.ClusterID = fmt.Sprintf("%016x", cluster.ClusterId)
	}
	var responses []*parakvv1.SampleNodeResponse
	for _, sample := range samples {
		if b.addNode(sample, cluster.GetClusterId()) == NodeStateUp {
			responses = append(responses, sample.response)
		}
	}
	b.addVersions(responses)
	for _, response := range responses {
		b.addWaits(response)
	}
	for index := range b.Nodes {
		node := &b.Nodes[index]
		node.IsAbandoned = b.abandonedNodeIDs[node.NodeID]
		// A node is not at fault if the other zones are down.
		node.IsIsolated = node.IsIsolated && slices.ContainsFunc(b.Nodes, func(other Node) bool { return other.State == NodeStateUp && other.Zone != node.Zone })
		if node.IsIsolated {
			b.isolatedNodeIDs = MergeNodeIDs(b.isolatedNodeIDs, node.NodeID)
		}
	}
	slices.SortStableFunc(b.Nodes, func(left, right Node) int { return cmp.Compare(left.Zone, right.Zone) })
	sortByAge(b.OldestLocks)
	b.OldestLocks = keepFirst(b.OldestLocks)
	if b.Initialized && window > 0 {
		b.Activity = summarizeActivity(responses, window)
	}
	return b
}

func keepFirst[Item any](items []Item) []Item { return items[:min(len(items), MaxListLength)] }

func (b *reportBuilder) addNode(sample nodeSample, clusterID uint64) NodeState {
	member, status := sample.member, sample.response.GetStatus()
	node := Node{NodeID: member.NodeId, Zone: cmp.Or(member.Zone, status.GetZone()), Address: member.Address, Version: sample.response.GetVersion()}
	switch {
	case sample.err != nil:
		node.State, node.Error = NodeStateUnreachable, sample.err.Error()
	case !status.GetInitialized():
		node.State = NodeStateWaiting
		b.ReachableNodeCount++
	case b.Initialized && !sample.isFromMember(clusterID):
		node.State = NodeStateReplaced
	default:
		node.State = NodeStateUp
		node.ReplicaCount, node.LeadsSystemGroup, node.ResidentMemoryBytes = status.ReplicaCount, status.LeadsSystemGroup, status.ResidentMemoryBytes
		if state := sample.response.PlacementState; state != parakvv1.NodeState_NODE_STATE_ACTIVE {
			node.Transition = formatEnum(state, "NODE_STATE_")
			b.leavingNodeCount++
		}
		if node.FreeDiskBytes, node.IsDiskFull = status.FreeDiskBytes, status.IsDiskFull; node.IsDiskFull {
			b.fullNodeCount++
		}
		if node.RepairedTableCount, node.HasLostRows = status.EventCounts[metrics.TableRepaired.String()], status.HasLostRows; node.HasLostRows {
			b.corruptNodeCount++
		}
		if node.IsCatchingUp = sample.response.IsCatchingUp; node.IsCatchingUp {
			b.catchingUpNodeCount++
		}
		if node.IsStalled = sample.response.IsStalled; node.IsStalled {
			b.stalledNodeIDs = MergeNodeIDs(b.stalledNodeIDs, node.NodeID)
		}
		node.IsIsolated = sample.response.IsIsolated
		for _, sign := range sample.response.LossSigns {
			node.LossSigns = append(node.LossSigns, formatEnum(sign, "LOSS_SIGN_"))
		}
		node.addStatus(status)
		b.addSample(sample.response)
		b.ReachableNodeCount++
	}
	b.NodeCount++
	b.Nodes = append(b.Nodes, node)
	return node.State
}

func (c *LeaseCounts) addStatus(status *parakvv1.GetNodeStatusResponse) {
	c.LeasedGroupCount += status.LeasedGroupCount
	c.LeasedRangeCount += status.LeasedRangeCount
	c.UnderReplicatedGroupCount += status.UnderReplicatedGroupCount
	c.LockCount += status.LockCount
	c.StagingRecordCount += status.StagingRecordCount
}

func (b *reportBuilder) addSample(response *parakvv1.SampleNodeResponse) {
	status := response.Status
	b.addStatus(status)
	b.upNodeIDs[status.NodeId] = true
	b.HistoryHoldCount = max(b.HistoryHoldCount, response.HistoryHoldCount)
	b.HeldHistorySeconds = max(b.HeldHistorySeconds, response.HeldHistoryMicroseconds/1e6)
	b.StalledCommitCount += response.StalledCommitCount
	b.isRestoring = b.isRestoring || response.IsRestoring
	if response.IsAwaitingAcceptance {
		b.unacceptedNodeIDs = append(b.unacceptedNodeIDs, status.NodeId)
	}
	for _, groupID := range response.LeasedGroupIds {
		b.leasedGroupIDs[groupID] = true
	}
	for _, groupID := range response.StalledGroupIds {
		delete(b.leasedGroupIDs, groupID)
	}
	for _, nodeID := range response.AbandonedNodeIds {
		b.abandonedNodeIDs[nodeID] = true
	}
	for _, groupID := range response.ContradictedGroupIds {
		b.contradictedNodeIDs[groupID] = MergeNodeIDs(b.contradictedNodeIDs[groupID], status.NodeId)
	}
	for _, replica := range response.LeaderlessReplicas {
		if b.leaderlessReplicas[replica.GroupId] == nil {
			b.leaderlessReplicas[replica.GroupId] = map[uint32]*parakvv1.LeaderlessReplica{}
		}
		b.leaderlessReplicas[replica.GroupId][status.NodeId] = replica
		if replica.AppliedIndex > b.latestReplicas[replica.GroupId].GetAppliedIndex() {
			b.latestReplicas[replica.GroupId] = replica
		}
	}
	for _, groupID := range response.UnderReplicatedGroupIds {
		b.underReplicatedGroupIDs[groupID] = true
	}
	b.Verification.addStatus(status)
	b.Recoveries.addEvents(status.EventCounts)
	b.OldestLocks = appendHolders(b.OldestLocks, status.NodeId, response.OldestHolders)
}

// addWaits needs all of upNodeIDs. It leaves out a voter that the replica reaches,
// because the replica then only needs that voter's entries, and one that only needs the operator's call.
func (b *reportBuilder) addWaits(response *parakvv1.SampleNodeResponse) {
	isSuspected := map[uint32]bool{}
	for _, awaited := range response.AwaitedNodes {
		b.awaitedNodes[awaited.NodeId], isSuspected[awaited.NodeId] = awaited, awaited.IsSuspected && !slices.Contains(b.unacceptedNodeIDs, awaited.NodeId)
	}
	b.DirectoryAwaitedNodeIDs = MergeNodeIDs(b.DirectoryAwaitedNodeIDs, response.DirectoryAwaitedNodeIds...)
	for _, waiting := range response.WaitingReplicas {
		missingIDs := slices.DeleteFunc(slices.Clone(waiting.AwaitedNodeIds), func(nodeID uint32) bool { return b.upNodeIDs[nodeID] && !isSuspected[nodeID] })
		b.awaitedNodeIDs[waiting.GroupId] = MergeNodeIDs(b.awaitedNodeIDs[waiting.GroupId], missingIDs...)
		b.unconfirmedNodeIDs[waiting.GroupId] = MergeNodeIDs(b.unconfirmedNodeIDs[waiting.GroupId], response.Status.NodeId)
	}
}

func (b *reportBuilder) describeAwaitedNodes() {
	for _, nodeID := range MergeNodeIDs(b.AwaitedNodeIDs, b.DirectoryAwaitedNodeIDs...) {
		b.AwaitedNodes = append(b.AwaitedNodes, AwaitedNode{
			NodeID: nodeID, Zone: b.awaitedNodes[nodeID].GetZone(), Address: b.awaitedNodes[nodeID].GetAddress(), IsUp: b.upNodeIDs[nodeID],
			IsDisplaced: !slices.ContainsFunc(b.Nodes, func(node Node) bool { return node.NodeID == nodeID }),
		})
	}
}

// MergeNodeIDs returns the sorted union in a new slice.
func MergeNodeIDs(nodeIDs []uint32, added ...uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(nodeIDs, added))))
}

// listRowSources returns Group.RowSourceNodeIDs for the replicas of one group, by node ID.
func listRowSources(replicas map[uint32]*parakvv1.LeaderlessReplica) (nodeIDs []uint32) {
	var voterIDs []uint32
	for _, replica := range replicas {
		voterIDs = MergeNodeIDs(voterIDs, replica.VoterNodeIds...)
	}
	for sourceID, source := range replicas {
		for otherID, other := range replicas {
			// The destination of a move lacks rows that all voters have.
			isLearner := len(voterIDs) > 0 && !slices.Contains(voterIDs, otherID)
			if otherID != sourceID && !isLearner && (other.HasRowGaps || !hasCompactedEntries(other, source)) {
				nodeIDs = MergeNodeIDs(nodeIDs, sourceID)
			}
		}
	}
	return nodeIDs
}

// hasCompactedEntries reports whether replica has applied the entries that source has compacted, or is known to have them in its log.
func hasCompactedEntries(replica, source *parakvv1.LeaderlessReplica) bool {
	return replica.AppliedIndex+1 >= source.FirstLogIndex ||
		(replica.LastLogIndex+1 >= source.FirstLogIndex && replica.LastLogTerm == source.CompactedTerm)
}

// addGroups finds the degraded groups and states the problems of the cluster.
func (b *reportBuilder) addGroups(descriptions []*parakvv1.GroupDescription) {
	var unavailable, underReplicated []Group
	var contradictedNodeIDs []uint32
	for _, description := range descriptions {
		group := Group{GroupID: description.GroupId, RangeCount: description.RangeCount, ReplicaNodeIDs: slices.Sorted(slices.Values(description.ReplicaNodeIds))}
		if !b.leasedGroupIDs[group.GroupID] {
			// The directory lists the destination of a move, but the group needs a majority of its present voters.
			group.ReplicaNodeIDs = MergeNodeIDs(group.ReplicaNodeIDs, b.latestReplicas[group.GroupID].GetVoterNodeIds()...)
		}
		group.DownNodeIDs = slices.DeleteFunc(slices.Clone(group.ReplicaNodeIDs), func(nodeID uint32) bool { return b.upNodeIDs[nodeID] })
		group.AwaitedNodeIDs, group.ContradictedNodeIDs = b.awaitedNodeIDs[group.GroupID], b.contradictedNodeIDs[group.GroupID]
		group.UnconfirmedNodeIDs = b.unconfirmedNodeIDs[group.GroupID]
		contradictedNodeIDs = MergeNodeIDs(contradictedNodeIDs, group.ContradictedNodeIDs...)
		b.RangeCount += group.RangeCount
		switch {
		case !b.leasedGroupIDs[group.GroupID]:
			group.State, group.RowSourceNodeIDs = GroupStateUnavailable, listRowSources(b.leaderlessReplicas[group.GroupID])
			group.HasLeaderlessReplica = len(b.leaderlessReplicas[group.GroupID]) > 0
			b.UnleasedRangeCount += group.RangeCount
			b.AwaitedNodeIDs = MergeNodeIDs(b.AwaitedNodeIDs, group.AwaitedNodeIDs...)
			unavailable = append(unavailable, group)
		case b.underReplicatedGroupIDs[group.GroupID]:
			group.State = GroupStateUnderReplicated
			b.UnderReplicatedRangeCount += group.RangeCount
			underReplicated = append(underReplicated, group)
		}
	}
	b.UnavailableGroups = unavailable
	b.describeAwaitedNodes()
	b.addActions(contradictedNodeIDs)
	degraded := slices.Concat(unavailable, underReplicated)
	b.DegradedGroupCount, b.DegradedGroups = len(degraded), append(b.DegradedGroups, keepFirst(degraded)...)

	if b.isRestoring && !b.IsStandby {
		b.Problems = append(b.Problems, "clients are refused until 'parakv restore' has finished, or 'parakv promote' on a standby")
	}
	addProblem := func(count, totalCount int, description string) {
		if count > 0 {
			b.Problems = append(b.Problems, fmt.Sprintf("%d of %d %s", count, totalCount, description))
		}
	}
	addProblem(int(b.UnleasedRangeCount), int(b.RangeCount), "ranges unavailable")
	if len(b.AwaitedNodeIDs) > 0 {
		b.Problems = append(b.Problems, "restarted replicas wait for node "+FormatNodeIDs(b.AwaitedNodeIDs))
	}
	if len(b.DirectoryAwaitedNodeIDs) > 0 {
		b.Problems = append(b.Problems, "repairs, joins and other directory changes wait for node "+FormatNodeIDs(b.DirectoryAwaitedNodeIDs))
	}
	if len(contradictedNodeIDs) > 0 {
		b.Problems = append(b.Problems, "leaders lack entries that are committed on node "+FormatNodeIDs(contradictedNodeIDs))
	}
	if len(b.isolatedNodeIDs) > 0 {
		b.Problems = append(b.Problems, "no other zone is reachable from node "+FormatNodeIDs(b.isolatedNodeIDs))
	}
	if len(b.stalledNodeIDs) > 0 {
		b.Problems = append(b.Problems, "disk reads or replication are stalled on node "+FormatNodeIDs(b.stalledNodeIDs))
	}
	if b.StalledCommitCount > 0 {
		b.Problems = append(b.Problems, fmt.Sprintf("%d commits stalled for over a second", b.StalledCommitCount))
		b.Actions = append(b.Actions, "'parakv transaction list' shows the stalled commits, and 'parakv inspect' what one waits for")
	}
	b.addVerificationProblems()
	addProblem(b.corruptNodeCount, b.NodeCount, "nodes with a corrupt store, waiting for replacement")
	addProblem(b.fullNodeCount, b.NodeCount, "nodes with a full disk")
	addProblem(int(b.UnderReplicatedRangeCount), int(b.RangeCount), "ranges under-replicated")
	addProblem(b.NodeCount-len(b.upNodeIDs), b.NodeCount, "nodes down")
	addProblem(b.catchingUpNodeCount, b.NodeCount, "nodes catching up")
	addProblem(b.leavingNodeCount, b.NodeCount, "nodes draining or decommissioning")
	if index := slices.IndexFunc(degraded, func(group Group) bool { return group.GroupID == 0 }); index >= 0 {
		b.Problems = append(b.Problems, "system group "+string(degraded[index].State))
	}
	if len(b.Problems) == 0 {
		addProblem(len(degraded), int(b.GroupCount), "groups, which have no ranges, unavailable or under-replicated")
	}
}
