package listener

import (
	"log/slog"
	"sync/atomic"
	"time"
)

// RefusalLog logs the refused connections of all ports, at most one per rejectionLogInterval.
type RefusalLog struct {
	Logger *slog.Logger

	// unloggedCount counts the refusals since the last one in the log.
	unloggedCount atomic.Int64
	isPaused      atomic.Bool
}

func (r *RefusalLog) logRefusal(address string, cause error) {
	if r.isPaused.Swap(true) {
		r.unloggedCount.Add(1)
		return
	}
	r.Logger.Warn("refused a connection", "remote_address", address, "error", cause, "unlogged_count", r.unloggedCount.Swap(0))
	time.AfterFunc(rejectionLogInterval, func() { r.isPaused.Store(false) })
}
