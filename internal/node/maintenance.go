package node

import (
	"errors"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/directory"
	"github.com/lemonfield-pay/parakv/internal/hlc"
)

// HoldHistory keeps timestamp readable for duration. Zero releases the hold.
func (n *Node) HoldHistory(id uint64, timestamp hlc.Timestamp, duration time.Duration, done func(*parakvv1.Error)) {
	hold := directory.HistoryHold{ID: id, Timestamp: timestamp, ExpiresAt: n.clock.Peek().Add(duration)}
	n.changeMaintenance(func(current *directory.Directory) (*directory.Directory, *parakvv1.Error) {
		return current.ReplaceHistoryHold(hold, n.clock.Now())
	}, done)
}

// SetRestore closes the cluster for a restore, or opens it.
func (n *Node) SetRestore(restoreID uint64, isClosed bool, done func(*parakvv1.Error)) {
	n.changeMaintenance(func(current *directory.Directory) (*directory.Directory, *parakvv1.Error) {
		return current.SetRestore(restoreID, isClosed)
	}, done)
}

// changeMaintenance is EditDirectory for a change of Directory.Maintenance.
func (n *Node) changeMaintenance(change func(*directory.Directory) (*directory.Directory, *parakvv1.Error), done func(*parakvv1.Error)) {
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
	hasEffect := func(current, next *directory.Directory) bool { return current.Maintenance.IsEqual(&next.Maintenance) }
	n.EditDirectory(edit, hasEffect, func(err error) {
		if errors.Is(err, ErrSystemGroupUnavailable) {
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
		"the cluster is closed until `parakv restore` has finished with backup_id=%016x", clusterRestoreID)
}
