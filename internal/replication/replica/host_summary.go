package replica

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// ListGroupsWithoutLease returns the groups whose replica here neither serves nor follows a live leader, in order.
func (h *Host) ListGroupsWithoutLease() (groups []kv.GroupID) {
	for _, r := range h.replicas {
		if !r.isServing() && r.getLiveLeader() == 0 && r.isListed() {
			groups = append(groups, r.group)
		}
	}
	slices.Sort(groups)
	return groups
}

// CountDeltas returns the sum of groupstate.State.CountDeltas over all replicas.
func (h *Host) CountDeltas() (deltaCount int) {
	for _, r := range h.replicas {
		deltaCount += r.state.CountDeltas()
	}
	return deltaCount
}
