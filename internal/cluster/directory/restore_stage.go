package directory

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// RestoreStage says which writes a cluster accepts. A leaseholder refuses the calls that a coordinator started in another stage.
type RestoreStage uint8

const (
	// RestoreStageOpen serves clients.
	RestoreStageOpen RestoreStage = iota
	// RestoreStageSnapshot accepts the rows of a snapshot.
	RestoreStageSnapshot
	// RestoreStageReplay accepts the changes of a continuous backup. A late row of the snapshot would undo a deletion.
	RestoreStageReplay
)

// GetRestoreStage returns the present stage.
func (m *Maintenance) GetRestoreStage() RestoreStage {
	switch {
	case m.RestoreID == 0:
		return RestoreStageOpen
	case m.RestoredThrough == 0:
		return RestoreStageSnapshot
	default:
		return RestoreStageReplay
	}
}

// AdvanceRestore returns a successor in RestoreStageReplay that is closed for restoreID. The cluster
// must already be in that state, or in RestoreStageSnapshot for snapshotRestoreID.
func (d *Directory) AdvanceRestore(restoreID, snapshotRestoreID uint64, restoredThrough hlc.Timestamp) (*Directory, *parakvv1.Error) {
	m := &d.Maintenance
	startsReplay := m.GetRestoreStage() == RestoreStageSnapshot && m.RestoreID == snapshotRestoreID && !d.IsRestoreProvisional()
	continuesReplay := m.GetRestoreStage() == RestoreStageReplay && m.RestoreID == restoreID
	switch {
	case restoreID == 0 || restoreID == snapshotRestoreID || restoredThrough == 0:
		return nil, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT,
			"restore_id=%016x snapshot_restore_id=%016x restored_through=%d, expected two different IDs and a timestamp", restoreID, snapshotRestoreID, restoredThrough)
	case restoreID == m.EndedRestoreID:
		return nil, newEndedRestoreError(restoreID)
	case !startsReplay && !continuesReplay:
		return nil, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED,
			"the cluster is closed for neither restore_id=%016x nor snapshot_restore_id=%016x", restoreID, snapshotRestoreID)
	}
	next := d.MakeSuccessor()
	next.Maintenance.RestoreID, next.Maintenance.RestoredThrough = restoreID, max(m.RestoredThrough, restoredThrough)
	return next, nil
}

func newEndedRestoreError(restoreID uint64) *parakvv1.Error {
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED,
		"the restore of backup_id=%016x into this cluster has ended; restore into a new cluster", restoreID)
}
