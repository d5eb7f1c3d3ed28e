package node

import (
	"cmp"
	"errors"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/control"
)

// maxRestoreClockLead is how far a restore may move cluster time past the wall clock. It cannot
// move back, and a clock at the end of its range would issue timestamps out of order.
const maxRestoreClockLead = 10 * 365 * 24 * time.Hour

// HoldHistory keeps timestamp readable for duration. Zero releases the hold.
func (n *Node) HoldHistory(id uint64, timestamp hlc.Timestamp, duration time.Duration, done func(*parakvv1.Error)) {
	n.HoldHistoryAfter(0, id, timestamp, duration, done)
}

// HoldHistoryAfter is HoldHistory with the precondition of directory.Directory.RecordCommand.
func (n *Node) HoldHistoryAfter(observedVersion, id uint64, timestamp hlc.Timestamp, duration time.Duration, done func(*parakvv1.Error)) {
	hold := directory.HistoryHold{ID: id, Timestamp: timestamp, ExpiresAt: n.clock.Peek().Add(duration), Duration: duration}
	n.changeMaintenance(n.control.directoryCache.EditHistoryHolds, func(current *directory.Directory) (*directory.Directory, *parakvv1.Error) {
		next, failure := current.ReplaceHistoryHold(hold, n.clock.Now(), n.liveness.GetClockStep())
		if failure != nil {
			return nil, failure
		}
		return next, recordCommand(next, directory.GetHoldSubject(id), observedVersion)
	}, func(current, next *directory.Directory) bool {
		return current.Maintenance.FindHistoryHold(id) == next.Maintenance.FindHistoryHold(id)
	}, done)
}

func recordCommand(next *directory.Directory, subject kv.NodeID, observedVersion uint64) *parakvv1.Error {
	return convertSupersession(next.RecordCommand(subject, observedVersion))
}

// convertSupersession takes the result of directory.Directory.RecordCommand.
func convertSupersession(err error) *parakvv1.Error {
	if err != nil {
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_CONFLICT, "%v", err)
	}
	return nil
}

// SetRestore closes the cluster for a restore, or opens it with rows that have aged until now. It advances
// the clock above minClusterTime first, so a node that receives the change observes that too.
func (n *Node) SetRestore(restoreID uint64, isClosed bool, minClusterTime hlc.Timestamp, done func(*parakvv1.Error)) {
	request := &parakvv1.SetRestoreRequest{RestoreId: restoreID, Closed: isClosed, MinClusterTime: uint64(minClusterTime), AgeTimestamp: uint64(n.clock.Peek())}
	n.SetRestoreAfter(request, func() bool { return false }, done)
}

// SetRestoreAfter implements Bulk.SetRestore, with the precondition of directory.Directory.RecordCommand.
//
// The change that closes an open cluster may take effect after its caller has left and clients have
// arrived. It is therefore provisional, and a second change confirms it unless isCancelled.
func (n *Node) SetRestoreAfter(request *parakvv1.SetRestoreRequest, isCancelled func() bool, done func(*parakvv1.Error)) {
	n.changeRestoreState(request, func(failure *parakvv1.Error) {
		if failure == nil && request.Closed {
			n.confirmRestore(request.RestoreId, isCancelled, done)
		} else {
			done(failure)
		}
	})
}

func (n *Node) confirmRestore(restoreID uint64, isCancelled func() bool, done func(*parakvv1.Error)) {
	n.changeMaintenance(n.control.directoryCache.EditDirectory, func(current *directory.Directory) (*directory.Directory, *parakvv1.Error) {
		if current.Maintenance.RestoreID != restoreID || isCancelled() {
			return nil, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the closing for restore_id=%016x was not confirmed in time", restoreID)
		}
		return current.ConfirmRestore(), nil
	}, haveSameRestoreState, done)
}

func haveSameRestoreState(current, next *directory.Directory) bool {
	return current.Maintenance.IsEqual(&next.Maintenance) && current.IsRestoreProvisional() == next.IsRestoreProvisional() &&
		current.GetRestoredAgeTime() == next.GetRestoredAgeTime()
}

func (n *Node) changeRestoreState(request *parakvv1.SetRestoreRequest, done func(*parakvv1.Error)) {
	isClosed, minClusterTime := request.Closed, hlc.Timestamp(request.MinClusterTime)
	n.changeMaintenance(n.control.directoryCache.EditDirectory, func(current *directory.Directory) (*directory.Directory, *parakvv1.Error) {
		next, failure := current.SetRestore(request.RestoreId, isClosed, max(n.clock.Now(), minClusterTime))
		if failure != nil {
			return nil, failure
		}
		if failure := recordCommand(next, directory.RestoreSubject, request.ObservedDirectoryVersion); failure != nil {
			return nil, failure
		}
		if isClosed && (current.Maintenance.RestoreID == 0 || current.IsRestoreProvisional()) {
			next.MarkRestoreProvisional()
		}
		if !isClosed && current.Maintenance.RestoreID == 0 {
			return next, nil
		}
		if !isClosed {
			failure = n.recordOpening(current, next, request)
		}
		if failure != nil {
			return nil, failure
		}
		failure = n.advanceClockForRestore(minClusterTime)
		if failure == nil {
			n.clock.Observe(next.Maintenance.HistoryStart)
		}
		return next, failure
	}, haveSameRestoreState, done)
}

// recordOpening completes the successor that ends a restore. It supersedes the
// restore's changes of the configuration, which a paused process may still send.
func (n *Node) recordOpening(current, next *directory.Directory, request *parakvv1.SetRestoreRequest) *parakvv1.Error {
	if n.needsPlainNodeIDs(next) {
		next.AdmitPlainNodeIDs()
	}
	if request.Abandoned {
		next.Maintenance.RestoredThrough = 0
	}
	next.SetRestoredAgeTime(hlc.Timestamp(request.AgeTimestamp))
	if failure := next.CheckRestoredAges(next.ExpiryRules, next.Maintenance.HistoryStart, hlc.Step{}); failure != nil {
		return parakvv1.NewError(failure.Reason, "%s, or first run 'parakv expiry remove' on the closed cluster", failure.Message)
	}
	return convertSupersession(errors.Join(next.RecordCommand(directory.SettingsSubject, 0), next.RecordExpiryCommand(current, 0, n.clock.Now())))
}

// AdvanceRestore implements Bulk.AdvanceRestore. Like SetRestore, it advances the clock first.
func (n *Node) AdvanceRestore(request *parakvv1.AdvanceRestoreRequest, done func(*parakvv1.Error)) {
	n.changeMaintenance(n.control.directoryCache.EditDirectory, func(current *directory.Directory) (*directory.Directory, *parakvv1.Error) {
		next, failure := current.AdvanceRestore(request.RestoreId, request.SnapshotRestoreId, hlc.Timestamp(request.RestoredThrough))
		if failure != nil {
			return nil, failure
		}
		next.SetRestoredAgeTime(hlc.Timestamp(request.AgeTimestamp))
		return next, n.advanceClockForRestore(hlc.Timestamp(max(request.MinClusterTime, request.RestoredThrough)))
	}, haveSameRestoreState, done)
}

func (n *Node) advanceClockForRestore(minClusterTime hlc.Timestamp) *parakvv1.Error {
	limit := hlc.MakeTimestamp(uint64(n.environment.ReadWallClock().Add(maxRestoreClockLead).UnixMicro()), 0)
	if minClusterTime > max(limit, n.clock.Peek()) {
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT,
			"min_cluster_time=%d exceeds %d, which is 10 years ahead of the wall clock of node %d", minClusterTime, limit, n.id)
	}
	n.clock.Observe(minClusterTime)
	return nil
}

// hasMissedRestoreChange reports whether the sender of header knows of the start or end of a restore, or of the record of an
// abandonment, and d does not. The node defers that peer's data until it has the directory. Otherwise it could serve other
// clients from restored rows, a restore on top of those clients' writes, or a feed from the position of a lost commit.
func hasMissedRestoreChange(d *directory.Directory, header *wire.FrameHeader) bool {
	return header.DirectoryVersion > d.Version && header.RestoreState != d.Maintenance.GetRestoreState()
}

// abortAtRestoreChange ends the transactions that were admitted under an earlier restore state.
func (s *shard) abortAtRestoreChange() {
	if state := s.context.Directory.Maintenance.GetRestoreState(); state != s.restoreState {
		s.coordinator.AbortTransactions(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "a restore closed or opened the cluster during the transaction, or an operator abandoned a node"))
		s.restoreState = state
	}
}

// recheckRead replaces the result of a read that a change of the restore state has overtaken.
func (n *Node) recheckRead(request *parakvv1.Request, response *parakvv1.Response) *parakvv1.Response {
	if response.GetGet() == nil && response.GetScan() == nil && response.GetOpenSnapshot() == nil {
		return response
	}
	chosenTimestamp := hlc.Timestamp(cmp.Or(request.GetGet().GetReadTimestamp(), request.GetScan().GetReadTimestamp()))
	if len(request.GetScan().GetPageToken()) > 0 {
		chosenTimestamp = hlc.Timestamp(response.GetScan().GetReadTimestamp())
	}
	var failure *parakvv1.Error
	switch d := n.GetDirectory(); {
	case d.Maintenance.RestoreID != request.RestoreId:
		failure = newRestoreError(d.Maintenance.RestoreID, request.RestoreId)
	case chosenTimestamp != 0 && chosenTimestamp < d.Maintenance.HistoryStart:
		failure = d.NewHistoryExpiredError(chosenTimestamp, n.clock.Peek())
	case chosenTimestamp != 0 && n.getNodeIDOffset(d) != 0:
		// A snapshot or a paged scan that began on the source, or before an abandonment, would combine the rows of two histories.
		failure = d.CheckOriginWithOffset("read_timestamp", chosenTimestamp, n.getNodeIDOffset(d))
	}
	if failure == nil {
		return response
	}
	return &parakvv1.Response{Body: &parakvv1.Response_Error{Error: failure}}
}

// checkRestoreState admits only the restore's requests to a closed cluster, and
// only those may set Operation.original_timestamp.
func (n *Node) checkRestoreState(request *parakvv1.Request) *parakvv1.Error {
	if restoreID := n.GetDirectory().Maintenance.RestoreID; restoreID != request.RestoreId {
		return newRestoreError(restoreID, request.RestoreId)
	}
	operations := request.GetCommitBatch().GetOperations()
	if step := request.GetStep(); step != nil {
		operations = step.GetOperations()
	}
	for _, operation := range operations {
		switch timestamp := hlc.Timestamp(operation.GetOriginalTimestamp()); {
		case timestamp == 0:
		case request.RestoreId == 0:
			return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "original_timestamp=%d is set without a restore_id", timestamp)
		case timestamp > n.clock.Peek():
			return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "original_timestamp=%d is above cluster_time=%d", timestamp, n.clock.Peek())
		}
	}
	return nil
}

// changeMaintenance passes a change of Directory.Maintenance to propose.
func (n *Node) changeMaintenance(propose func(control.Edit, control.EffectCheck, func(error)),
	change func(*directory.Directory) (*directory.Directory, *parakvv1.Error), hasEffect control.EffectCheck, done func(*parakvv1.Error),
) {
	if !n.IsReady() {
		done(n.newNotReadyError())
		return
	}
	var failure *parakvv1.Error
	edit := func(current *directory.Directory) (next *directory.Directory, err error) {
		if next, failure = change(current); failure != nil {
			return nil, errors.New(failure.Message)
		}
		return next, nil
	}
	propose(edit, hasEffect, func(err error) {
		if errors.Is(err, control.ErrSystemGroupUnavailable) {
			failure = parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "%v", err)
		}
		done(failure)
	})
}

// newRestoreError is retryable, because this node's directory may be stale.
func newRestoreError(clusterRestoreID, requestRestoreID uint64) *parakvv1.Error {
	if clusterRestoreID == 0 {
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the cluster is not closed for restore_id=%016x", requestRestoreID)
	}
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"the cluster is closed until `parakv restore` has finished with backup_id=%016x, or `parakv promote` has opened it", clusterRestoreID)
}

// GetClockStep is liveness.Tracker.GetClockStep. Any goroutine may call it.
func (n *Node) GetClockStep() hlc.Step { return n.liveness.GetClockStep() }

// GetAbandonmentHorizon is liveness.Tracker.GetAbandonmentHorizon.
func (n *Node) GetAbandonmentHorizon() hlc.Timestamp { return n.liveness.GetAbandonmentHorizon() }

// GetStepHistory returns the steps of the cached directory, and the later ones of this run. Any goroutine may call it.
func (n *Node) GetStepHistory() hlc.StepHistory {
	return n.GetDirectory().GetClockSteps().Extend(n.liveness.GetStepHistory())
}

// DescribeHistoryHolds is Directory.DescribeHistoryHolds for the cached directory and the present.
func (n *Node) DescribeHistoryHolds() (holdCount int, maxAge time.Duration) {
	return n.GetDirectory().DescribeHistoryHolds(n.clock.Peek(), n.liveness.GetClockStep())
}
