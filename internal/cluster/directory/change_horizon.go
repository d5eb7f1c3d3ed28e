package directory

import (
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// GetChangeHorizon returns the lowest position from which the change feed must be able to resume at now.
// The time that step skipped does not count. Each store keeps this horizon, so it outlasts a rollback to v0.1.1, which ignores GetAbandonmentTime.
func (d *Directory) GetChangeHorizon(now hlc.Timestamp, step hlc.Step) hlc.Timestamp {
	return max(subtractRetention(step.DiscountTime(now, d.Settings.ChangeRetention), d.Settings.ChangeRetention), d.GetAbandonmentTime())
}
