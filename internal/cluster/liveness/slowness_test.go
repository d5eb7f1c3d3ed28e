package liveness

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// sampleUntilChange returns how long samples of lag take to change d.isSlow, or timeout.
func sampleUntilChange(d *slownessDetector, lag, timeout time.Duration) time.Duration {
	const sampleInterval = 50 * time.Millisecond
	start := d.sampledAt
	for hasChanged := false; !hasChanged && d.sampledAt-start < timeout; {
		hasChanged = d.observeSample(d.sampledAt+sampleInterval, lag, lagMargin)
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

func TestBusyLeaderIsNotSlowBesideIdleFollowers(t *testing.T) {
	const lag = 40 * time.Millisecond
	for busyLag, isSlow := range map[time.Duration]bool{0: true, 36 * time.Millisecond: false} {
		c, leader, second, third := startTestCluster(t)
		for now := c.now; now < c.now+3*time.Second; now += 50 * time.Millisecond {
			for _, follower := range []*testNode{second, third} {
				leader.HandleLagReport(follower.id, &wire.LagReport{PeakLag: time.Millisecond}, now)
			}
			leader.ObserveLag(now, lag, busyLag)
		}
		requireEqual(t, "is_slow with busy_lag="+busyLag.String(), leader.IsSlow(leader.id), isSlow)
	}
}

func TestMovingMinimumForgetsAfterTwoEpochs(t *testing.T) {
	var minimum movingMinimum
	for index, step := range []struct{ now, sample, expected time.Duration }{
		{0, 0, 0}, {1, 9, 9}, {2, 2, 2}, {minimumEpoch, 7, 2}, {2 * minimumEpoch, 8, 7},
	} {
		if actual := minimum.addSample(step.now, step.sample); actual != step.expected {
			t.Errorf("step %d: minimum=%v, expected %v", index, actual, step.expected)
		}
	}
}

func TestTwoLongPausesMakeANodeSlow(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		pause, maxLag       time.Duration
		expectedSampleCount int
	}{{time.Minute, lagMargin, 2}, {200 * ms, lagMargin, 2}, {200 * ms, 150 * ms, 3}, {50 * ms, lagMargin, 12}} {
		var detector slownessDetector
		sampleCount := 1
		for !detector.observeSample(detector.sampledAt+test.pause, test.pause, test.maxLag) {
			sampleCount++
		}
		requireEqual(t, "sample_count with pause="+test.pause.String(), sampleCount, test.expectedSampleCount)
	}
}
