package liveness

import (
	"testing"
	"time"
)

// sampleUntilChange returns how long samples of lag take to change d.isSlow, or timeout.
func sampleUntilChange(d *slownessDetector, lag, timeout time.Duration) time.Duration {
	const sampleInterval, peerPeakLag = 50 * time.Millisecond, time.Millisecond
	start := d.sampledAt
	for hasChanged := false; !hasChanged && d.sampledAt-start < timeout; {
		hasChanged = d.observeSample(d.sampledAt+sampleInterval, lag, peerPeakLag)
	}
	return d.sampledAt - start
}

func TestNodeThatLagsOnlyWithLeasesStaysSlowLongerEachTime(t *testing.T) {
	var detector slownessDetector
	requireSlowDuration := func(expected time.Duration) {
		t.Helper()
		sampleUntilChange(&detector, 100*time.Millisecond, time.Hour)
		if actual := sampleUntilChange(&detector, 0, time.Hour); actual != expected {
			t.Fatalf("slow_duration=%v, expected %v", actual, expected)
		}
	}
	for _, seconds := range []int{5, 10, 20, 40, 80, 160, 160} {
		requireSlowDuration(time.Duration(seconds) * time.Second)
	}
	sampleUntilChange(&detector, 0, recurrenceWindow)
	requireSlowDuration(minSlowDuration)
}
