package replica

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// Confirmation assumes that the other voters have what a replica has lost. If one of them has
// lost records too, a commit may be on no disk, so the replica waits until an operator accepts that.

func (r *Replica) getUnacceptedLoss() wire.LogLoss {
	if r.context.Liveness.IsDiscontinuityAccepted() {
		return wire.LogLossNone
	}
	return r.markedLoss
}

func (r *Replica) recordConfirmingRuns() {
	if r.markedLoss != wire.LogLossNone {
		for _, id := range r.listAllVoters() {
			r.confirmingRunIDs = append(r.confirmingRunIDs, r.context.Liveness.GetPeerRunID(id.Node()))
		}
	}
}

// getReportedLoss reports a repaired loss only to the runs that confirmed the replica, which may still
// need it for isWholeGroupSuperseded. The loss of a later run is a separate one.
func (r *Replica) getReportedLoss(runID uint64) wire.LogLoss {
	if !r.isMarkedUnconfirmed && !slices.Contains(r.confirmingRunIDs, runID) {
		return wire.LogLossNone
	}
	return r.getUnacceptedLoss()
}

// findValidReport returns the report of voter, unless both replicas may have lost the same entries. It requires r.confirmation.
func (r *Replica) findValidReport(voter kv.ReplicaID) (report logReport, isValid bool) {
	report, isReported := r.confirmation.reports[voter]
	isLossShared := report.loss != wire.LogLossNone && !report.isConfirmed && r.getUnacceptedLoss() != wire.LogLossNone
	return report, isReported && (!isLossShared || r.isWholeGroupSuperseded())
}

// isWholeGroupSuperseded reports whether every voter's host has since run another copy of its data directory. That
// is also the state of an intact cluster whose clone has run on its machines.
func (r *Replica) isWholeGroupSuperseded() bool {
	return r.markedLoss == wire.LogLossRuns && !slices.ContainsFunc(r.listVotersInOtherZones(), func(id kv.ReplicaID) bool {
		report := r.confirmation.reports[id]
		return !report.isEmpty && report.loss != wire.LogLossRuns
	})
}
