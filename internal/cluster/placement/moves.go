package placement

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

const (
	// A node sends one copy and receives one at a time, and one more for each
	// groupsPerCopy groups per node, since more groups are smaller.
	groupsPerCopy   = 8
	maxCopiesAtOnce = 64
	// A copy that the rate limit passes in less than fullCopyTime counts as that fraction of a copy, and at
	// least as minCopyWeight. Its duration is that of the membership changes, which overlap at no cost.
	fullCopyTime  = 500 * time.Millisecond
	minCopyWeight = 1.0 / 8
)

// getCopyWeight returns the part of a node's copy limit that a copy of the group takes.
func (s *LoadReport) getCopyWeight(id kv.GroupID) float64 {
	if !s.isMeasured(id) {
		return 1
	}
	fullCopyBytes := float64(s.Directory.Settings.GetRowCopyBytesPerSecond()) * fullCopyTime.Seconds()
	return min(max(float64(s.groups[id].Bytes)/fullCopyBytes, minCopyWeight), 1)
}

// evacuateGroups finds a destination for each group on a former member that
// assignGroups left out: the system group, or all while balancing is paused.
func (r *round) evacuateGroups() {
	var counts map[kv.NodeID]int
	for _, group := range r.next.Groups {
		if group.IsRemoved() || r.merges[group.ID] != nil {
			continue
		}
		destination := r.getFinalSite(group.ID)
		for zone, node := range destination.nodes {
			if slices.Contains(r.topology.members[zone], node) {
				continue
			}
			if counts == nil {
				counts = countReplicas(r.next)
			}
			successor := findLeastLoaded(r.topology.members[zone], counts)
			counts[successor]++
			destination = replaceReceiver(destination, zone, successor)
			r.destinations[group.ID] = destination
		}
	}
}

// moveReplicas takes each moving group one step further. The directory replaces
// one replica at a time, so that a majority of the listed replicas are voters.
func (r *round) moveReplicas() {
	if !r.IsBusy() {
		return
	}
	sendCounts, receiveCounts := map[kv.NodeID]float64{}, map[kv.NodeID]float64{}
	for _, group := range r.Directory.Groups {
		for _, id := range group.Replicas {
			if report := r.groups[group.ID]; report != nil && !slices.Contains(report.Voters, id) && r.isAvailable(id.Node()) {
				sendCounts[group.Replicas[0].Node()] += r.getCopyWeight(group.ID)
				receiveCounts[id.Node()] += r.getCopyWeight(group.ID)
			}
		}
	}
	copyLimit := float64(r.scaleCopyLimit(min(1+r.Directory.CountDataGroups()/len(r.Planner.members)/groupsPerCopy, maxCopiesAtOnce)))
	for index := range r.Directory.Groups {
		group := &r.next.Groups[index]
		_, isMoving := r.destinations[group.ID]
		if !isMoving && (r.merges[group.ID] == nil || r.next.CountRanges(group.ID) == 0) {
			continue
		}
		current, destination := r.getSite(group.ID), r.getFinalSite(group.ID)
		if current == destination {
			delete(r.destinations, group.ID)
		}
		laggingNode := r.findLaggingNode(group)
		if current == destination || (!r.isIdle(group.ID) && laggingNode == 0) {
			continue
		}
		if current.nodes == destination.nodes {
			if isMoving {
				r.listSite(group.ID, destination)
			}
			continue
		}
		destination = r.bypassBlockedReceivers(current, destination)
		for _, zone := range orderZones(current, destination, laggingNode) {
			receiver := destination.nodes[zone]
			if laggingNode != 0 && laggingNode != current.nodes[zone] {
				continue
			}
			if !r.isAvailable(receiver) || r.isDiskFull(receiver) || receiveCounts[receiver] >= copyLimit || sendCounts[current.leaseholder] >= copyLimit {
				continue
			}
			sendCounts[current.leaseholder] += r.getCopyWeight(group.ID)
			receiveCounts[receiver] += r.getCopyWeight(group.ID)
			r.listSite(group.ID, replaceNode(current, destination, zone))
			break
		}
	}
}

// hasLeavingReplica reports whether the group has a replica on a node that is no member any more.
func (r *round) hasLeavingReplica(id kv.GroupID) bool {
	return slices.ContainsFunc(r.next.Groups[id].Replicas, func(replica kv.ReplicaID) bool { return !r.next.FindNode(replica.Node()).IsMember() })
}

// findLaggingNode returns the node that alone keeps group from being idle, if that node responds or is
// to leave the cluster, and otherwise zero. It may never catch up, as on a full disk, and its move needs only the other voters.
func (r *round) findLaggingNode(group *directory.Group) kv.NodeID {
	if !r.hasListedVoters(group) || r.next.FindHandover(group.ID) != nil {
		return 0
	}
	unhealthy := slices.DeleteFunc(slices.Clone(group.Replicas), func(id kv.ReplicaID) bool {
		return slices.Contains(r.groups[group.ID].HealthyVoters, id) && r.isAvailable(id.Node())
	})
	if len(unhealthy) > 1 && !slices.ContainsFunc(unhealthy, func(id kv.ReplicaID) bool {
		return !r.isAvailable(id.Node()) || !r.isDiskFull(id.Node())
	}) {
		// Replicas on exhausted disks and log-only nodes would wait for each other, so the first exhausted one with a receiver moves.
		unhealthy = slices.DeleteFunc(unhealthy, func(id kv.ReplicaID) bool {
			return !r.fullDisks[id.Node()].needsEvacuation || slices.Contains(r.Planner.members, id.Node())
		})
		unhealthy = unhealthy[:min(len(unhealthy), 1)]
	}
	if len(unhealthy) != 1 || (r.next.FindNode(unhealthy[0].Node()).IsMember() && !r.isAvailable(unhealthy[0].Node())) {
		return 0
	}
	return unhealthy[0].Node()
}

// bypassBlockedReceivers gives a replica that must leave its node another receiver than a draining, silent or full
// one, which takes no copy until it has restarted or has space. The replica moves on from there afterwards.
func (r *round) bypassBlockedReceivers(current, destination site) site {
	isBlocked := func(node kv.NodeID) bool {
		return r.next.FindNode(node).State == directory.NodeDraining || r.isDiskFull(node) || !r.isAvailable(node)
	}
	for zone, receiver := range destination.nodes {
		if !isBlocked(receiver) || slices.Contains(r.topology.members[zone], current.nodes[zone]) {
			continue
		}
		if others := slices.DeleteFunc(slices.Clone(r.topology.members[zone]), isBlocked); len(others) > 0 {
			destination = replaceReceiver(destination, zone, findLeastLoaded(others, countReplicas(r.next)))
		}
	}
	return destination
}

func findLeastLoaded(nodes []kv.NodeID, replicaCounts map[kv.NodeID]int) kv.NodeID {
	return slices.MinFunc(nodes, func(left, right kv.NodeID) int { return replicaCounts[left] - replicaCounts[right] })
}

// replaceReceiver passes the zone's replica to successor, and its lease if it has that.
func replaceReceiver(destination site, zone int, successor kv.NodeID) site {
	if destination.leaseholder == destination.nodes[zone] {
		destination.leaseholder = successor
	}
	destination.nodes[zone] = successor
	return destination
}

// orderZones returns the zones whose replica may move next. The leaseholder's
// replica is last, so that the lease moves only once, unless it is on laggingNode.
func orderZones(current, destination site, laggingNode kv.NodeID) (zones []int) {
	for zone, node := range current.nodes {
		if node != destination.nodes[zone] && (node != current.leaseholder || node == laggingNode) {
			zones = append(zones, zone)
		}
	}
	if len(zones) == 0 {
		return []int{slices.Index(current.nodes[:], current.leaseholder)}
	}
	return zones
}

// replaceNode keeps the lease on a node that already has the data.
func replaceNode(current, destination site, zone int) site {
	next := current
	next.nodes[zone] = destination.nodes[zone]
	if current.nodes[zone] == current.leaseholder {
		if next.leaseholder = destination.leaseholder; next.leaseholder == next.nodes[zone] || !slices.Contains(next.nodes[:], next.leaseholder) {
			next.leaseholder = next.nodes[(zone+1)%len(next.nodes)]
		}
	}
	return next
}

// listSite makes the directory list the group at s. Nodes that stay keep their replica ID.
func (r *round) listSite(id kv.GroupID, s site) {
	group := &r.next.Groups[id]
	var replicas []kv.ReplicaID
	for _, node := range s.nodes.OrderByPreference(s.leaseholder, group.Stripe) {
		replica := group.FindReplica(node)
		if replica == 0 {
			replica = kv.MakeReplicaID(node, r.next.Version)
		}
		replicas = append(replicas, replica)
	}
	group.Replicas, r.hasChanged = replicas, true
}

// relistVoters ends a move that returned to the node of the voter that was to
// leave. The group's leaseholder has confirmed that it keeps that voter.
func (r *round) relistVoters() {
	for index := range r.next.Groups {
		group := &r.next.Groups[index]
		report := r.groups[group.ID]
		if report == nil || len(report.Voters) > directory.ReplicaCount {
			continue // An outgoing voter is removed in any case.
		}
		for _, voter := range report.Voters {
			if listed := group.FindReplica(voter.Node()); listed > voter && report.MembershipVersion >= listed.DirectoryVersion() {
				group.Replicas, r.hasChanged = slices.Clone(group.Replicas), true
				group.Replicas[slices.Index(group.Replicas, listed)] = voter
			}
		}
	}
}
