package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/copyprogress"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// The last phase of a copy compares the stored rows with those of a voter, the reference (G8).
// Package verification runs its steps, and uses none of the code that exports or imports a stream.

const (
	// maxCopyCheckCount limits the steps that one event loop runs at a time.
	maxCopyCheckCount = 4
	// A reference has minCopyCheckTimeout for a response. That doubles after each timeout, up to fetchTimeout.
	minCopyCheckTimeout = 500 * time.Millisecond
	// differenceRecheckInterval follows a step that has ended at a difference.
	differenceRecheckInterval = time.Second
)

// CopyCheck asks for one step of the comparison of a copy with its reference.
type CopyCheck struct {
	Group           kv.GroupID
	Copy, Reference kv.ReplicaID
	// Members learn of a difference that the step cannot repair.
	Members    []kv.ReplicaID
	Generation kv.HandoverID
	Gaps       []wire.RowGap
	// The step covers a start of Keys. The copied rows have timestamps from Since through Threshold.
	Keys             rowcodec.Bounds
	Since, Threshold hlc.Timestamp
	// HasDifference is as in Verdict.
	HasDifference bool
	// KeepsUnlistedKeys is set if the copy may have kept old rows that its source lacks.
	KeepsUnlistedKeys bool
	// IsLastResort is set if the previous step has ended at a difference, or there is no other reference.
	IsLastResort bool
	Timeout      time.Duration
}

// CopyCheckStatus says why a step has ended.
type CopyCheckStatus uint8

const (
	// CopyCheckRefused is the status if either replica could not read or repair its rows.
	CopyCheckRefused CopyCheckStatus = iota
	CopyCheckTimedOut
	// CopyCheckDiffered is the status at a difference that added rows do not remove.
	CopyCheckDiffered
	// CopyCheckAdvanced is the status at the end of the keys or of the step's duration.
	CopyCheckAdvanced
)

// CopyCheckResult is the result of one step.
type CopyCheckResult struct {
	// End is the prefix below which the copy has the reference's rows.
	End    []byte
	Status CopyCheckStatus
}

// copyChecker is the state of a replica's comparison.
type copyChecker struct {
	progress copyprogress.Progress
	// sources have provided a stream since the node's start.
	sources []kv.ReplicaID
	// threshold is the replica's at the first step after the latest stream, or zero. A reference of v0.1.1
	// serves no rows above its oldest lock, so it would never reach a threshold that rose with each step.
	threshold hlc.Timestamp
	isRunning bool
	// failureCount counts the steps since the last one that advanced, and selects the next reference.
	failureCount int
	hasDiffered  bool
	timeout      time.Duration
	nextStepAt   time.Duration
}

// hasImportedRows reports whether the replica has row gaps, and only the comparison remains.
func (r *Replica) hasImportedRows() bool {
	// A source may have collected versions that the entries up to its own applied index read.
	return r.rowGaps != nil && !r.receiver.isInstalling && len(r.listPendingParts()) == 0 && r.receiver.progress.SourceIndex <= r.appliedIndex
}

// listReferences prefers a voter that was no source, because the store of a source may be wrong too.
func (r *Replica) listReferences() []kv.ReplicaID {
	getCost := func(id kv.ReplicaID) int {
		if slices.Contains(r.receiver.checker.sources, id) || r.context.Liveness.IsSlow(id.Node()) {
			return 1
		}
		return 0
	}
	references := r.listRowSources()
	slices.SortStableFunc(references, func(left, right kv.ReplicaID) int { return cmp.Compare(getCost(left), getCost(right)) })
	return references
}

// advanceCopyCheck closes the row gaps once every key was compared.
func (r *Replica) advanceCopyCheck() {
	c, scheduler := &r.receiver.checker, &r.host.snapshots
	if c.isRunning || !r.hasImportedRows() {
		return
	}
	pending := r.listUnfinishedParts(&c.progress)
	if len(pending) == 0 {
		r.closeRowGaps()
		return
	}
	references := r.listReferences()
	if len(references) == 0 || scheduler.copyCheckCount >= maxCopyCheckCount || r.context.Now < c.nextStepAt {
		return
	}
	c.threshold = cmp.Or(c.threshold, r.state.GetThreshold())
	check := CopyCheck{
		Group: r.group, Copy: r.id, Reference: references[c.failureCount%len(references)], Members: r.membership.listMembers(),
		Generation: r.state.GetOwnership().GetGeneration(), Gaps: r.rowGaps.gaps,
		Keys: pending[0].Keys, Since: pending[0].Complete, Threshold: c.threshold,
		HasDifference: r.verification.HasDifference, KeepsUnlistedKeys: r.mayLackDisputes(), IsLastResort: c.hasDiffered || len(references) == 1,
		Timeout: max(c.timeout, r.extendToRoundTrip(minCopyCheckTimeout)),
	}
	// After a further gap, the streams bring the rows from this timestamp on.
	part := copyprogress.Part{Keys: check.Keys, GapIndex: r.rowGaps.getLastIndex(), Complete: r.receiver.progress.GetLowestComplete()}
	gainID := c.progress.GainID
	c.isRunning = true
	scheduler.copyCheckCount++
	r.host.config.CheckCopy(check, func(result CopyCheckResult) {
		c.isRunning = false
		scheduler.copyCheckCount--
		if r.isDestroyed || r.rowGaps == nil || gainID != c.progress.GainID {
			return
		}
		part.Keys.Upper = result.End
		if !part.Keys.IsEmpty() {
			r.recordCheckedPart(part)
		}
		c.observeStatus(result.Status, check.Timeout, r.context.Now)
		r.advanceCopyCheck()
	})
}

// observeStream follows each finished stream.
func (c *copyChecker) observeStream(source kv.ReplicaID) {
	c.threshold = 0
	if !slices.Contains(c.sources, source) {
		c.sources = append(c.sources, source)
	}
}

func (c *copyChecker) observeStatus(status CopyCheckStatus, timeout, now time.Duration) {
	c.failureCount++
	c.hasDiffered = status == CopyCheckDiffered
	switch status {
	case CopyCheckAdvanced:
		c.failureCount = 0
	case CopyCheckTimedOut:
		c.timeout = min(2*timeout, fetchTimeout)
	case CopyCheckDiffered:
		c.nextStepAt = now + differenceRecheckInterval
	case CopyCheckRefused:
		c.nextStepAt = now + rowFetchInterval
	}
}

// DescribeRowsForCopyCheck is DescribeRows for the copy itself, if gaps is empty, and otherwise for the reference
// of a copy with those gaps. Any replica that could be a source can be a reference, once it has imported its own rows.
func (h *Host) DescribeRowsForCopyCheck(group kv.GroupID, gaps []wire.RowGap) (RowState, kv.SpanSet) {
	state, _ := h.DescribeRows(group)
	r := h.byGroup[group]
	if r == nil {
		return state, kv.SpanSet{}
	}
	state.Obstacle = ""
	if !r.canProvideRows(&wire.RowRequest{Gaps: gaps, Generation: state.Generation}) || !r.hasAppliedKnownHandovers() || r.rowGaps != nil && !r.hasImportedRows() {
		state.Obstacle = "lacks the rows of the copy"
	}
	return state, kv.MakeSpanSet(r.state.GetOwnership().ListStoredSpans())
}
