package workload

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// minArrivalSleep lets arrivals share a wake-up at high rates. The wait counts
	// as latency.
	minArrivalSleep = 25 * time.Microsecond
	// Waking an idle core takes about 0.2 ms, so at low rates the generator wakes
	// early and spins: for at most maxSpinTime, and maxSpinShare of one core.
	maxSpinTime  = 300 * time.Microsecond
	maxSpinShare = 0.1
	// maxRatePerSource leaves a source time to catch up after a delay. Waking a
	// worker can cost it 30 µs.
	maxRatePerSource = 25_000
)

// GenerateArrivals calls start at Poisson arrivals, with their offsets from
// origin, until isOver. A high rate is the sum of several concurrent sources,
// which is again a Poisson process.
func GenerateArrivals(ctx context.Context, rate float64, seed uint64, origin time.Time, isOver func(time.Duration) bool, start func(time.Duration)) error {
	sourceCount := math.Ceil(rate / maxRatePerSource)
	group, ctx := errgroup.WithContext(ctx)
	for index := range uint64(sourceCount) {
		group.Go(func() error {
			return runArrivalSource(ctx, rate/sourceCount, newRandomStream(seed, streamArrivals, index), origin, isOver, start)
		})
	}
	return group.Wait()
}

// runArrivalSource catches up after a delay without skipping an arrival.
func runArrivalSource(ctx context.Context, rate float64, stream randomStream, origin time.Time, isOver func(time.Duration) bool, start func(time.Duration)) error {
	sleeper, err := newSleeper()
	if err != nil {
		return err
	}
	defer sleeper.close()
	sampleInterval := func() time.Duration {
		return time.Duration(min(-math.Log1p(-stream.sampleFraction())/rate, 2*maxDuration.Seconds()) * float64(time.Second))
	}
	spinTime := time.Duration(min(maxSpinTime.Seconds(), maxSpinShare/rate) * float64(time.Second))
	next := time.Since(origin) + sampleInterval()
	for ctx.Err() == nil {
		now := time.Since(origin)
		if isOver(min(now, next)) {
			return nil
		}
		if next <= now {
			start(next)
			next += sampleInterval()
		} else if sleepTime := next - now - spinTime; sleepTime > 0 {
			if err := sleeper.sleepFor(min(max(sleepTime, minArrivalSleep), pollInterval)); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}
