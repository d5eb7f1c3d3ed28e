package control

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
)

const (
	repairInterval = 500 * time.Millisecond
	// livenessTimeout is the longest time since the last heartbeat of a live node to the system group.
	livenessTimeout = 2500 * time.Millisecond
)

// repairState is the Placer's state for replacing lost nodes.
type repairState struct {
	nextRepairAt time.Duration
	// observedSince has, per node, when this node began to measure its repair delay.
	observedSince map[kv.NodeID]time.Duration
	// isWatchingAddress is set while this displaced node sends heartbeats to an earlier member at its address.
	isWatchingAddress bool
	// provisionalRestoreSince is when this node first observed the directory's provisional closing, or zero.
	provisionalRestoreSince time.Duration
}

// RegisterNode adds a node to the directory. quarantinedStoreID is the previous store
// of its data directory, or zero. Any goroutine may call it.
func (p *Placer) RegisterNode(storeID, quarantinedStoreID uint64, address, zone string, supported clusterversion.Range, done func(kv.NodeID, *directory.Directory, error)) {
	deadline := p.loop.ReadMonotonic() + directoryUpdateTimeout
	var attempt func(bool)
	attempt = func(hasResponse bool) {
		if !hasResponse {
			done(0, nil, p.cache.newUnavailableError())
			return
		}
		if err := supported.CheckActive(p.loop.Directory.ActiveVersion); err != nil {
			done(0, nil, err)
			return
		}
		p.announceQuarantine(quarantinedStoreID, address)
		if err := placement.CheckDeparture(p.loop.Directory, storeID, quarantinedStoreID); err != nil {
			if previous := placement.FindQuarantinedNode(p.loop.Directory, quarantinedStoreID, address); previous != nil && !previous.IsQuarantined {
				next := p.loop.Directory.MakeSuccessor()
				next.FindNode(previous.ID).IsQuarantined = true
				p.cache.updateDirectory(next, deadline, attempt)
			} else {
				done(0, nil, err)
			}
			return
		}
		id, next, err := placement.AdmitNode(p.loop.Directory, storeID, address, zone)
		if next == nil {
			// The node stores this directory as the base of later changes, so it must have no amended routes.
			done(id, p.cache.GetCommitted(), err)
			return
		}
		if previous := placement.FindQuarantinedNode(next, quarantinedStoreID, address); previous != nil {
			previous.IsQuarantined = true
		}
		p.cache.updateDirectory(next, deadline, attempt)
	}
	p.loop.Post(func() { attempt(true) })
}

// announceQuarantine ends the wait for the node with the one faulty disk, because
// the system group may be waiting too. An empty data directory proves no fault: the
// node's volume may only be unmounted.
func (p *Placer) announceQuarantine(quarantinedStoreID uint64, address string) {
	if node := placement.FindQuarantinedNode(p.loop.Directory, quarantinedStoreID, address); node != nil {
		p.loop.Liveness.AnnounceQuarantine(node.ID, p.loop.Now)
	}
}

// startRepairIfDue reassigns the replicas of lost nodes, if this node holds the
// system group's lease. Each group's leader then carries out the change.
func (p *Placer) startRepairIfDue() {
	p.observeProvisionalRestore()
	if p.loop.Now < p.nextRepairAt {
		return
	}
	elapsed := p.loop.Now - p.nextRepairAt + repairInterval
	p.nextRepairAt = p.loop.Now + repairInterval
	p.reinstateIfDisplaced()
	p.dateAbandonments()
	p.refreshIfRestoreIsUnconfirmed()
	if p.loop.Directory.Groups[kv.SystemGroupID].FindReplica(p.loop.NodeID) == 0 {
		p.observedSince, p.planner = nil, nil
		return
	}
	p.measureRepairDelays(elapsed)
	p.loop.PostToHost(kv.SystemGroupID, func(host *replica.Host) {
		term := host.GetServingTerm(kv.SystemGroupID)
		p.loop.Post(func() {
			if term == 0 {
				p.planner = nil
				return
			}
			if p.planner == nil {
				p.planner = &placement.Planner{}
			}
			if !p.recordAbandonments(term) {
				return
			}
			p.revertUnconfirmedRestore()
			// Otherwise no backup at an earlier timestamp would have the rules that a node of v0.1.1 has set.
			if next := p.loop.Directory.DateUnknownRuleChange(p.loop.Clock.Peek()); next != nil {
				p.cache.updateDirectory(next, p.loop.Now+repairInterval, func(bool) {})
			}
			if next := placement.ReplaceLostReplicas(p.loop.Directory, p.getHealth, p.latestLoadReport); next != nil {
				p.loop.Logger.Warn("replacing the replicas of lost nodes", "directory_version", next.Version)
				p.cache.updateDirectory(next, p.loop.Now+repairInterval, func(bool) {})
			}
		})
	})
}

// reinstateIfDisplaced ends the replacement of this node. The node proposes that
// itself, which proves that its store ran after the displacement.
func (p *Placer) reinstateIfDisplaced() {
	d, id := p.loop.Directory, p.loop.NodeID
	wasWatchingAddress := p.isWatchingAddress
	if p.isWatchingAddress = false; placement.ReinstateNode(d, id) == nil {
		return
	}
	var silentNodes []kv.NodeID
	for _, earlier := range d.Nodes[:id-1] {
		if earlier.IsMember() && earlier.Address == d.FindNode(id).Address {
			if p.isWatchingAddress = true; p.loop.Liveness.Watch(earlier.ID, p.loop.Now) {
				silentNodes = append(silentNodes, earlier.ID)
			}
		}
	}
	if p.loop.IsReady() && (wasWatchingAddress || !p.isWatchingAddress) {
		next := placement.ReinstateNode(d, id, silentNodes...)
		if d.FindNode(id).Address != p.loop.Address {
			// The node has yet to register its move, and its previous address rightly belongs to another.
			reinstated := *next.FindNode(id)
			next = d.MakeSuccessor()
			*next.FindNode(id) = reinstated
		}
		p.loop.Logger.Warn("another store joined at this node's address; reinstating this node", "directory_version", next.Version)
		p.cache.updateDirectory(next, p.loop.Now+repairInterval, func(bool) {})
	}
}

// measureRepairDelays runs on every replica of the system group, so that a change of its lease restarts
// no delay. elapsed, the time since the last call, does not count if this node was paused or isolated.
func (p *Placer) measureRepairDelays(elapsed time.Duration) {
	if elapsed > livenessTimeout || p.loop.Liveness.IsIsolated() {
		for id, since := range p.observedSince {
			p.observedSince[id] = min(p.loop.Now, max(since, p.loop.Liveness.GetLastHeartbeatTime(id))+elapsed)
		}
	}
	p.restartDelayOfSilentZones()
}

// restartDelayOfSilentZones gives the nodes of a zone the repair delay to follow
// the first one that returns. Otherwise that node would get all their replicas.
func (p *Placer) restartDelayOfSilentZones() {
	nodes, hasLiveNode := p.loop.Directory.Nodes, map[string]bool{}
	for index := range nodes {
		hasLiveNode[nodes[index].Zone] = p.getHealth(&nodes[index]) == placement.HealthLive || hasLiveNode[nodes[index].Zone]
	}
	for _, node := range nodes {
		if !hasLiveNode[node.Zone] {
			p.observedSince[node.ID] = p.loop.Now
		}
	}
}

// isSuccessorStarting reports whether the node that displaced another is due to send its first
// heartbeat. An earlier repair would put all replicas on its neighbors, from which they move back.
func (p *Placer) isSuccessorStarting(displaced *directory.Node) bool {
	return slices.ContainsFunc(p.loop.Directory.Nodes, func(node directory.Node) bool {
		return node.IsSuccessorOf(displaced) && node.IsMember() && p.getHealth(&node) == placement.HealthUnknown &&
			p.loop.Now-p.observedSince[node.ID] < livenessTimeout
	})
}

func (p *Placer) getHealth(node *directory.Node) placement.Health {
	now := p.loop.Now
	if p.observedSince == nil {
		p.observedSince = map[kv.NodeID]time.Duration{}
	}
	if p.observedSince[node.ID] == 0 {
		p.observedSince[node.ID] = now
	}
	repairDelay := max(p.loop.Directory.Settings.RepairDelay, livenessTimeout)
	if node.State == directory.NodeDecommissioning {
		repairDelay = livenessTimeout
	}
	heartbeatAt := p.loop.Liveness.GetLastHeartbeatTime(node.ID)
	isDisplaced := node.State == directory.NodeDisplaced
	switch {
	case isDisplaced && p.isSuccessorStarting(node):
		return placement.HealthUnknown
	case node.Retired || slices.Contains(p.loop.Liveness.ListAbandonedNodes(), node.ID) || (isDisplaced && p.loop.Liveness.Watch(node.ID, now)):
		return placement.HealthLost
	case node.ID == p.loop.NodeID || (heartbeatAt != 0 && now-heartbeatAt < livenessTimeout):
		return placement.HealthLive
	case isDisplaced || now-max(heartbeatAt, p.observedSince[node.ID]) > repairDelay:
		return placement.HealthLost
	default:
		return placement.HealthUnknown
	}
}
