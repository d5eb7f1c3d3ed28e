package replica

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// AddToReport adds the replicas of this loop to a report for placement.
func (h *Host) AddToReport(report *wire.NodeReport) {
	report.ReplicaCount += uint32(len(h.replicas))
	for _, r := range h.replicas {
		// An uninitialized replica writes nothing, and gets the version of its leader's state.
		if r.isInitialized() {
			report.Versions.AddReplica(r.state.GetVersion())
		}
		if !r.isServing() {
			continue
		}
		voters := r.membership.Voters
		if r.membership.isJoint() {
			voters = slices.Compact(slices.Sorted(slices.Values(slices.Concat(voters, r.membership.Outgoing))))
		}
		group := wire.GroupReport{
			Group: r.group, Voters: voters, HealthyVoters: voters, MembershipVersion: r.membership.DirectoryVersion,
			IsChanging: len(r.membership.Learners) > 0 || r.membership.isJoint() || r.leadership.proposedVoters != nil,
			OwnsKeys:   r.state.GetOwnership().Spans.CountSpans() > 0,
		}
		isUnhealthy := func(id kv.ReplicaID) bool { return id != r.id && !r.isReadyToLead(r.findFollower(id)) }
		if slices.ContainsFunc(group.Voters, isUnhealthy) {
			group.HealthyVoters = slices.DeleteFunc(slices.Clone(group.Voters), isUnhealthy)
		}
		report.Groups = append(report.Groups, group)
	}
}
