package liveness

import (
	"testing"
	"time"
)

func TestRoundTimeCoversTwoSlowSyncsAndFallsAfterAStall(t *testing.T) {
	_, node, _, _ := startTestCluster(t)
	var now time.Duration
	observeLags := func(lag time.Duration, sampleCount int) time.Duration {
		for range sampleCount {
			now += 50 * time.Millisecond
			node.ObserveCompletedLag(now, lag)
		}
		return node.GetRoundTime()
	}
	observeLags(80*time.Millisecond, 1)
	if roundTime := observeLags(15*time.Millisecond, medianWindowLength); roundTime < 160*time.Millisecond {
		t.Errorf("round_time=%v, expected at least two syncs of 80ms", roundTime)
	}
	observeLags(time.Second, medianWindowLength)
	if roundTime := observeLags(time.Millisecond, medianWindowLength); roundTime > 20*time.Millisecond {
		t.Errorf("round_time=%v after a stall, expected at most 20ms", roundTime)
	}
}
