package admission

import (
	"testing"
	"time"
)

// runStalledServer offers loadPercent of the capacity to a server that is stalled until stallEnd, and then serves at a constant
// rate. One request in ten is a read, whose first attempt has a timeout of 2 s in the Go client. The others are commits.
func runStalledServer(loadPercent int, stallEnd time.Duration) (rejectedCommitCount int, lastQueuedAt time.Duration) {
	const stallStart, readTimeout, commitTimeout = 2 * time.Second, 2 * time.Second, 5 * time.Second
	c, arrivalCount := NewController[time.Duration](16_384), 0
	reject := func(timeout time.Duration) {
		if timeout == commitTimeout {
			rejectedCommitCount++
		}
	}
	for now := millisecond; now < time.Minute; now += millisecond {
		if now < stallStart || now >= stallEnd {
			for range min(c.GetState().ActiveCount, capacity/1000) {
				c.Finish(false)
			}
			c.ObserveDelay(1, TargetDelay)
			c.ObserveDelay(2, TargetDelay)
		}
		for range capacity / 1000 * loadPercent / 100 {
			timeout := commitTimeout
			if arrivalCount++; arrivalCount%10 == 0 {
				timeout = readTimeout
			}
			if !c.TryStart(now) && !c.Enqueue(now, timeout, now+timeout) {
				reject(timeout)
			}
		}
		if now%(10*millisecond) == 0 {
			c.Tick(now, 3*millisecond, reject)
		}
		for c.CanStartNext() {
			c.StartNext()
		}
		if c.GetState().QueueLength > 0 {
			lastQueuedAt = now
		}
	}
	return rejectedCommitCount, lastQueuedAt
}

func TestExpiredReadsInADrainingQueueRejectNoCommit(t *testing.T) {
	for _, loadPercent := range []int{70, 75, 80} {
		if rejectedCount, _ := runStalledServer(loadPercent, 5*time.Second); rejectedCount > 0 {
			t.Errorf("load_percent=%d: rejected_commit_count=%d, expected 0", loadPercent, rejectedCount)
		}
	}
}

func TestBacklogThatDrainsTooSlowlyIsRejected(t *testing.T) {
	const stallEnd, maxRecoveryTime = 5 * time.Second, 15 * time.Second
	for _, loadPercent := range []int{80, 85, 90, 95} {
		if _, lastQueuedAt := runStalledServer(loadPercent, stallEnd); lastQueuedAt > stallEnd+maxRecoveryTime {
			t.Errorf("load_percent=%d: the queue outlasts the stall by %v, expected at most %v", loadPercent, lastQueuedAt-stallEnd, maxRecoveryTime)
		}
	}
}
