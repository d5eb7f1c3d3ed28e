package replica

import (
	"cmp"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Snapshots and catch-up share their connection and both event loops with commits. Each
// stream therefore has one message in flight, and sizes it by the delay that it causes.
const (
	// targetQueueDelay is what all streams together may add to the round trip of a link.
	targetQueueDelay = 3 * time.Millisecond
	minWindowBytes   = 4 << 10
	// initialWindowBytes holds the state or the rows of a small group.
	initialWindowBytes = 16 << 10
	// minRoundTripPeriod lets the estimate follow a route that has become longer.
	minRoundTripPeriod = time.Minute
)

// minRoundTrip is the lowest round trip to one peer in the last one or two periods.
type minRoundTrip struct {
	current, previous, periodEnd time.Duration
}

// measureQueueDelay returns the part of roundTrip that the distance to peer does not explain.
func (h *Host) measureQueueDelay(peer kv.NodeID, roundTrip time.Duration) time.Duration {
	lowest := h.roundTrips[peer]
	if lowest == nil {
		lowest = &minRoundTrip{current: roundTrip}
		h.roundTrips[peer] = lowest
	}
	if now := h.context.Now; now >= lowest.periodEnd {
		*lowest = minRoundTrip{current: roundTrip, previous: lowest.current, periodEnd: now + minRoundTripPeriod}
	}
	lowest.current = min(lowest.current, roundTrip)
	return roundTrip - min(lowest.current, lowest.previous)
}

// flowWindow is the size of a stream's next message. The zero value is the initial size.
type flowWindow struct {
	byteCount     int
	previousDelay time.Duration
}

func (w *flowWindow) getByteCount() int { return cmp.Or(w.byteCount, initialWindowBytes) }

// observeDelay at most doubles or halves the window. It shrinks only after two
// consecutive delays above target, because a single one is usually a pause of a loop.
func (w *flowWindow) observeDelay(delay, target time.Duration, maxBytes int) {
	factor := 1.0
	if lower := min(delay, w.previousDelay); lower > target {
		factor = max(float64(target)/float64(lower), 0.5)
	} else if delay < target {
		factor = 2 - float64(delay)/float64(target)
	}
	w.byteCount, w.previousDelay = min(max(int(factor*float64(w.getByteCount())), minWindowBytes), maxBytes), delay
}
