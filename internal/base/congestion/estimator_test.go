package congestion

import (
	"testing"
	"time"
)

func TestCongestionDependsOnTimeoutAndQueueLength(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		latency, sampleAge, timeout time.Duration
		activeCount                 int64
		expected                    bool
	}{
		"growing queue":      {80 * millisecond, 0, time.Second, 2000, true},
		"steady queue":       {80 * millisecond, 0, time.Second, 1000, false},
		"short timeout":      {80 * millisecond, 0, 300 * millisecond, 1000, true},
		"drained queue":      {500 * millisecond, 0, time.Second, 100, false},
		"burst":              {5 * millisecond, 0, time.Second, 100_000, false},
		"failover backlog":   {900 * millisecond, 0, 5 * time.Second, 1500, false},
		"slow without load":  {time.Minute, 0, time.Second, MinActiveCount, false},
		"expired congestion": {time.Second, 2 * maxSampleAge, time.Second, 2000, false},
	} {
		var estimator Estimator
		for range 10 * smoothingCount {
			estimator.ObserveCommit(time.Hour, test.latency, 1000)
		}
		if actual := estimator.predictsExcess(time.Hour+test.sampleAge, test.timeout, test.activeCount); actual != test.expected {
			t.Errorf("%s: predictsExcess=%t, expected %t", name, actual, test.expected)
		}
	}
}

// runQueue simulates 6 s of a FIFO server that commits 100 requests per millisecond, with
// a timeout of 1 s. It stalls for stallTime after the first second.
func runQueue(arrivalsPerMillisecond int, stallTime time.Duration) (commitCount, rejectionCount int, maxLatency time.Duration) {
	type request struct {
		start       time.Duration
		activeCount int64
	}
	var estimator Estimator
	var queue []request
	for now := time.Duration(0); now < 6*time.Second; now += time.Millisecond {
		isStalled := now >= time.Second && now < time.Second+stallTime
		for count := 0; count < 100 && len(queue) > 0 && !isStalled; count++ {
			estimator.ObserveCommit(now, now-queue[0].start, queue[0].activeCount)
			commitCount, maxLatency, queue = commitCount+1, max(maxLatency, now-queue[0].start), queue[1:]
		}
		for range arrivalsPerMillisecond {
			if estimator.IsCongested(now, time.Second, int64(len(queue))) {
				rejectionCount++
			} else {
				queue = append(queue, request{now, int64(len(queue))})
			}
		}
	}
	return commitCount, rejectionCount, maxLatency
}

func TestStallBelowCapacityCausesNoRejection(t *testing.T) {
	for _, loadPercent := range []int{5, 50, 75} {
		for _, stallTime := range []time.Duration{60 * time.Millisecond, 200 * time.Millisecond, 600 * time.Millisecond} {
			if _, rejectionCount, _ := runQueue(loadPercent, stallTime); rejectionCount > 0 {
				t.Errorf("load_percent=%d stall_time=%v: rejection_count=%d, expected 0", loadPercent, stallTime, rejectionCount)
			}
		}
	}
}

func TestOverloadKeepsThroughputAndBoundsLatency(t *testing.T) {
	for _, loadPercent := range []int{120, 300} {
		if commitCount, _, maxLatency := runQueue(loadPercent, 0); commitCount < 590_000 || maxLatency > 250*time.Millisecond {
			t.Errorf("load_percent=%d: commit_count=%d and max_latency=%v, expected at least 590000 and at most 250ms", loadPercent, commitCount, maxLatency)
		}
	}
}
