package directory

import (
	"bytes"
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// formatVersion 1 lacks Maintenance.HistoryStart, 2 lacks Abandonments, 3 lacks Commands, and 4 lacks
// ActiveVersion, ExpiryRules, Settings.ChangeRetention and Settings.MaxBlockingTime. 5 lacks
// Maintenance.RestoredThrough. All are still decoded.
// 5 also lacks Handover.IsUrgent and Range.Origin, so all its boundaries are fixed.
const formatVersion = 6

// quarantinedFlag is Node.IsQuarantined in the encoding of Node.State.
const quarantinedFlag = 1 << 6

// Code implements codec.Value.
func (d *Directory) Code(c *codec.Codec) {
	d.codeFields(c)
	if c.IsDecoding() && c.Err() == nil {
		if problem := d.describeInconsistency(); problem != "" {
			c.Fail("directory version=%d: %s", d.Version, problem)
			return
		}
		d.buildIndexes()
	}
}

func (d *Directory) codeFields(c *codec.Codec) {
	version := uint8(formatVersion)
	if codec.Uint(c, &version); version < 1 || version > formatVersion {
		c.Fail("directory has version=%d, expected 1 to %d", version, formatVersion)
	}
	codec.Fixed(c, &d.ClusterID)
	codec.Uint(c, &d.Version)
	if version >= 5 {
		codec.Uint(c, &d.ActiveVersion)
	} else {
		d.ActiveVersion = clusterversion.Initial
	}
	c.SelectClusterVersion(d.ActiveVersion)
	c.CodeRehearsalField()
	d.Settings.code(c, version)
	codec.Uint(c, &d.LastRangeID)
	codec.Slice(c, &d.Handovers, func(h *Handover, c *codec.Codec) { h.code(c, version) })
	d.Maintenance.code(c, version)
	if version >= 3 {
		codec.Slice(c, &d.Abandonments, (*Abandonment).Code)
	}
	if version >= 4 {
		codec.Slice(c, &d.Commands, (*Command).Code)
	}
	if version >= 5 {
		codec.Slice(c, &d.ExpiryRules, (*ExpiryRule).Code)
	}
	codec.Slice(c, &d.Nodes, (*Node).Code)
	codec.Slice(c, &d.Groups, (*Group).Code)
	codec.Slice(c, &d.Ranges, func(r *Range, c *codec.Codec) {
		codec.Uint(c, &r.ID)
		c.Bytes(&r.Start)
		codec.Uint(c, &r.Group)
		codec.Uint(c, &r.SplitVersion)
		if version >= 6 {
			codec.Uint(c, &r.Origin)
		}
	})
}

// Code implements codec.Value.
func (n *Node) Code(c *codec.Codec) {
	codec.Uint(c, &n.ID)
	codec.Fixed(c, &n.StoreID)
	c.String(&n.Address)
	c.String(&n.Zone)
	c.Bool(&n.Retired)
	state := n.State
	if n.IsQuarantined {
		state |= quarantinedFlag
	}
	if codec.Uint(c, &state); c.IsDecoding() {
		n.State, n.IsQuarantined = state&^quarantinedFlag, state&quarantinedFlag != 0
	}
	codec.Uint(c, &n.DrainedIncarnation)
}

// Code implements codec.Value.
func (g *Group) Code(c *codec.Codec) {
	codec.Uint(c, &g.ID)
	codec.UintSlice(c, &g.Replicas)
	codec.UintSlice(c, &g.InitialMembers)
	codec.Uint(c, &g.Stripe)
	codec.Uint(c, &g.Generation)
}

// describeInconsistency returns the first broken invariant, or an empty string.
func (d *Directory) describeInconsistency() string {
	for index, node := range d.Nodes {
		if int(node.ID) != index+1 {
			return fmt.Sprintf("node_index=%d has node_id=%d, expected %d", index, node.ID, index+1)
		}
		if node.State > NodeDisplaced {
			return fmt.Sprintf("node_id=%d has unknown state=%d", node.ID, node.State)
		}
	}
	for index, group := range d.Groups {
		if int(group.ID) != index {
			return fmt.Sprintf("group_index=%d has group_id=%d, expected %d", index, group.ID, index)
		}
		if group.ID == kv.SystemGroupID && group.IsRemoved() {
			return "the system group has replica_count=0"
		}
		for _, id := range group.Replicas {
			if d.FindNode(id.Node()) == nil {
				return fmt.Sprintf("group_id=%d has a replica on unknown node_id=%d", group.ID, id.Node())
			}
		}
	}
	if len(d.Ranges) == 0 || len(d.Ranges[0].Start) > 0 {
		return "no range starts at the empty key"
	}
	for index, r := range d.Ranges {
		if !d.isDataGroup(r.Group) {
			return fmt.Sprintf("range_id=%d is in unknown group_id=%d", r.ID, r.Group)
		}
		if r.Origin > BoundaryByLoad || (index == 0 && r.Origin != BoundaryFixed) {
			return fmt.Sprintf("range_id=%d at range_index=%d has invalid origin=%d", r.ID, index, r.Origin)
		}
		if index > 0 && bytes.Compare(d.Ranges[index-1].Start, r.Start) >= 0 {
			return fmt.Sprintf("range_id=%d has start=%.200q, which is not above the previous start", r.ID, r.Start)
		}
	}
	for _, h := range d.Handovers {
		if !d.isDataGroup(h.Source) || !d.isDataGroup(h.Target) {
			return fmt.Sprintf("handover_id=%d has unknown source=%d or target=%d", h.ID, h.Source, h.Target)
		}
	}
	return ""
}
