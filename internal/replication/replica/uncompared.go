package replica

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// A replica is uncompared while it may have a row that the other voters have lost, and that is none of its disputes.
// That holds for the replicas of an earlier release, and after a new dispute, until a pass has covered all keys (V12).
const (
	// uncomparedPrefix starts the key of an empty row of metadata for each uncompared replica.
	uncomparedPrefix = "uncompared/"
	// uncomparedMarksKey is that of an empty row of metadata, which a store of v0.2.0 or earlier lacks.
	uncomparedMarksKey = "uncompared-marks"
)

// restoreUncomparedMarks marks every replica if an earlier release has written the store. A new store has no replica yet, or those of WriteInitialCheckpoints.
func (l *Loader) restoreUncomparedMarks() error {
	_, hasMarks, err := l.store.GetMetadata([]byte(uncomparedMarksKey))
	if err != nil {
		return err
	}
	if !hasMarks {
		writeInitialUncomparedMarks(l.store, l.replicas)
	}
	for _, r := range l.replicas {
		_, r.verification.isUncompared, err = l.store.GetMetadata(r.makeMetadataKey(uncomparedPrefix))
		if err != nil {
			return err
		}
	}
	return nil
}

// OmitInitialUncomparedMarks precedes the Loader in a cluster that was created above clusterversion.Initial. No release that loses rows can have run there.
func OmitInitialUncomparedMarks(store *mvcc.Store) { writeInitialUncomparedMarks(store, nil) }

// writeInitialUncomparedMarks needs no flush, because its rows precede all others of this run in the write buffer.
func writeInitialUncomparedMarks(store *mvcc.Store, replicas []*Replica) {
	session := store.NewSession()
	defer session.Close()
	for _, r := range replicas {
		if r.group != kv.SystemGroupID {
			session.PutMetadata(r.makeMetadataKey(uncomparedPrefix), nil)
		}
	}
	session.PutMetadata([]byte(uncomparedMarksKey), nil)
	session.Commit()
}

func (r *Replica) setUncompared(isUncompared bool) {
	if r.verification.isUncompared == isUncompared {
		return
	}
	r.verification.isUncompared = isUncompared
	if isUncompared {
		r.host.session.PutMetadata(r.makeMetadataKey(uncomparedPrefix), nil)
	} else {
		r.host.session.DeleteMetadata(r.makeMetadataKey(uncomparedPrefix))
	}
	r.host.requestStoreFlush()
}

// mayDiffer reports whether the group has a difference, or has not been searched for one.
func (r *Replica) mayDiffer() bool {
	return r.verification.HasDifference || r.verification.isUncompared
}

// MayHaveLastCopy reports whether any replica may have a row that the other voters lack.
func (h *Host) MayHaveLastCopy() bool { return slices.ContainsFunc(h.replicas, (*Replica).mayDiffer) }

// ListUncomparedGroups returns all voters of each group with an uncompared voter here. hasLearners tells of further replicas, which a pass would omit.
func (h *Host) ListUncomparedGroups() (groups map[kv.GroupID][]kv.ReplicaID, hasLearners bool) {
	groups = map[kv.GroupID][]kv.ReplicaID{}
	for _, r := range h.replicas {
		switch {
		case !r.verification.isUncompared:
		case slices.Contains(r.membership.Voters, r.id):
			groups[r.group] = slices.Clone(r.membership.Voters)
		default:
			hasLearners = true
		}
	}
	return groups, hasLearners
}

// mayLackDisputes reports whether any row may be the last copy. Cluster version 1 records a difference without its rows, and so does V14.
func (r *Replica) mayLackDisputes() bool {
	return r.verification.isUncompared || r.verification.HasDifference && r.GetDisputes().IsEmpty()
}

// makeUnlistedKeyFilter returns the mvcc.ImportTarget.KeepsUnlistedKey of the next stream. It keeps each row that may be the last copy.
func (r *Replica) makeUnlistedKeyFilter() func(key []byte, version kv.Version) bool {
	disputes, mayLackDisputes, d := r.GetDisputes(), r.mayLackDisputes(), r.context.Directory
	cutoffs := make([]hlc.Timestamp, len(d.ExpiryRules))
	for index, rule := range d.ExpiryRules {
		cutoffs[index] = d.GetExpiryCutoff(rule, r.context.Clock.Peek(), r.context.Liveness.GetClockStep())
	}
	return func(key []byte, version kv.Version) bool {
		_, isDisputed := disputes.FindKey(kv.MakePointSpan(key), version.Timestamp)
		if isDisputed || !mayLackDisputes {
			return isDisputed
		}
		// An expired row is due for deletion, whyever the source lacks it.
		for index, rule := range d.ExpiryRules {
			if bytes.HasPrefix(key, []byte(rule.Prefix)) && version.GetCommitTimestamp() < cutoffs[index] {
				return false
			}
		}
		return true
	}
}
