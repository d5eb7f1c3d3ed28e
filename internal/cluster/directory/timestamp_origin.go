package directory

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// A restored cluster has its source's keys, and the source may keep running. So that a plain timestamp
// identifies its cluster, the restored one adds an offset to the node ID in each timestamp that it issues.
// The offset is stored as the node bits of Maintenance.HistoryStart. journal/ has the alternatives, in timestamps-name-their-cluster.md.
const (
	// The offsets are minNodeIDOffset up to minNodeIDOffset+nodeIDOffsetCount. A cluster that was never restored has 0.
	minNodeIDOffset   = 1024
	nodeIDOffsetCount = 2560
	// minSourceDistance separates the offset from the node bits of the source, and so bounds the node IDs of both together.
	minSourceDistance = 512
	// spareNodeIDCount covers timestamps plus 1, and nodes that an abandonment has removed from the directory.
	spareNodeIDCount = 16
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
	sourceBits := uint64(hlc.Timestamp(restoreID).NodeID())
	distance := minSourceDistance + d.ClusterID%(nodeIDOffsetCount-2*minSourceDistance)
	offset := minNodeIDOffset + (sourceBits+nodeIDOffsetCount-minNodeIDOffset+distance)%nodeIDOffsetCount
	return hlc.MakeTimestamp(now.Microseconds()+1, uint32(offset))
}

// HasIssuerOf reports whether timestamp can come from a clock of this cluster, also after a change by 1.
func (d *Directory) HasIssuerOf(timestamp hlc.Timestamp) bool {
	maxNodeID := uint32(len(d.Nodes) + spareNodeIDCount)
	return timestamp.GetIssuer(d.Maintenance.GetNodeIDOffset()) <= maxNodeID || (timestamp.NodeID() <= maxNodeID && d.AcceptsPlainNodeIDs())
}

// AcceptsPlainNodeIDs reports whether the cluster may have issued timestamps without an offset since its HistoryStart.
func (d *Directory) AcceptsPlainNodeIDs() bool {
	return d.Maintenance.GetNodeIDOffset() == 0 || d.getCommandVersion(plainNodeIDsSubject) != 0
}

// AdmitPlainNodeIDs records in an unpublished successor that a member ignores the offset. That is permanent.
func (d *Directory) AdmitPlainNodeIDs() { d.putCommand(plainNodeIDsSubject) }

// CheckTimestampOrigin returns an error if the parameter with name is neither a converted time nor a timestamp of this cluster.
func (d *Directory) CheckTimestampOrigin(name string, timestamp hlc.Timestamp) *parakvv1.Error {
	if timestamp.NodeID() == hlc.MaxNodeID || d.HasIssuerOf(timestamp) {
		return nil
	}
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED,
		"%s=%d was not issued by cluster_id=%016x, so it belongs to another cluster's history, as after a restore or promotion; "+
			"start again from a snapshot, or to pass a time, use (microseconds << 12) + 4095", name, timestamp, d.ClusterID)
}
