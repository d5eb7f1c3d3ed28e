package node

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
)

const (
	repairInterval = 500 * time.Millisecond
	// livenessTimeout is the longest time since the last heartbeat of a live node to the system group.
	livenessTimeout = 2500 * time.Millisecond
)

// membership is the control loop's state for admitting nodes and replacing lost ones.
type membership struct {
	nextRepairAt time.Duration
	// observedSince has, per node, when this node began to measure its repair delay.
	observedSince map[kv.NodeID]time.Duration
}

// RegisterNode adds a node to the directory. quarantinedStoreID is the previous store
// of its data directory, or zero.
func (n *Node) RegisterNode(storeID, quarantinedStoreID uint64, address, zone string, done func(kv.NodeID, *directory.Directory, error)) {
	c := n.control
	deadline := n.environment.ReadMonotonic() + directoryUpdateTimeout
	var attempt func(bool)
	attempt = func(hasResponse bool) {
		if !hasResponse {
			done(0, nil, ErrSystemGroupUnavailable)
			return
		}
		c.announceQuarantine(quarantinedStoreID, address)
		id, next, err := placement.AdmitNode(c.context.Directory, storeID, address, zone)
		if next == nil {
			done(id, c.context.Directory, err)
			return
		}
		if previous := placement.FindQuarantinedNode(next, quarantinedStoreID, address); previous != nil {
			previous.IsQuarantined = true
		}
		c.updateDirectory(next, deadline, attempt)
	}
	c.post(func() { attempt(true) })
}

// announceQuarantine ends the wait for the node with the one faulty disk, because
// the system group may be waiting too. An empty data directory proves no fault: the
// node's volume may only be unmounted.
func (c *control) announceQuarantine(quarantinedStoreID uint64, address string) {
	if node := placement.FindQuarantinedNode(c.context.Directory, quarantinedStoreID, address); node != nil {
		c.node.liveness.AnnounceQuarantine(node.ID, c.context.Now)
	}
}

// RegisterAddress changes this node's address in the directory. It calls done on a loop.
func (n *Node) RegisterAddress(address string, done func(error)) {
	n.EditDirectory(
		func(current *directory.Directory) (*directory.Directory, error) {
			return placement.MoveNode(current, n.id, address), nil
		},
		func(current, _ *directory.Directory) bool { return current.FindNode(n.id).Address == address }, done)
}

// startRepairIfDue reassigns the replicas of lost nodes, if this node holds the
// system group's lease. Each group's leader then carries out the change.
func (c *control) startRepairIfDue() {
	if c.context.Now < c.nextRepairAt {
		return
	}
	c.nextRepairAt = c.context.Now + repairInterval
	c.reinstateIfDisplaced()
	if c.context.Directory.Groups[kv.SystemGroupID].FindReplica(c.node.id) == 0 {
		c.observedSince, c.planner = nil, nil
		return
	}
	s := c.node.getShard(kv.SystemGroupID)
	s.post(func() {
		isServing := s.host.IsServing(kv.SystemGroupID)
		c.post(func() {
			if !isServing {
				c.observedSince, c.planner = nil, nil
				return
			}
			if c.planner == nil {
				c.planner = &placement.Planner{}
			}
			c.restartDelayOfSilentZones()
			if next := placement.ReplaceLostReplicas(c.context.Directory, c.getHealth, c.latestLoadReport); next != nil {
				c.context.Logger.Warn("replacing the replicas of lost nodes", "directory_version", next.Version)
				c.updateDirectory(next, c.context.Now+repairInterval, func(bool) {})
			}
		})
	})
}

// reinstateIfDisplaced ends the replacement of this node. The node proposes that
// itself, which proves that its store ran after the displacement.
func (c *control) reinstateIfDisplaced() {
	if next := placement.ReinstateNode(c.context.Directory, c.node.id); next != nil && c.node.IsReady() {
		c.context.Logger.Warn("another store joined at this node's address; reinstating this node", "directory_version", next.Version)
		c.updateDirectory(next, c.context.Now+repairInterval, func(bool) {})
	}
}

// restartDelayOfSilentZones gives the nodes of a zone the repair delay to follow
// the first one that returns. Otherwise that node would get all their replicas.
func (c *control) restartDelayOfSilentZones() {
	nodes, hasLiveNode := c.context.Directory.Nodes, map[string]bool{}
	for index := range nodes {
		hasLiveNode[nodes[index].Zone] = c.getHealth(&nodes[index]) == placement.HealthLive || hasLiveNode[nodes[index].Zone]
	}
	for _, node := range nodes {
		if !hasLiveNode[node.Zone] {
			c.observedSince[node.ID] = c.context.Now
		}
	}
}

func (c *control) getHealth(node *directory.Node) placement.Health {
	now := c.context.Now
	if c.observedSince == nil {
		c.observedSince = map[kv.NodeID]time.Duration{}
	}
	if c.observedSince[node.ID] == 0 {
		c.observedSince[node.ID] = now
	}
	repairDelay := max(c.context.Directory.Settings.RepairDelay, livenessTimeout)
	if node.State == directory.NodeDecommissioning {
		repairDelay = livenessTimeout
	}
	heartbeatAt := c.node.liveness.GetLastHeartbeatTime(node.ID)
	isDisplaced := node.State == directory.NodeDisplaced
	switch {
	case node.Retired || slices.Contains(c.node.liveness.ListAbandonedNodes(), node.ID) || (isDisplaced && c.node.liveness.Watch(node.ID, now)):
		return placement.HealthLost
	case node.ID == c.node.id || (heartbeatAt != 0 && now-heartbeatAt < livenessTimeout):
		return placement.HealthLive
	case isDisplaced || now-max(heartbeatAt, c.observedSince[node.ID]) > repairDelay:
		return placement.HealthLost
	default:
		return placement.HealthUnknown
	}
}
