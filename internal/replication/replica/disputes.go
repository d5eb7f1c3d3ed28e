package replica

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/transaction/dispute"
)

// The disputes of a replica are a row of metadata. It follows the rows of a repair in the
// write buffer, so no restart can keep the end of a dispute and lose its repair.
const disputesPrefix = "disputes/"

// GetDisputes implements leaseholder.Replica.
func (r *Replica) GetDisputes() dispute.Set { return r.verification.disputes }

// GetDisputes returns an empty set for an absent replica.
func (h *Host) GetDisputes(group kv.GroupID) dispute.Set {
	if r := h.byGroup[group]; r != nil {
		return r.GetDisputes()
	}
	return dispute.Set{}
}

// ListDifferingGroups returns the groups whose verdict has a difference.
func (h *Host) ListDifferingGroups() (groups []kv.GroupID) {
	for _, r := range h.replicas {
		if r.verification.HasDifference {
			groups = append(groups, r.group)
		}
	}
	return groups
}

// UpdateDisputes starts a flush if needsFlush is set and the disputes have changed.
func (h *Host) UpdateDisputes(group kv.GroupID, update dispute.Update, needsFlush bool) (hasChanged bool) {
	r := h.byGroup[group]
	if r == nil {
		return false
	}
	disputes, hasChanged := r.GetDisputes().ApplyUpdate(update)
	if !hasChanged {
		return false
	}
	if slices.ContainsFunc(update.Added, func(added dispute.Dispute) bool { return r.GetDisputes().SelectOverlapping(added.Keys).IsEmpty() }) {
		r.setUncompared(true)
	}
	r.setDisputes(disputes)
	r.setVerdict(r.verification.Verdict)
	if needsFlush {
		h.requestStoreFlush()
	}
	return true
}

func (r *Replica) setDisputes(disputes dispute.Set) {
	switch key := r.makeMetadataKey(disputesPrefix); {
	case !disputes.IsEmpty():
		r.host.session.PutMetadata(key, r.host.encode(&disputes))
	case !r.GetDisputes().IsEmpty():
		r.host.session.DeleteMetadata(key)
	}
	r.verification.disputes = disputes
}
