package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
)

const (
	// zoneCheckKey exists from a node's join until its zoneCheck has ended.
	zoneCheckKey            = "node/zone-check"
	zoneCheckReportInterval = 2 * time.Second
)

// zoneCheck withholds the readiness of a node that has joined, since it may be an emptied member of its zone at
// another address. Each earlier node of the zone must reply once, or be counted by no group.
type zoneCheck struct {
	// isPending is the only field that is used off the control loop.
	isPending atomic.Bool
	// silentNodes are the earlier nodes for which that is not known yet.
	silentNodes  []kv.NodeID
	nextReportAt time.Duration
}

func (c *controlLoop) loadZoneCheck() error {
	_, isPending, err := c.node.config.Store.GetMetadata([]byte(zoneCheckKey))
	c.zoneCheck.isPending.Store(isPending)
	d := c.node.GetDirectory()
	for _, earlier := range d.Nodes[:c.node.id-1] {
		if isPending && earlier.Zone == d.FindNode(c.node.id).Zone {
			c.zoneCheck.silentNodes = append(c.zoneCheck.silentNodes, earlier.ID)
		}
	}
	return err
}

func (c *controlLoop) advanceZoneCheck() {
	check, n, d, now := &c.zoneCheck, c.node, c.context.Directory, c.context.Now
	if !check.isPending.Load() {
		return
	}
	check.silentNodes = slices.DeleteFunc(check.silentNodes, func(id kv.NodeID) bool {
		// hasPredecessor covers a node at the same address.
		return d.FindNode(id).Retired || d.FindNode(n.id).IsSuccessorOf(d.FindNode(id)) || n.liveness.HasEverReplied(id)
	})
	if len(check.silentNodes) == 0 {
		c.session.DeleteMetadata([]byte(zoneCheckKey))
		c.session.Commit()
		c.taskLoop.RunDiskTask(n.config.Store.Flush, func() {})
		check.isPending.Store(false)
	}
	for _, id := range check.silentNodes {
		n.liveness.Watch(id, now)
	}
	if now < check.nextReportAt {
		return
	}
	check.nextReportAt = now + zoneCheckReportInterval
	// The directory stops listing a node when its rebuild starts, and only the groups know when that ends.
	if slices.ContainsFunc(check.silentNodes, func(id kv.NodeID) bool {
		return !slices.ContainsFunc(d.Groups, func(group directory.Group) bool { return group.FindReplica(id) != 0 })
	}) {
		n.CollectLoadReport(func(report *placement.LoadReport) {
			c.post(func() { check.silentNodes = slices.DeleteFunc(check.silentNodes, report.IsUnreferenced) })
		})
	}
}
