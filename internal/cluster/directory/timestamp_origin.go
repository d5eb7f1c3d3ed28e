package directory

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// A restored cluster has its source's keys, and the source may keep running. So that a plain timestamp
// identifies its cluster, the restored one adds an offset to the node ID in each timestamp that it issues.
// An abandonment raises the offset, because it may lose commits whose timestamps lead every remaining clock.
// The offset is stored as the node bits of Maintenance.HistoryStart. journal/ has the alternatives, in timestamps-name-their-cluster.md.
const (
	// The offsets are minNodeIDOffset up to minNodeIDOffset+nodeIDOffsetCount. A cluster that was never restored has 0.
	minNodeIDOffset   = 1024
	nodeIDOffsetCount = 2560
	// minSourceDistance separates the offset from the node bits of the source, and so bounds the node IDs of both together.
	minSourceDistance = 512
	// spareNodeIDCount covers timestamps plus 1, and nodes that an abandonment has removed from the directory.
	spareNodeIDCount = 16
	// An abandonment raises the offset by a multiple of offsetIncrementUnit, so nodes whose directories differ by a few joins agree on it.
	offsetIncrementUnit = 128
)

// GetNodeIDOffset returns what the cluster's clocks add to their node IDs.
func (m *Maintenance) GetNodeIDOffset() uint32 {
	offset := m.HistoryStart.NodeID()
	if offset < minNodeIDOffset || offset >= minNodeIDOffset+nodeIDOffsetCount {
		return 0 // An earlier release stored a node ID or hlc.MaxNodeID.
	}
	return offset
}

// makeHistoryStart returns a timestamp above now with a new offset. The low bits of restoreID are the node bits of a timestamp of the source.
func (d *Directory) makeHistoryStart(restoreID uint64, now hlc.Timestamp) hlc.Timestamp {
	distance := minSourceDistance + d.ClusterID%(nodeIDOffsetCount-2*minSourceDistance)
	return hlc.MakeTimestamp(now.Microseconds()+1, addToOffset(hlc.Timestamp(restoreID).NodeID(), distance))
}

// GetNextNodeIDOffset returns the offset after the next abandonment. No node has the same node bits with both offsets.
// A cluster with too many node IDs for that keeps its offset, because its timestamps must stay unique.
func (d *Directory) GetNextNodeIDOffset() uint32 {
	offset, increment := d.Maintenance.GetNodeIDOffset(), (d.getMaxIssuer()/offsetIncrementUnit+1)*offsetIncrementUnit
	if increment > minSourceDistance {
		return offset
	}
	return addToOffset(offset, uint64(increment))
}

// advanceNodeIDOffset gives an unpublished successor GetNextNodeIDOffset, and reports whether that is another one.
// The time of its HistoryStart does not change. Every release from v0.1.1 on then refuses the earlier timestamps.
func (d *Directory) advanceNodeIDOffset() bool {
	next := d.GetNextNodeIDOffset()
	if next == d.Maintenance.GetNodeIDOffset() {
		return false
	}
	d.Maintenance.HistoryStart = hlc.MakeTimestamp(d.Maintenance.HistoryStart.Microseconds(), next)
	return true
}

// addToOffset adds modulo nodeIDOffsetCount, and returns the congruent valid offset.
func addToOffset(offset uint32, distance uint64) uint32 {
	return uint32(minNodeIDOffset + (uint64(offset)+nodeIDOffsetCount-minNodeIDOffset+distance)%nodeIDOffsetCount)
}

func (d *Directory) getMaxIssuer() uint32 { return uint32(len(d.Nodes) + spareNodeIDCount) }

// HasIssuerOf reports whether timestamp can come from a clock of this cluster, also after a change by 1.
func (d *Directory) HasIssuerOf(timestamp hlc.Timestamp) bool {
	return d.HasIssuerWithOffset(timestamp, d.Maintenance.GetNodeIDOffset())
}

// HasIssuerWithOffset is HasIssuerOf for clocks that add nodeIDOffset.
func (d *Directory) HasIssuerWithOffset(timestamp hlc.Timestamp, nodeIDOffset uint32) bool {
	maxIssuer := d.getMaxIssuer()
	return timestamp.GetIssuer(nodeIDOffset) <= maxIssuer || (timestamp.NodeID() <= maxIssuer && d.getCommandVersion(plainNodeIDsSubject) != 0)
}

// AcceptsPlainNodeIDs reports whether the cluster may have issued timestamps without an offset since its HistoryStart.
func (d *Directory) AcceptsPlainNodeIDs() bool {
	return d.Maintenance.GetNodeIDOffset() == 0 || d.getCommandVersion(plainNodeIDsSubject) != 0
}

// AdmitPlainNodeIDs records in an unpublished successor that a member ignores the offset. That is permanent.
func (d *Directory) AdmitPlainNodeIDs() { d.putCommand(plainNodeIDsSubject) }

// CheckTimestampOrigin returns an error if the parameter with name is neither a converted time nor a timestamp of this cluster.
func (d *Directory) CheckTimestampOrigin(name string, timestamp hlc.Timestamp) *parakvv1.Error {
	return d.CheckOriginWithOffset(name, timestamp, d.Maintenance.GetNodeIDOffset())
}

// CheckOriginWithOffset is CheckTimestampOrigin for clocks that add nodeIDOffset.
func (d *Directory) CheckOriginWithOffset(name string, timestamp hlc.Timestamp, nodeIDOffset uint32) *parakvv1.Error {
	if timestamp.NodeID() == hlc.MaxNodeID || d.HasIssuerWithOffset(timestamp, nodeIDOffset) {
		return nil
	}
	cause := ", so it belongs to another cluster's history, as after a restore or promotion"
	if len(d.Abandonments) > 0 || nodeIDOffset != d.Maintenance.GetNodeIDOffset() {
		cause = " since an operator abandoned a node, so commits up to it may be lost, or it belongs to another cluster's history"
	}
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED,
		"%s=%d was not issued by cluster_id=%016x%s; start again from a snapshot, or to pass a time, use (microseconds << 12) + 4095", name, timestamp, d.ClusterID, cause)
}
