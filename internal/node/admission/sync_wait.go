package admission

import "time"

// A request that waits for a sync queues at no loop, and shares that sync with all others. A window that is
// smaller than the arrivals of that wait therefore adds whole syncs to each request, and relieves nothing.
// The round time shows slow syncs only after several have ended, so the window also follows the sync in progress.
//
// A single stall is different, because the syncs after it are fast. Its started requests all end together, in no order,
// so the oldest may wait for all others. The queue starts them in the order of their arrival, and so keeps most of them.

const (
	// syncsPerRequest covers the sync in progress, the request's own, and the slowest of its groups' disks.
	syncsPerRequest = 3
	// A sync counts for at most maxSyncGrowth times the previous one, or for maxSingleSyncAge.
	maxSyncGrowth    = 2
	maxSingleSyncAge = 75 * time.Millisecond
	// syncDecayTime is the time constant with which a long sync is forgotten.
	syncDecayTime = time.Second
	// The arrivals of at most 1/syncTimeoutDivisor of a timeout start during a stall. If the stall
	// outlasts the timeout, those are ambiguous, while the queued ones get a definite rejection.
	syncTimeoutDivisor = 4
)

// syncWaitEstimator takes this node's disk for a sample of the cluster's. The zero value is ready.
type syncWaitEstimator struct {
	peakSyncAge, observedAt time.Duration
	// isStalled is set while the sync in progress is older than it counts for.
	isStalled bool
	// queuedTimeout is the time that the latest queued request had left.
	queuedTimeout time.Duration
}

func (e *syncWaitEstimator) observeSyncAge(now, age, previousDuration time.Duration) {
	maxAge := max(maxSingleSyncAge, maxSyncGrowth*previousDuration)
	age, e.isStalled = min(age, maxAge), age > maxAge
	elapsed := min(now-e.observedAt, syncDecayTime)
	e.observedAt, e.peakSyncAge = now, max(age, time.Duration(float64(e.peakSyncAge)*(1-float64(elapsed)/float64(syncDecayTime))))
}

// getWait returns how long a started request may wait for syncs.
func (e *syncWaitEstimator) getWait() time.Duration {
	return min(syncsPerRequest*e.peakSyncAge, e.queuedTimeout/syncTimeoutDivisor)
}
