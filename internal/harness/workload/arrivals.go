package workload

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
	// minArrivalSleep lets arrivals share a wake-up at high rates. The wait counts
	// as latency.
	minArrivalSleep = 25 * time.Microsecond
	// backlogSleep replaces it while arrivals have to wait anyway.
	backlogSleep = 500 * time.Microsecond
	// After maxBurstCount arrivals the dispatcher waits in the runtime's network poller, so
	// that responses are read too. Otherwise a backlog would start thousands of workers,
	// whose new stacks would prolong it. Arrivals that only join the workers' backlog start none.
	maxBurstCount = 64
	// Waking an idle core takes about 0.2 ms, so at low rates the generator wakes
	// early and spins: for at most maxSpinTime, and maxSpinShare of one core.
	maxSpinTime  = 300 * time.Microsecond
	maxSpinShare = 0.1
)

// arrivalSchedule is a Poisson process that starts when it is created. It is safe for concurrent use.
type arrivalSchedule struct {
	rate   float64
	origin time.Time
	isOver func(time.Duration) bool
	// hasBacklog reports whether started arrivals are waiting.
	hasBacklog func() bool

	mutex     sync.Mutex
	stream    randomStream
	next      time.Duration
	isStopped bool
}

func newArrivalSchedule(rate float64, seed uint64, origin time.Time, isOver func(time.Duration) bool) *arrivalSchedule {
	s := &arrivalSchedule{rate: rate, origin: origin, isOver: isOver, stream: newRandomStream(seed, streamArrivals, 0)}
	s.hasBacklog = func() bool { return false }
	s.next = time.Since(origin) + s.sampleInterval()
	return s
}

func (s *arrivalSchedule) sampleInterval() time.Duration {
	return time.Duration(min(-math.Log1p(-s.stream.sampleFraction())/s.rate, 2*maxDuration.Seconds()) * float64(time.Second))
}

// takeArrival returns the offset of the next arrival, and removes it if it is due.
func (s *arrivalSchedule) takeArrival(now time.Duration) (offset time.Duration, isDue bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offset = s.next
	if isDue = offset <= now && !s.isStopped && !s.isOver(offset); isDue {
		s.next += s.sampleInterval()
	}
	return offset, isDue
}

func (s *arrivalSchedule) stopArrivals() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
}

// dispatchArrivals passes to start each arrival that no other goroutine takes first.
// It catches up after a delay without skipping one.
func (s *arrivalSchedule) dispatchArrivals(ctx context.Context, start func(time.Duration)) error {
	defer s.stopArrivals()
	sleeper, err := newSleeper()
	if err != nil {
		return err
	}
	defer sleeper.close()
	spinTime := time.Duration(min(maxSpinTime.Seconds(), maxSpinShare/s.rate) * float64(time.Second))
	for burstCount := 0; ctx.Err() == nil; {
		now := time.Since(s.origin)
		var sleepTime time.Duration
		switch next, isDue := s.takeArrival(now); {
		case isDue:
			start(next)
			if burstCount++; burstCount >= maxBurstCount && !s.hasBacklog() {
				sleepTime = minArrivalSleep
			}
		case s.isOver(min(now, next)):
			return nil
		case s.hasBacklog():
			sleepTime = backlogSleep
		case next-now > spinTime:
			sleepTime = min(max(next-now-spinTime, minArrivalSleep), pollInterval)
		}
		if sleepTime > 0 {
			burstCount = 0
			if err := sleeper.sleepFor(sleepTime); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}
