package flowcontrol

import (
	"cmp"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// TargetQueueDelay is what all streams together may add to the round trip of a link.
	TargetQueueDelay = 3 * time.Millisecond
	MinWindowBytes   = 4 << 10
	// InitialWindowBytes holds the state or the rows of a small group.
	InitialWindowBytes = 16 << 10
	// minRoundTripPeriod lets the estimate follow a route that has become longer.
	minRoundTripPeriod = time.Minute
)

// minRoundTrip is the lowest round trip to one peer in the last one or two periods.
type minRoundTrip struct {
	current, previous, periodEnd time.Duration
}

// DelayMeter has the lowest round trip to each peer that has taken part in a stream.
type DelayMeter map[kv.NodeID]*minRoundTrip

// MeasureQueueDelay returns the part of roundTrip that the distance to peer does not explain.
func (m DelayMeter) MeasureQueueDelay(peer kv.NodeID, roundTrip, now time.Duration) time.Duration {
	lowest := m[peer]
	if lowest == nil {
		lowest = &minRoundTrip{current: roundTrip}
		m[peer] = lowest
	}
	if now >= lowest.periodEnd {
		*lowest = minRoundTrip{current: roundTrip, previous: lowest.current, periodEnd: now + minRoundTripPeriod}
	}
	lowest.current = min(lowest.current, roundTrip)
	return roundTrip - min(lowest.current, lowest.previous)
}

// Window is the size of a stream's next message. The zero value is the initial size.
type Window struct {
	byteCount     int
	previousDelay time.Duration
}

// GetByteCount returns the size of the next message.
func (w *Window) GetByteCount() int { return cmp.Or(w.byteCount, InitialWindowBytes) }

// ObserveDelay at most doubles or halves the window. It shrinks only after two
// consecutive delays above target, because a single one is usually a pause of a loop.
func (w *Window) ObserveDelay(delay, target time.Duration, maxBytes int) {
	factor := 1.0
	if lower := min(delay, w.previousDelay); lower > target {
		factor = max(float64(target)/float64(lower), 0.5)
	} else if delay < target {
		factor = 2 - float64(delay)/float64(target)
	}
	w.byteCount, w.previousDelay = min(max(int(factor*float64(w.GetByteCount())), MinWindowBytes), maxBytes), delay
}
