package node

import (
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

// changeMaintenance proposes a change until the system group's directory has its
// result. It proposes even if the cache already has that, since it may be stale.
func (n *Node) changeMaintenance(change func(*directory.Directory) (*directory.Directory, *parakvv1.Error), done func(*parakvv1.Error)) {
	if !n.IsReady() {
		done(n.newNotReadyError())
		return
	}
	c := n.control
	deadline := n.environment.ReadMonotonic() + directoryUpdateTimeout
	var attempt func()
	attempt = func() {
		next, failure := change(c.context.Directory)
		if failure != nil {
			done(failure)
			return
		}
		c.updateDirectory(next, deadline, func(isAnswered bool) {
			switch {
			case !isAnswered:
				done(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "%v", ErrSystemGroupUnavailable))
			case c.context.Directory.Maintenance.IsEqual(&next.Maintenance):
				done(nil)
			default:
				attempt()
			}
		})
	}
	c.post(attempt)
}

// newRestoreError is retryable, because this node's directory may be stale.
func newRestoreError(clusterRestoreID, requestRestoreID uint64) *parakvv1.Error {
	if clusterRestoreID == 0 {
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the cluster is not closed for restore_id=%016x", requestRestoreID)
	}
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"the cluster is closed until `parakv restore` has finished with backup_id=%016x", clusterRestoreID)
}
