package directory

import (
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
)

// The methods in this file need a directory from MakeSuccessor that is not yet
// published. After an error it is unchanged.

// RequestHandover asks source to pass the ranges at rangeIndexes to target. The
// groups must list the same nodes, and neither may be in a handover. It leaves out
// the ranges after the first that exceed limits.MaxHandoverSpanBytes.
func (d *Directory) RequestHandover(source, target kv.GroupID, rangeIndexes []int) error {
	switch {
	case source == target || !d.isDataGroup(source) || !d.isDataGroup(target):
		return fmt.Errorf("source=%d and target=%d must be two existing data groups", source, target)
	case !d.Groups[source].IsColocated(&d.Groups[target]):
		return fmt.Errorf("groups %d and %d are not on the same nodes", source, target)
	case d.FindHandover(source) != nil || d.FindHandover(target) != nil:
		return fmt.Errorf("group %d or %d has a pending handover", source, target)
	case len(rangeIndexes) == 0:
		return fmt.Errorf("the handover from source=%d to target=%d has no ranges", source, target)
	}
	spans := make([]kv.Span, len(rangeIndexes))
	for position, index := range rangeIndexes {
		if index < 0 || index >= len(d.Ranges) || d.Ranges[index].Group != source {
			return fmt.Errorf("range_index=%d is not in group %d", index, source)
		}
		spans[position] = d.GetRangeSpan(index)
	}
	d.Handovers = append(slices.Clip(d.Handovers), Handover{ID: kv.HandoverID(d.Version), Source: source, Target: target, Spans: d.limitHandoverSpans(kv.MergeSpans(spans))})
	return nil
}

// limitHandoverSpans returns the non-empty prefix of spans that fits beside the pending handovers.
func (d *Directory) limitHandoverSpans(spans []kv.Span) []kv.Span {
	byteCount := 0
	addSpan := func(span kv.Span) { byteCount += len(span.Start) + len(span.End) + limits.ItemOverheadBytes }
	for _, pending := range d.Handovers {
		for _, span := range pending.Spans {
			addSpan(span)
		}
	}
	for index, span := range spans {
		if addSpan(span); index > 0 && byteCount > limits.MaxHandoverSpanBytes {
			return spans[:index]
		}
	}
	return spans
}

// AddGroup adds a group without ranges on one node of each zone. The first node
// is its preferred leaseholder.
func (d *Directory) AddGroup(nodes []kv.NodeID, stripe uint32) (kv.GroupID, error) {
	var replicas []kv.ReplicaID
	zones := map[string]bool{}
	for _, id := range nodes {
		node := d.FindNode(id)
		if node == nil || node.Retired {
			return 0, fmt.Errorf("node %d is unknown or retired", id)
		}
		replicas, zones[node.Zone] = append(replicas, kv.MakeReplicaID(id, d.Version)), true
	}
	if len(nodes) != ReplicaCount || len(zones) != ReplicaCount {
		return 0, fmt.Errorf("nodes=%v must be one node in each of %d zones", nodes, ReplicaCount)
	}
	id := kv.GroupID(len(d.Groups))
	d.Groups = append(d.Groups, Group{ID: id, Replicas: replicas, InitialMembers: slices.Clone(replicas), Stripe: stripe})
	d.rangeIndexes = append(slices.Clip(d.rangeIndexes), nil)
	return id, nil
}

// RemoveGroup removes a group that has no ranges and no pending handover. A
// commit that was routed to it and not yet redirected fails with a retryable
// error, so the group should have been empty for a few seconds.
func (d *Directory) RemoveGroup(group kv.GroupID) error {
	switch {
	case !d.isDataGroup(group):
		return fmt.Errorf("group_id=%d is not an existing data group", group)
	case d.CountRanges(group) > 0 || d.FindHandover(group) != nil:
		return fmt.Errorf("group %d has ranges or a pending handover", group)
	}
	d.Groups[group].Replicas, d.Groups[group].InitialMembers = nil, nil
	return nil
}
