package replica

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
)

// ListLocks returns the lock holders and waiting requests of the leased groups.
func (h *Host) ListLocks() (list leaseholder.LockList) {
	// A leaseholder with a lock or a waiting request is always active.
	for _, r := range h.active {
		if !r.isDestroyed && r.isServing() {
			r.leaseholder.AppendLocks(&list)
		}
	}
	return list
}

// Description is the state of one replica for status reports.
type Description struct {
	Group                         kv.GroupID
	ID                            kv.ReplicaID
	Voters, Learners, Outgoing    []kv.ReplicaID
	Term, AppliedIndex, LastIndex uint64
	HasLease, IsUnderReplicated   bool
	LockCount                     int
	RecordCount, StagingCount     int
	// StagingCoordinators has the coordinator of each STAGING record.
	StagingCoordinators []kv.NodeID
	// Spans are served, and IsFrozen is set while a handover has taken out more.
	Spans    []kv.Span
	IsFrozen bool
	// AwaitedNodes have the voters for which the replica waits after a restart.
	AwaitedNodes []kv.NodeID
	// IsCommitStalled is set if the replica leads, but cannot commit its entries.
	IsCommitStalled bool
	// IsContradicted is set if it has stopped, because its leader lacks a committed entry.
	IsContradicted bool
	// FirstIndex is the first entry that it can send to a voter without a snapshot.
	FirstIndex uint64
	// CompactedTerm is the term of the entry before FirstIndex, and LastTerm that of the entry at LastIndex.
	CompactedTerm, LastTerm uint64
	// HasRowGaps is set while it votes and appends, but still receives the rows of a snapshot.
	HasRowGaps bool
	// IsLeaderless is set if it has no lease and supports no live leader.
	IsLeaderless bool
	// HasDifference is as in Verdict. VerifiedAt is the monotonic time at which the last comparison ended, or zero.
	HasDifference bool
	VerifiedAt    time.Duration
}

// DescribeReplicas appends a Description of each replica.
func (h *Host) DescribeReplicas(descriptions []Description) []Description {
	for _, r := range h.replicas {
		d := Description{
			Group: r.group, ID: r.id, Voters: r.membership.Voters, Learners: r.membership.Learners, Outgoing: r.membership.Outgoing,
			Term: r.term, AppliedIndex: r.appliedIndex, FirstIndex: r.log.GetCompactedIndex() + 1, LastIndex: r.log.GetLastIndex(), HasLease: r.isServing(),
		}
		d.CompactedTerm, d.LastTerm = r.log.GetCompactedTerm(), r.getEntryTerm(d.LastIndex)
		d.Spans, d.IsFrozen = r.state.GetOwnership().Spans.ListSpans(), r.state.GetOwnership().Frozen != nil
		// A leader also reports during a transfer or a lapse of its lease, but an isolated one may have been deposed.
		isConnectedLeader := r.leadership != nil && slices.ContainsFunc(r.membership.Voters, r.isReachablePeer)
		d.IsUnderReplicated = (d.HasLease || isConnectedLeader) && r.isUnderReplicated()
		d.AwaitedNodes, d.IsCommitStalled, d.IsContradicted = r.listAwaitedNodes(), r.isCommitStalled(), r.isContradicted
		d.HasRowGaps, d.IsLeaderless = r.hasRowGaps(), !d.HasLease && r.getLiveLeader() == 0
		d.LockCount, d.RecordCount, d.StagingCoordinators = r.state.CountLocksAndRecords()
		d.HasDifference, d.VerifiedAt = r.verification.HasDifference, r.verification.finishedAt
		d.StagingCount = len(d.StagingCoordinators)
		descriptions = append(descriptions, d)
	}
	return descriptions
}

// MeasureConsensus times one empty entry in the next leased group, and reports
// whether there is one. done receives zero if the lease ends meanwhile.
func (h *Host) MeasureConsensus(done func(time.Duration)) bool {
	for range h.replicas {
		h.measuredCount++
		if r := h.replicas[h.measuredCount%len(h.replicas)]; r.group != kv.SystemGroupID && r.isServing() {
			r.leaseholder.MeasureConsensus(done)
			r.ScheduleFlush()
			r.activate()
			return true
		}
	}
	return false
}
