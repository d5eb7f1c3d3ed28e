package pacing

import (
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	measurementInterval = 50 * time.Millisecond
	// intervalPerQueueing is about the number of queues on a transaction's path, and queuesPerRound
	// discounts a round of consensus, which passes several queues and also waits for its apply.
	intervalPerQueueing, queuesPerRound = 3, 8
	// The frames of a cluster grow with the square of a thread's peers, and so does the longest interval
	// that saves enough of them: 2 ms for 8 peers, and maxInterval for 32. It is at least longInterval/2.
	maxIntervalPerSquaredPeer = 32 * time.Microsecond
	// The estimate moves by these fractions of its error per measurement. It falls more slowly, because
	// the queueing may have ended only because the interval is long.
	riseDivisor, fallDivisor = 2, 8
	// reportLifetime spans several measurements, because a saturated peer sends few frames.
	reportLifetime = 5 * measurementInterval
	// From longInterval, frames take a large share of the CPU time, so other mechanisms also save them.
	longInterval = 8 * minInterval
)

// Controller derives a thread's batch interval from the queueing that it and its peers measure.
//
// A longer interval adds its own wait to a transaction, and shortens the queues at each of its hops,
// because a frame costs far more than a request in it. Their sum is least where the two are about
// equal, so the interval is proportional to the queueing. Without any, a batch leaves at once.
// See journal/performance/pacing-by-queueing.md.
type Controller struct {
	// FixedInterval replaces the derived interval unless it is zero.
	FixedInterval time.Duration

	// queueing is the smoothed wait of a frame for this thread.
	queueing, interval time.Duration
	isShortOfCPU       bool
	// totalQueueTime and frameCount cover the measurement since startedAt.
	startedAt, totalQueueTime time.Duration
	frameCount                int
	roundMeter

	// reports is indexed by node ID.
	reports        []queueingReport
	sortedQueueing []time.Duration
}

// queueingReport is a peer's GetQueueing.
type queueingReport struct{ queueing, expiresAt time.Duration }

// ObserveFrame takes a frame that the thread handles at now, queueTime after its arrival.
// peerQueueing is the sender's GetQueueing.
func (c *Controller) ObserveFrame(now time.Duration, from kv.NodeID, queueTime, peerQueueing time.Duration) {
	c.totalQueueTime += c.limitSample(queueTime)
	c.frameCount++
	if int(from) >= len(c.reports) {
		c.reports = append(c.reports, make([]queueingReport, int(from)+1-len(c.reports))...)
	}
	c.reports[from] = queueingReport{queueing: min(peerQueueing, maxInterval), expiresAt: now + reportLifetime}
}

// limitSample keeps a single stall, or one slow link, from raising the estimate much. No interval shortens those.
func (c *Controller) limitSample(queueTime time.Duration) time.Duration {
	return min(queueTime, 2*c.queueing+minInterval, maxInterval)
}

// UpdateInterval follows each batch of events, which ended at now.
func (c *Controller) UpdateInterval(now time.Duration) {
	elapsed := now - c.startedAt
	if elapsed < measurementInterval {
		return
	}
	c.finishMeasurement(now)
	// Rounds also show the queues that this thread cannot see: those of the disks and the network.
	sample := c.limitSample(c.GetStandingQueueing() / queuesPerRound)
	if c.frameCount > 0 {
		sample = max(sample, c.totalQueueTime/time.Duration(c.frameCount))
	}
	if sample > c.queueing {
		c.queueing += (sample - c.queueing) / riseDivisor
	} else {
		// An idle thread runs rarely, so one call may cover several measurements.
		c.queueing -= (c.queueing - sample) / fallDivisor * min(elapsed/measurementInterval, fallDivisor)
	}
	c.startedAt, c.totalQueueTime, c.frameCount = now, 0, 0

	peerQueueing, peerCount := c.summarizeReports(now)
	target := intervalPerQueueing * max(c.queueing, peerQueueing)
	c.isShortOfCPU = target >= longInterval
	target = min(target, max(time.Duration(peerCount*peerCount)*maxIntervalPerSquaredPeer, longInterval/2))
	// The margin keeps a target near a power of two from changing the interval at each measurement.
	if target >= c.interval || target < c.interval-c.interval/4 {
		c.interval = roundInterval(target)
	}
}

// summarizeReports returns the upper quartile of the recent peers' queueing. Busy leaseholders
// thereby slow their coordinators, but a few slow nodes do not slow the whole cluster.
func (c *Controller) summarizeReports(now time.Duration) (queueing time.Duration, peerCount int) {
	c.sortedQueueing = c.sortedQueueing[:0]
	for _, report := range c.reports {
		if now < report.expiresAt {
			c.sortedQueueing = append(c.sortedQueueing, report.queueing)
		}
	}
	peerCount = len(c.sortedQueueing)
	if peerCount == 0 {
		return 0, 0
	}
	slices.Sort(c.sortedQueueing)
	return c.sortedQueueing[(peerCount-1)*3/4], peerCount
}

// roundInterval returns the highest valid interval at or below limit, or zero.
func roundInterval(limit time.Duration) time.Duration {
	for interval := maxInterval; interval >= minInterval; interval /= 2 {
		if interval <= limit {
			return interval
		}
	}
	return 0
}

// GetInterval returns zero while frames hardly wait, so that a batch leaves at once.
func (c *Controller) GetInterval() time.Duration { return cmp.Or(c.FixedInterval, c.interval) }

// GetQueueing returns the thread's own estimate, for its frames. It leaves out the
// peers' reports, which could otherwise sustain each other.
func (c *Controller) GetQueueing() time.Duration { return c.queueing }

// IsShortOfCPU reports whether the queueing is so high that the thread should not spin, nor wake for each event.
func (c *Controller) IsShortOfCPU() bool { return c.isShortOfCPU || c.HasLongInterval() }

// HasLongInterval reports whether the interval is so long that other messages and entries should wait to share frames, too.
func (c *Controller) HasLongInterval() bool { return c.GetInterval() >= longInterval }
