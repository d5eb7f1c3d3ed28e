package congestion

import (
	"sync/atomic"
	"time"
)

const (
	// MinActiveCount requests in progress are never congestion, so a cluster that is
	// slow without load stays available and the estimate keeps getting samples.
	MinActiveCount = 64
	// smoothingCount is the number of samples that the moving averages cover.
	smoothingCount = 32
	maxSampleAge   = time.Second
	// An episode of congestion ends after episodeGap without an excessive prediction.
	episodeGap = 250 * time.Millisecond
	// An episode admits backlogFactor times its initial requests at first, and none after backlogDrainTime.
	backlogFactor    = 1.5
	backlogDrainTime = 2 * time.Second
)

// Estimator assumes that commit latency is proportional to the number of requests
// in progress, as it is at saturation. The zero value predicts no congestion.
type Estimator struct {
	// latencySum and activeCountSum are moving averages times smoothingCount.
	latencySum, activeCountSum atomic.Int64
	sampledAt                  atomic.Int64
	// The current episode began with backlogCount requests in progress.
	episodeStart, episodeEnd, backlogCount atomic.Int64
}

// ObserveCommit records a successful commit that started with activeCount requests
// in progress. Failures are no samples, because an outage is not congestion.
func (e *Estimator) ObserveCommit(now, latency time.Duration, activeCount int64) {
	addSample(&e.latencySum, int64(latency))
	addSample(&e.activeCountSum, activeCount)
	e.sampledAt.Store(int64(now))
}

// addSample may lose a concurrent sample, which an average tolerates.
func addSample(sum *atomic.Int64, sample int64) {
	previous := sum.Load()
	sum.Store(previous - previous/smoothingCount + sample)
}

// IsCongested reports whether to reject a request that has timeout left and
// would start with activeCount requests in progress.
func (e *Estimator) IsCongested(now, timeout time.Duration, activeCount int64) bool {
	return e.predictsExcess(now, timeout, activeCount) && activeCount > e.extendEpisode(now, activeCount)
}

// extendEpisode returns how many requests may be in progress despite slow commits. After
// a stall or failover, commits are slow too, but the backlog shrinks without rejections.
func (e *Estimator) extendEpisode(now time.Duration, activeCount int64) (maxActiveCount int64) {
	if int64(now) >= e.episodeEnd.Load() {
		e.episodeStart.Store(int64(now))
		e.backlogCount.Store(activeCount)
	}
	e.episodeEnd.Store(int64(now + episodeGap))
	remainingFraction := 1 - float64(int64(now)-e.episodeStart.Load())/float64(backlogDrainTime)
	return int64(backlogFactor * remainingFraction * float64(e.backlogCount.Load()))
}

func (e *Estimator) predictsExcess(now, timeout time.Duration, activeCount int64) bool {
	if activeCount <= MinActiveCount || now-time.Duration(e.sampledAt.Load()) > maxSampleAge {
		return false
	}
	latencySum, maxLatency := e.latencySum.Load(), computeMaxLatency(timeout)
	// Below saturation latency does not grow with activeCount, so fast commits
	// predict nothing about a burst.
	return time.Duration(latencySum/smoothingCount) > maxLatency/2 &&
		float64(latencySum)*float64(activeCount) > float64(maxLatency)*float64(e.activeCountSum.Load())
}

// computeMaxLatency leaves most of a short timeout for the latency's tail and for an
// abort, which waits in the same queues. A timeout of several seconds also admits
// the backlog of a failover.
func computeMaxLatency(timeout time.Duration) time.Duration {
	return max(timeout/10, timeout/2-time.Second)
}
