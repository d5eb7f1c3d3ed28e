package admission

import (
	"math"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	minWindow = 64
	// A window that holds more than the recent throughput of maxBacklogTime plus backlogRoundCount rounds
	// grows only by minWindow. All of it reaches a new leaseholder at once, and cannot be recalled.
	maxBacklogTime    = 500 * time.Millisecond
	backlogRoundCount = 4
	// For timeoutMemory after more than one in timeoutDivisor started requests has timed out, the least
	// window permits only timeoutAllowance. An abort waits in the same queues, and must still find time.
	timeoutDivisor   = 500
	timeoutMemory    = 5 * time.Second
	timeoutAllowance = 20 * time.Millisecond
	// idleWindow lets a burst start at once. A window beyond it must have been half used.
	idleWindow = 256
	// reportInterval is about the time in which a DelayMeter shows a change.
	reportInterval  = 3 * delayInterval
	maxGrowthFactor = 2
	// overloadGrowthFactor applies under overload, when a low delay is more likely a stall than spare capacity.
	overloadGrowthFactor = 1.25
)

// outlierFactor is the multiple of TargetDelay that a single node may have. Holding it at the
// target would slow the whole cluster to its pace, and hide it from the detection of slow nodes.
const outlierFactor = 8

// delayReports combines the reports of one interval.
type delayReports struct {
	highestNode kv.NodeID
	// otherDelay is the highest of all nodes except highestNode.
	highestDelay, otherDelay time.Duration
}

func (r *delayReports) addDelay(node kv.NodeID, delay time.Duration) {
	if node != r.highestNode {
		r.otherDelay = max(r.otherDelay, min(delay, r.highestDelay))
	}
	if delay > r.highestDelay {
		r.highestNode, r.highestDelay = node, delay
	}
}

func (r *delayReports) getDelay() time.Duration {
	return max(r.otherDelay, r.highestDelay/outlierFactor)
}

// window limits the requests that are started, have no response and have not waited for a lock.
type window struct {
	size, maxSize int
	activeCount   int
	// syncSize replaces size while it is greater (sync_wait.go).
	syncSize      int
	isDiskStalled bool
	// hasTimeoutsUntil is the end of the timeoutMemory.
	hasTimeoutsUntil time.Duration

	// These fields cover the time since adjustedAt.
	adjustedAt                 time.Duration
	peakActiveCount            int
	servedCount, timedOutCount int
	// standingDelay is the least delay of the finished intervals. With a long round trip,
	// requests start in bursts, whose delay says nothing about the time between them.
	standingDelay time.Duration

	// reports covers the time since intervalStart.
	reports       delayReports
	intervalStart time.Duration
	isSaturated   bool
}

func (w *window) getLimit() int { return max(w.size, w.syncSize) }

func (w *window) hasFreeSlot() bool { return w.activeCount < w.getLimit() }

// updateSyncSize makes room for the requests that wait for syncs, at rate requests/s, unless started ones time out.
func (w *window) updateSyncSize(now time.Duration, rate float64, syncWait time.Duration) {
	w.syncSize = 0
	if now >= w.hasTimeoutsUntil {
		w.syncSize = min(int(rate*syncWait.Seconds()), w.maxSize)
	}
}

func (w *window) countStart() {
	w.activeCount++
	w.peakActiveCount = max(w.peakActiveCount, w.activeCount)
}

// adjustIfDue changes the size once per roundTime or maxBacklogTime, because only then do reports reflect it.
func (w *window) adjustIfDue(now, roundTime time.Duration, overload *overloadDetector) {
	if now-w.intervalStart < reportInterval {
		return
	}
	if delay := w.reports.getDelay(); w.intervalStart == w.adjustedAt || delay < w.standingDelay {
		w.standingDelay = delay
	}
	if w.intervalStart, w.reports = now, (delayReports{}); now-w.adjustedAt >= min(roundTime, maxBacklogTime) {
		rate := overload.getRate()
		if w.timedOutCount > 1+w.servedCount/timeoutDivisor {
			w.hasTimeoutsUntil = now + timeoutMemory
		}
		leastSize := computeLeastSize(rate, roundTime)
		if now < w.hasTimeoutsUntil {
			leastSize = minWindow + int(rate*(roundTime+timeoutAllowance).Seconds())
		}
		w.adjustSize(leastSize, int(rate*(maxBacklogTime+backlogRoundCount*roundTime).Seconds()), overload.isOverloaded(now))
		w.isSaturated = w.standingDelay >= TargetDelay/2 || w.activeCount >= w.maxSize
		w.adjustedAt, w.peakActiveCount, w.servedCount, w.timedOutCount = now, w.activeCount, 0, 0
	}
}

// computeLeastSize returns the window that sustains rate requests/s despite a delay that no smaller window
// cures, as from a host or a shared disk. Beyond one round, it permits a latency of 200 ms at 1,000 requests/s,
// 100 ms at 4,000 and 40 ms at 16,000. Because that falls with the rate, shares converge: at a common latency,
// a loop below the others' rate gains and one above it loses. So the rule must not depend on the loop's overload.
func computeLeastSize(rate float64, roundTime time.Duration) int {
	countRequests := func(latency time.Duration) int { return int(rate * latency.Seconds()) }
	return countRequests(roundTime) + min(
		minWindow+countRequests(140*time.Millisecond),
		256+countRequests(40*time.Millisecond),
		512+countRequests(10*time.Millisecond),
	)
}

// adjustSize moves the delay toward TargetDelay. At saturation the delay is
// proportional to the window, so the square root closes half of the gap in each step.
func (w *window) adjustSize(minSize, backlogSize int, isOverloaded bool) {
	factor := math.Sqrt(float64(TargetDelay) / float64(max(w.standingDelay, 1)))
	size := float64(w.size)
	switch {
	case factor < 1:
		size = float64(min(w.size, max(w.peakActiveCount, idleWindow))) * max(factor, 1.0/maxGrowthFactor)
	case w.timedOutCount > max(w.servedCount, minWindow):
		// A cluster that is too busy to respond reports no delay.
		size = max(size/maxGrowthFactor, min(size, idleWindow))
	case w.servedCount == 0 && w.isDiskStalled:
		// No group is healthy, so further requests would only lose their order.
	case w.servedCount == 0:
		// Requests to healthy groups may wait behind stuck ones, but all may be stuck.
		size += minWindow
	case isOverloaded:
		size *= min(factor, overloadGrowthFactor)
	default:
		size = min(size*min(factor, maxGrowthFactor), size+float64(max(w.servedCount, minWindow)))
	}
	size = min(size, float64(max(backlogSize, w.size+minWindow)))
	w.size = min(max(int(size), minSize, minWindow), max(idleWindow, maxGrowthFactor*w.peakActiveCount), w.maxSize)
}
