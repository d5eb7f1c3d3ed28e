package directory

import (
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// GetChangeHorizon returns the lowest position from which the change feed must be able to resume at now.
// The time that step skipped does not count.
func (d *Directory) GetChangeHorizon(now hlc.Timestamp, step hlc.Step) hlc.Timestamp {
	return subtractRetention(step.DiscountTime(now, d.Settings.ChangeRetention), d.Settings.ChangeRetention)
}
