package continuous

import (
	"context"
	"fmt"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// maxIssuerDistance is less than the 512 by which the node ID offset of a restored cluster differs from the node bits of its source.
const maxIssuerDistance = 384

// CheckPositionOrigin fails if position is neither a converted time nor a timestamp of the backup's cluster.
// The backup stores no node ID offset, so this compares the node bits with those of its own timestamps.
func (s *Source) CheckPositionOrigin(ctx context.Context, position client.Timestamp) error {
	m := s.manifest
	isTime := func(timestamp client.Timestamp) bool { return hlc.Timestamp(timestamp).NodeID() == hlc.MaxNodeID }
	isSameIssuerRange := func(own client.Timestamp) bool {
		first, second := hlc.Timestamp(own).NodeID(), hlc.Timestamp(position).NodeID()
		return !isTime(own) && max(first, second)-min(first, second) <= maxIssuerDistance
	}
	if err := m.checkRestorable(position); err != nil || isTime(position) || isTime(m.RecoveryPoint) || isSameIssuerRange(m.RecoveryPoint) {
		return err
	}
	for index := range m.Snapshots {
		if isSameIssuerRange(m.Snapshots[index].Timestamp) {
			return nil
		}
	}
	// The cluster may have more node IDs than maxIssuerDistance, or nodes of v0.1.0, which add no offset.
	for event, err := range s.ReadChanges(ctx, max(position-2, m.Snapshots[0].Timestamp), min(position+1, m.RecoveryPoint)) {
		if err != nil || len(event.Changes) > 0 {
			return err
		}
	}
	return fmt.Errorf("position=%d was not issued by the backup's cluster_id=%v, so it belongs to another cluster's history, as after a restore or promotion; "+
		"to pass a time, use RFC 3339 or (microseconds << 12) + 4095", position, m.ClusterID)
}
