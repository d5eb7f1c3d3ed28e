package directory

import (
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// GetChangeHorizon returns the lowest position from which the change feed must be able to resume at now.
// The time that step skipped does not count. Each store keeps this horizon, so it outlasts a rollback to v0.1.1, which ignores GetAbandonmentTime.
func (d *Directory) GetChangeHorizon(now hlc.Timestamp, step hlc.Step) hlc.Timestamp {
	return max(subtractRetention(step.DiscountTime(now, d.Settings.ChangeRetention), d.Settings.ChangeRetention), d.GetAbandonmentTime())
}

// GetRollbackHorizon returns the history horizon with which a store refuses the times before the latest abandonment
// after a rollback to v0.1.1, or zero if the cluster cannot return to that release.
func (d *Directory) GetRollbackHorizon() hlc.Timestamp {
	if d.ActiveVersion.HasGate(clusterversion.HistoryTimes) {
		return 0
	}
	return d.GetAbandonmentTime()
}
