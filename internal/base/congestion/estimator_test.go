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
		if actual := estimator.IsCongested(time.Hour+test.sampleAge, test.timeout, test.activeCount); actual != test.expected {
			t.Errorf("%s: IsCongested=%t, expected %t", name, actual, test.expected)
		}
	}
}
