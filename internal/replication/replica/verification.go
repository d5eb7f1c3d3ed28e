package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/liveness"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/dispute"
)

// This file is what package verification needs of a replica: a description of
// the rows that it must have, and the reaction to a difference.

const verdictPrefix = "verdict/"

// RowState says which rows of its group a replica must have. It is zero for an absent replica.
type RowState struct {
	ID           kv.ReplicaID
	AppliedIndex uint64
	// Voters are sorted. While the group has a difference, the learners follow them,
	// because a learner may have copied the rows of a voter before its repair.
	Voters []kv.ReplicaID
	// Obstacle is empty, or says why the rows cannot be compared now.
	Obstacle   string
	Generation kv.HandoverID
	// The store has every row below Complete, and the replica has written none above Threshold.
	Complete, Threshold hlc.Timestamp
	Horizons            mvcc.Horizons
	LacksSpace          bool
	HasRowGaps          bool
}

// Code implements codec.Value. It omits HasRowGaps, which v0.1.1 does not decode.
func (s *RowState) Code(c *codec.Codec) {
	codec.Uint(c, &s.ID)
	codec.Uint(c, &s.AppliedIndex)
	codec.UintSlice(c, &s.Voters)
	c.String(&s.Obstacle)
	codec.Uint(c, &s.Generation)
	codec.Uint(c, &s.Complete)
	codec.Uint(c, &s.Threshold)
	s.Horizons.Code(c)
	c.Bool(&s.LacksSpace)
}

// Verdict is the latest result of the comparison of a group's replicas. One with
// a difference is stored, because the next comparison may take hours.
type Verdict struct {
	// ObservedAt orders the verdicts of concurrent comparisons.
	ObservedAt hlc.Timestamp
	// HasDifference keeps the group's ranges and healthy voters in place, since any voter may have the only copy of one.
	HasDifference bool
	// IncompleteReplicas are known to lack rows, and avoid the lease.
	IncompleteReplicas []kv.ReplicaID
	// IsFinal is set if the comparison has covered all rows.
	IsFinal bool
}

// Code implements codec.Value.
func (v *Verdict) Code(c *codec.Codec) {
	codec.Uint(c, &v.ObservedAt)
	c.Bool(&v.HasDifference)
	codec.UintSlice(c, &v.IncompleteReplicas)
	c.Bool(&v.IsFinal)
}

type verificationState struct {
	Verdict
	disputes dispute.Set
	// isUncompared is set while the disputes may be incomplete (uncompared.go).
	isUncompared bool
	// finishedAt is the monotonic time of the last final verdict, or zero.
	finishedAt time.Duration
}

// DescribeRows makes the applied rows of group visible in the store, and returns their state and spans.
func (h *Host) DescribeRows(group kv.GroupID) (RowState, kv.SpanSet) {
	r := h.byGroup[group]
	if r == nil {
		return RowState{}, kv.SpanSet{}
	}
	h.session.Commit()
	ownership := r.state.GetOwnership()
	compared := slices.Sorted(slices.Values(r.membership.Voters))
	if r.verification.HasDifference {
		compared = append(compared, slices.Sorted(slices.Values(r.membership.Learners))...)
	}
	return RowState{
		ID: r.id, AppliedIndex: r.appliedIndex, Voters: compared, Obstacle: r.describeComparisonObstacle(),
		Generation: ownership.GetGeneration(), Complete: r.state.GetCompleteTimestamp(), Threshold: r.state.GetThreshold(),
		Horizons: h.config.Store.GetHorizons(), LacksSpace: r.lacksSpaceForRows(), HasRowGaps: r.rowGaps != nil,
	}, ownership.Spans
}

func (r *Replica) describeComparisonObstacle() string {
	switch {
	case r.isLogOnly():
		return "has lost its rows"
	case !r.isInitialized() || r.receiver.isInstalling || r.hasRowGaps() && !r.mayAwaitRepair():
		return "is receiving a snapshot"
	case r.confirmation != nil || r.resynchronization != nil || r.isContradicted:
		return "has an unconfirmed log"
	case r.membership.isJoint():
		return "is in a membership change"
	case r.state.GetOwnership().Frozen != nil || !r.hasAppliedKnownHandovers():
		return "is in a handover"
	default:
		return ""
	}
}

// mayAwaitRepair reports whether the row gaps may stay open until a pass has removed a difference.
func (r *Replica) mayAwaitRepair() bool { return r.verification.HasDifference && r.hasImportedRows() }

// RecordVerdict ignores a verdict that is older than the replica's.
func (h *Host) RecordVerdict(group kv.GroupID, verdict Verdict) {
	r := h.byGroup[group]
	if r == nil {
		return
	}
	if verdict.IsFinal {
		r.verification.finishedAt = h.context.Now
	}
	if verdict.ObservedAt < r.verification.ObservedAt {
		return
	}
	if verdict.HasDifference || r.mayDiffer() {
		r.activate()
	}
	if verdict.IsFinal {
		r.setUncompared(false)
	} else {
		// A concurrent comparison may have found other incomplete replicas.
		verdict.IncompleteReplicas = slices.Compact(slices.Sorted(slices.Values(slices.Concat(verdict.IncompleteReplicas, r.verification.IncompleteReplicas))))
	}
	r.setVerdict(verdict)
}

// setVerdict starts a flush if the verdict changes a restriction. Disputes are a difference too, because a handover would leave them behind.
func (r *Replica) setVerdict(verdict Verdict) {
	if r.isDestroyed {
		r.setDisputes(dispute.Set{})
		r.setUncompared(false)
	}
	verdict.HasDifference = verdict.HasDifference || !r.GetDisputes().IsEmpty()
	previous, h := r.verification.Verdict, r.host
	r.verification.Verdict = verdict
	switch {
	case verdict.HasDifference == previous.HasDifference && slices.Equal(verdict.IncompleteReplicas, previous.IncompleteReplicas):
		return
	case verdict.HasDifference:
		h.session.PutMetadata(r.makeMetadataKey(verdictPrefix), h.encode(&verdict))
	default:
		h.session.DeleteMetadata(r.makeMetadataKey(verdictPrefix))
	}
	h.requestStoreFlush()
}

func (l *Loader) restoreVerdicts() (err error) {
	for _, r := range l.replicas {
		err = errors.Join(err, r.readMetadata(verdictPrefix, &r.verification.Verdict), r.readMetadata(disputesPrefix, &r.verification.disputes))
	}
	return err
}

// AppendOwnedSpans appends the ownership of each data group whose lease this host holds.
func (h *Host) AppendOwnedSpans(owners []directory.OwnedSpans) []directory.OwnedSpans {
	for _, r := range h.replicas {
		if ownership := r.state.GetOwnership(); r.group != kv.SystemGroupID && r.isServing() {
			owners = append(owners, directory.OwnedSpans{
				Group: r.group, Generation: ownership.GetGeneration(), LastHandoverID: ownership.LastID,
				IsFrozen: ownership.Frozen != nil, Spans: ownership.Spans.ListSpans(),
			})
		}
	}
	return owners
}

func (r *Replica) isKnownIncomplete(id kv.ReplicaID) bool {
	return slices.Contains(r.verification.IncompleteReplicas, id)
}

// mayHaveOnlyCopy reports whether the leader must keep voter. A lost voter is
// still replaced, because no comparison can finish without three working ones.
func (r *Replica) mayHaveOnlyCopy(voter kv.ReplicaID) bool {
	if !r.mayDiffer() || r.isLostVoter(voter) || r.isKnownLogOnly(voter) {
		return false
	}
	// A voter that lacks one row may still have the last copy of a disputed one.
	if r.getStoragePressure(voter) < wire.PressureDiskExhausted || !r.GetDisputes().IsEmpty() {
		return true
	}
	// An exhausted disk takes no repair, and can prevent a comparison for good. So without a known
	// difference, its replica stays only for the repair delay, as a silent one does.
	isWithinRepairDelay := r.context.Now-r.leadership.since <= r.context.Directory.Settings.RepairDelay
	return !r.isKnownIncomplete(voter) && (r.verification.HasDifference || isWithinRepairDelay)
}

// isLostVoter reports whether voter's data is gone, the operator has given it up, or this leader has not heard it for the repair delay.
// That the directory lists a replacement is no evidence, because a move may have been pending before a restart.
func (r *Replica) isLostVoter(voter kv.ReplicaID) bool {
	if r.isReachablePeer(voter) {
		return false
	}
	tracker, d, now := r.context.Liveness, r.context.Directory, r.context.Now
	node, heartbeatAt := d.FindNode(voter.Node()), tracker.GetLastHeartbeatTime(voter.Node())
	if node.IsQuarantined || node.State == directory.NodeDisplaced || tracker.IsAbandoned(node.ID, now) {
		return true
	}
	// A node that has run during its decommission may only be restarting. Without any heartbeat that is unknown, and a difference takes precedence.
	if node.State == directory.NodeDecommissioning && !tracker.HasRunWhileDecommissioning(node.ID) && (heartbeatAt != 0 || !r.verification.HasDifference) {
		return true
	}
	return now-max(heartbeatAt, r.leadership.since) > d.Settings.RepairDelay
}

// transferLeaseToCompleteReplica does nothing if every other eligible replica lacks rows too.
func (r *Replica) transferLeaseToCompleteReplica() {
	for _, id := range r.context.Directory.ListLeaseCandidates(r.group) {
		isEligible := !r.isKnownIncomplete(id) && r.context.Liveness.GetSlowness(id.Node()) == liveness.SlownessNone
		if isEligible && r.transferLease(id.Node()) == nil {
			return
		}
	}
}
