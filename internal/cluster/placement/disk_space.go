package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// evacuationDelay is how long a disk must stay exhausted before its replicas move. A
// full disk also reports that state while a burst of writes is unflushed.
const evacuationDelay = 5 * time.Second

// fullDisk is what the reports of a node have shown since its disk became full.
type fullDisk struct {
	// exhaustedSince is zero unless the latest report has at least wire.PressureDiskExhausted.
	exhaustedSince time.Duration
	// needsEvacuation stays set for as long as the disk is full.
	needsEvacuation bool
}

// isDiskFull is false if s is nil or lacks a report of node. It is also true for a log-only node.
func (s *LoadReport) isDiskFull(node kv.NodeID) bool {
	return s != nil && s.nodes[node] != nil && s.nodes[node].StoragePressure.IsDiskFull()
}

// checkDiskSpaceWithout fails if a group accepts puts only while node runs. A group that refuses
// them already does not count, because enlarging a disk may need a restart.
func (s *LoadReport) checkDiskSpaceWithout(node kv.NodeID) error {
	for _, group := range s.Directory.Groups {
		if report := s.groups[group.ID]; report != nil && group.ID != kv.SystemGroupID && hasNode(report.Voters, node) {
			full := slices.DeleteFunc(slices.Clone(report.Voters), func(id kv.ReplicaID) bool { return !s.isDiskFull(id.Node()) })
			if len(full) == 1 && full[0].Node() != node {
				return fmt.Errorf("%s would refuse puts and adds without node %d, because the disk of node %d is nearly full or has lost its rows", describeGroup(group.ID), node, full[0].Node())
			}
		}
	}
	return nil
}

// updateFullDisks keeps the state of a node without a report.
func (r *round) updateFullDisks() {
	for node, report := range r.nodes {
		disk := r.fullDisks[node]
		switch {
		case report == nil:
			continue
		case !report.StoragePressure.IsDiskFull():
			delete(r.fullDisks, node)
			continue
		case report.StoragePressure < wire.PressureDiskExhausted:
			disk.exhaustedSince = 0
		case disk.exhaustedSince == 0:
			disk.exhaustedSince = r.now
		case r.now-disk.exhaustedSince >= evacuationDelay:
			disk.needsEvacuation = true
		}
		r.fullDisks[node] = disk
	}
}

// excludeExhaustedNodes removes those nodes from the topology of each zone that has a member with disk space.
// Their replicas never catch up, and so block every handover and every other move of their groups.
func (r *round) excludeExhaustedNodes() {
	hasSpace := func(node kv.NodeID) bool {
		_, isFull := r.fullDisks[node]
		return !isFull
	}
	for zone, members := range r.topology.members {
		if slices.ContainsFunc(members, hasSpace) {
			r.topology.members[zone] = slices.DeleteFunc(members, func(node kv.NodeID) bool { return r.fullDisks[node].needsEvacuation })
		}
	}
}
