package workload

import (
	"context"
	"math"
	"time"
)

// minArrivalSleep lets arrivals share a wake-up at high rates. The wait counts
// as latency.
const minArrivalSleep = 25 * time.Microsecond

// generateArrivals calls start at Poisson arrivals, with their offsets from
// origin, until isOver. After a delay it catches up without skipping any.
func generateArrivals(ctx context.Context, rate float64, seed uint64, origin time.Time, isOver func(time.Duration) bool, start func(time.Duration)) error {
	sleeper, err := newSleeper()
	if err != nil {
		return err
	}
	defer sleeper.close()
	stream := newRandomStream(seed, streamArrivals, 0)
	drawInterval := func() time.Duration {
		return time.Duration(min(-math.Log1p(-stream.drawFraction())/rate, 2*maxDuration.Seconds()) * float64(time.Second))
	}
	next := time.Since(origin) + drawInterval()
	for ctx.Err() == nil {
		now := time.Since(origin)
		if isOver(min(now, next)) {
			return nil
		}
		if next <= now {
			start(next)
			next += drawInterval()
		} else if err := sleeper.sleepFor(min(max(next-now, minArrivalSleep), pollInterval)); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}
