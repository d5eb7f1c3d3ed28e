package admission

import "time"

const (
	detectionInterval = 150 * time.Millisecond
	// Overload needs a queue that takes criticalWaitFraction of the time that requests can wait. It also
	// needs excessIntervalCount intervals with excessFactor arrivals per response, or an expired request after
	// standingIntervalCount intervals at whose rates the queue would outlast maxDrainTime. The oldest requests
	// of a stall, and those with short timeouts, may expire although all others can be served.
	excessFactor          = 1.5
	excessIntervalCount   = 3
	criticalWaitFraction  = 0.5
	standingIntervalCount = 5
	maxDrainTime          = 12 * time.Second
	// Responses below stallFraction of their average rate show a fault, whose backlog can drain later.
	stallFraction = 0.7
	averagingTime = 3 * time.Second
	// The average is at least minAverageFraction of the latest rate, so that it holds from the start of a load.
	minAverageFraction = 0.9
	// overloadMemory is how long overload lasts after a rejection by a queue that was not empty.
	overloadMemory = 500 * time.Millisecond
	// overloadQueueTime is the queue that keeps the window full under overload.
	overloadQueueTime = 40 * time.Millisecond
)

// overloadDetector finds a queue that will not drain although the cluster works at its capacity.
type overloadDetector struct {
	// These fields cover the time since intervalStart.
	intervalStart             time.Duration
	arrivalCount, finishCount int
	isSaturated, hasExpired   bool
	// longestTimeout is the most time left of a request that could not start at once.
	longestTimeout time.Duration

	// The rates are in responses per second.
	lastRate, averageRate      float64
	previousLongestTimeout     time.Duration
	excessCount, standingCount int
	overloadedUntil            time.Duration
}

func (d *overloadDetector) isOverloaded(now time.Duration) bool { return now < d.overloadedUntil }

func (d *overloadDetector) extendOverload(now time.Duration) {
	d.overloadedUntil = now + overloadMemory
}

func (d *overloadDetector) getLongestTimeout() time.Duration {
	return max(d.longestTimeout, d.previousLongestTimeout)
}

// getRate returns the recent responses per second, which a short stall does not lower.
func (d *overloadDetector) getRate() float64 { return max(d.lastRate, d.averageRate) }

// getMaxQueueLength applies under overload.
func (d *overloadDetector) getMaxQueueLength() int {
	return int(d.getRate() * overloadQueueTime.Seconds())
}

func (d *overloadDetector) finishIntervalIfDue(now time.Duration, queueLength int) {
	elapsed := now - d.intervalStart
	if elapsed < detectionInterval {
		return
	}
	d.lastRate = float64(d.finishCount) / elapsed.Seconds()
	isAtCapacity := d.isSaturated && d.finishCount > 0 && d.lastRate >= stallFraction*d.averageRate && queueLength > d.getMaxQueueLength()
	if d.excessCount++; !isAtCapacity || float64(d.arrivalCount) < excessFactor*float64(d.finishCount) {
		d.excessCount = 0
	}
	isCritical := float64(queueLength) >= criticalWaitFraction*getMaxWait(d.getLongestTimeout()).Seconds()*d.getRate()
	spareRate := d.getRate() - float64(d.arrivalCount)/elapsed.Seconds()
	if queueLength <= max(d.getMaxQueueLength(), int(spareRate*maxDrainTime.Seconds())) {
		d.standingCount = 0
	} else if isAtCapacity {
		d.standingCount++
	}
	if isCritical && (d.excessCount >= excessIntervalCount || (isAtCapacity && d.standingCount >= standingIntervalCount && d.hasExpired)) {
		d.extendOverload(now)
	}
	d.averageRate += (d.lastRate - d.averageRate) * min(float64(elapsed)/float64(averagingTime), 1)
	d.averageRate = max(d.averageRate, minAverageFraction*d.lastRate)
	d.previousLongestTimeout, d.longestTimeout = d.longestTimeout, 0
	d.intervalStart, d.arrivalCount, d.finishCount, d.isSaturated, d.hasExpired = now, 0, 0, false, false
}
