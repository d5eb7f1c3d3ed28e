package node

import (
	"fmt"
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
)

// Readiness says whether the node could stand in for a peer that stops. It may
// accept requests long before.
type Readiness struct {
	replica.Readiness
	// IsConnected is set if the node accepts requests and reaches another zone.
	IsConnected bool
	// IsDiskFull is set if the node does not count toward the majority for a put or an add.
	IsDiskFull bool
	// HasLostRows is set on a log-only node, which can take no lease.
	HasLostRows bool
	// MayReplaceSilentNode is set until the node's zoneCheck has ended.
	MayReplaceSilentNode bool
}

// CollectReadiness calls done on a loop.
func (n *Node) CollectReadiness(done func(Readiness)) {
	var readiness Readiness
	visitShards(n.shards, func(s *shard) {
		s.host.AddToReadiness(&readiness.Readiness)
		readiness.LaggingCount += s.countMissingReplacements()
	}, func() {
		if n.hasPredecessor() {
			readiness.LaggingCount = max(readiness.LaggingCount, 1) // Its replicas may be rebuilt on other nodes.
		}
		readiness.IsConnected = n.IsReady() && !n.IsIsolated()
		readiness.IsDiskFull = n.liveness.GetStoragePressure(n.id).IsDiskFull()
		readiness.HasLostRows = n.config.Store.HasLostRows()
		readiness.MayReplaceSilentNode = n.control.zoneCheck.isPending.Load()
		done(readiness)
	})
}

// ProbeReadiness is CollectReadiness, but calls done only once the control loop has responded too.
func (n *Node) ProbeReadiness(done func(Readiness)) {
	n.control.post(func() { n.CollectReadiness(done) })
}

// hasPredecessor reports whether a group may still count a node whose disk this one has replaced.
func (n *Node) hasPredecessor() bool {
	d := n.GetDirectory()
	return slices.ContainsFunc(d.Nodes, func(node directory.Node) bool { return d.FindNode(n.id).IsSuccessorOf(&node) })
}

// countMissingReplacements counts the shard's groups that may still need a voter on this
// node, because it has an empty disk and has displaced the nodes that had its address.
func (s *shard) countMissingReplacements() (groupCount int) {
	d := s.context.Directory
	own := d.FindNode(s.node.id)
	if !s.node.hasPredecessor() {
		return 0
	}
	for _, group := range d.Groups {
		isListed := slices.ContainsFunc(group.Replicas, func(id kv.ReplicaID) bool { return id.Node() == s.node.id || own.IsSuccessorOf(d.FindNode(id.Node())) })
		if isListed && s.node.getShard(group.ID) == s && !s.host.IsVoter(group.ID) {
			groupCount++
		}
	}
	return groupCount
}

// AddWaitDetails adds to response what explains its WaitingReplicas. It calls done on a loop.
func (n *Node) AddWaitDetails(response *parakvv1.SampleNodeResponse, done func()) {
	n.CollectReadiness(func(readiness Readiness) {
		n.control.post(func() {
			response.IsCatchingUp, response.DirectoryVersion = readiness.IsCatchingUp(), n.GetDirectory().Version
			response.IsStalled, response.IsIsolated = n.IsStalled(), n.liveness.IsIsolated()
			response.IsAwaitingAcceptance = n.liveness.IsAwaitingAcceptance()
			if readiness.UnconfirmedCount > 0 {
				response.LossSigns = n.control.lossSigns
			}
			isAwaited := map[uint32]bool{}
			for _, id := range n.control.placer.ListAwaitedNodes() {
				response.DirectoryAwaitedNodeIds, isAwaited[uint32(id)] = append(response.DirectoryAwaitedNodeIds, uint32(id)), true
			}
			for _, waiting := range response.WaitingReplicas {
				for _, id := range waiting.AwaitedNodeIds {
					isAwaited[id] = true
				}
			}
			for _, node := range n.GetDirectory().Nodes {
				if isAwaited[uint32(node.ID)] {
					response.AwaitedNodes = append(response.AwaitedNodes,
						&parakvv1.AwaitedNode{NodeId: uint32(node.ID), Address: node.Address, Zone: node.Zone, IsSuspected: n.liveness.IsSuspected(node.ID)})
				}
			}
			for _, id := range n.liveness.ListAbandonedNodes() {
				response.AbandonedNodeIds = append(response.AbandonedNodeIds, uint32(id))
			}
			done()
		})
	})
}

// IsCatchingUp reports whether any voter is unconfirmed or lagging.
func (r Readiness) IsCatchingUp() bool { return r.UnconfirmedCount+r.LaggingCount > 0 }

// DescribeObstacle returns why the node is not ready, or an empty string. It has no
// counts, so it changes only with the cause.
func (r Readiness) DescribeObstacle() string {
	switch {
	case !r.IsConnected:
		return "the node has no contact with another zone"
	case len(r.AwaitedNodes) > 0:
		return fmt.Sprintf("restarted replicas wait for the unreachable node_ids=%v; `parakv status` shows what to do", r.AwaitedNodes)
	case r.UnconfirmedCount > 0:
		return "restarted replicas are comparing their logs with those of other voters"
	case r.HasLostRows:
		return "the store has lost its rows, and the node waits for its replacement"
	case r.IsDiskFull:
		return "the disk is nearly full, so puts and adds need both other replicas"
	case r.LaggingCount > 0:
		return "replicas have not caught up with their groups"
	case r.LeaderlessCount > 0:
		return "groups of this node have no leaseholder; `parakv status` shows what they lack"
	case r.MayReplaceSilentNode:
		return "this node has joined beside a silent node of its zone whose replicas are not rebuilt; start or decommission that node"
	default:
		return ""
	}
}
