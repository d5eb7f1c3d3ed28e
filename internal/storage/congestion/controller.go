package congestion

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// minExcessDelay is the least that syncs of a congested disk take beyond the usual. They also take twice the usual.
	minExcessDelay = 600 * time.Microsecond
	// minSlowIntervalCount consecutive intervals tell a saturated disk from a pause of a thread.
	minSlowIntervalCount = 3
	// The usual delay follows a lower one quickly, and a higher one only once that has outlasted a slow phase.
	baselineFallTime = 5 * time.Second
	baselineRiseTime = 2 * time.Minute
	// recoveryTime is how long the share takes from 0 to 1.
	recoveryTime = 4 * time.Second
	// Background work that is maxDeferral behind gets its full rate, however slow the disk is.
	maxDeferral = 40 * time.Second
	// catchUpFactor accelerates work that is behind, so that its mean share is 1.
	catchUpFactor = 2
	// maxInterval keeps a pause of the process from counting as a long observation.
	maxInterval = time.Second
)

// Controller computes the share of background work. Its zero value is ready for use.
type Controller struct {
	// These fields cover the syncs since the last UpdateShare.
	syncCount, totalMicroseconds atomic.Int64

	updatedAt time.Duration
	// baselineMicroseconds is the usual delay, or zero before the first sync.
	baselineMicroseconds float64
	slowIntervalCount    int
	// reduction is 0 on a fast disk, and approaches 1 on a congested one.
	reduction       float64
	deferralSeconds float64

	copies copyLimit
}

// ObserveSync takes the duration of a finished sync of the log.
func (c *Controller) ObserveSync(duration time.Duration) {
	c.totalMicroseconds.Add(duration.Microseconds())
	c.syncCount.Add(1)
}

// UpdateShare returns a share from 0 to catchUpFactor, given a monotonic time. It expects about 20 calls per second.
func (c *Controller) UpdateShare(now time.Duration) float64 {
	seconds := min(now-c.updatedAt, maxInterval).Seconds()
	c.updatedAt = now
	if c.detectSlowSyncs(seconds) {
		c.slowIntervalCount++
	} else {
		c.slowIntervalCount = 0
	}
	c.copies.updateLimit(seconds, c.slowIntervalCount >= minSlowCopyIntervalCount)
	if c.slowIntervalCount >= minSlowIntervalCount {
		c.reduction = (1 + c.reduction) / 2
	} else {
		c.reduction = max(c.reduction-seconds/recoveryTime.Seconds(), 0)
	}
	share := 1 - c.reduction
	if c.deferralSeconds > 0 {
		share *= catchUpFactor
	}
	if c.deferralSeconds >= maxDeferral.Seconds() {
		share = max(share, 1)
	}
	c.deferralSeconds = max(c.deferralSeconds+(1-share)*seconds, 0)
	return share
}

// detectSlowSyncs consumes the syncs of the last intervalSeconds.
func (c *Controller) detectSlowSyncs(intervalSeconds float64) bool {
	syncCount, totalMicroseconds := c.syncCount.Swap(0), c.totalMicroseconds.Swap(0)
	if syncCount == 0 || totalMicroseconds == 0 {
		return false
	}
	delay := float64(totalMicroseconds) / float64(syncCount)
	switch {
	case c.baselineMicroseconds == 0:
		c.baselineMicroseconds = delay
	case delay < c.baselineMicroseconds:
		c.baselineMicroseconds = max(c.baselineMicroseconds*math.Exp2(-intervalSeconds/baselineFallTime.Seconds()), delay)
	default:
		c.baselineMicroseconds = min(c.baselineMicroseconds*math.Exp2(intervalSeconds/baselineRiseTime.Seconds()), delay)
	}
	return delay-c.baselineMicroseconds > max(c.baselineMicroseconds, float64(minExcessDelay.Microseconds()))
}
