package leaseholder

import (
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// respondIfRetained sends the result of a read that depends on the versions at a
// timestamp, unless those may have been collected, or lost in an abandonment. The horizon rises concurrently,
// so this check follows the read.
func (l *Leaseholder) respondIfRetained(r *request, at hlc.Timestamp, result wire.Message) {
	horizon := max(l.state.GetHorizons().History, l.Context.Liveness.GetAbandonmentHorizon())
	if at < horizon {
		l.Context.Metrics.Count(metrics.ReadExpired)
		result = &wire.HistoryExpired{Timestamp: at, Horizon: horizon}
	} else if read, isRead := result.(*wire.ReadResult); isRead {
		read.ValidFrom = horizon
	}
	l.finishRequest(r, result)
}
