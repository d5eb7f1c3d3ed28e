package node

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// RecordRestoreParts adds the finished parts of a restore, and passes all that are recorded to done.
func (n *Node) RecordRestoreParts(restoreID uint64, parts directory.RestoreParts, done func(directory.RestoreParts, *parakvv1.Error)) {
	var recorded directory.RestoreParts
	n.changeMaintenance(n.control.directoryCache.EditDirectory, func(current *directory.Directory) (*directory.Directory, *parakvv1.Error) {
		next, failure := current.AddRestoreParts(restoreID, parts)
		if failure == nil {
			recorded = next.Maintenance.RestoreParts
		}
		return next, failure
	}, haveSameRestoreState, func(failure *parakvv1.Error) { done(recorded, failure) })
}
