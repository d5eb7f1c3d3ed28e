package pacing

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// stalledThread runs every 25 ms, so it sends too few frames for the frame rate to raise its interval.
type stalledThread struct {
	LoadMeter
	now time.Duration
}

// receiveReports lets the first slowCount of peerCount leaseholders report queueing, and the others none.
func (s *stalledThread) receiveReports(duration time.Duration, peerCount, slowCount kv.NodeID, queueing time.Duration) {
	const runGap = 25 * time.Millisecond
	for end := s.now + duration; s.now < end; s.now += runGap {
		for peer := range peerCount {
			if s.ObserveFrame(s.now - runGap); peer < slowCount {
				s.ObservePeerQueueing(s.now, peer, queueing)
			} else {
				s.ObservePeerQueueing(s.now, peer, 1)
			}
		}
		s.ObserveRun(s.now, s.now+time.Millisecond)
	}
}

func TestIntervalOfAStalledThreadFollowsTheQueueingOfMostLeaseholders(t *testing.T) {
	const millisecond = time.Millisecond
	for _, cluster := range []struct {
		peerCount, slowCount       kv.NodeID
		queueing, expectedInterval time.Duration
	}{
		{20, 20, 5 * millisecond, 8 * millisecond}, {20, 11, 10 * millisecond, 16 * millisecond}, {20, 20, time.Hour, maxInterval},
		{20, 10, time.Second, 0}, {20, 20, 3 * millisecond, 0}, {10, 10, time.Second, 8 * millisecond}, {9, 9, time.Second, 0},
	} {
		var thread stalledThread
		thread.receiveReports(3*measurementInterval, cluster.peerCount, cluster.slowCount, cluster.queueing)
		if thread.GetInterval() != cluster.expectedInterval || thread.GetFanOutInterval() != cluster.expectedInterval {
			t.Errorf("cluster=%+v: interval=%v fan_out_interval=%v", cluster, thread.GetInterval(), thread.GetFanOutInterval())
		}
	}
}

func TestIntervalFallsGraduallyAfterSaturation(t *testing.T) {
	const millisecond = time.Millisecond
	var thread stalledThread
	for _, phase := range []struct {
		peerCount, slowCount       kv.NodeID
		duration, expectedInterval time.Duration
	}{
		{20, 20, time.Second, maxInterval}, {20, 0, 200 * millisecond, maxInterval / 2}, {20, 0, 1200 * millisecond, 0},
		{20, 20, time.Second, maxInterval}, {0, 0, reportLifetime + 12*measurementInterval, 0},
	} {
		if thread.receiveReports(phase.duration, phase.peerCount, phase.slowCount, time.Second); thread.GetInterval() != phase.expectedInterval {
			t.Errorf("phase=%+v: interval=%v", phase, thread.GetInterval())
		}
	}
}

func TestReportedQueueingIgnoresOneStallAndEndsWithTheRounds(t *testing.T) {
	const fastest, slow = 40 * time.Millisecond, 340 * time.Millisecond
	var meter LoadMeter
	now := time.Second
	for index, phase := range []struct{ roundTime, expected time.Duration }{
		{0, 0}, {fastest, 1}, {slow, 1}, {fastest, 1}, {slow, slow - fastest}, {0, slow - fastest}, {0, slow - fastest}, {0, slow - fastest}, {0, 0},
	} {
		if now += measurementInterval; phase.roundTime > 0 {
			meter.ObserveRound(phase.roundTime)
		}
		if meter.ObserveRun(now, now); meter.GetReportedQueueing() != phase.expected {
			t.Errorf("measurement %d: reported_queueing=%v, expected %v", index, meter.GetReportedQueueing(), phase.expected)
		}
	}
}
