package pacing

import (
	"cmp"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// controlledThread handles one frame from each peer per millisecond.
type controlledThread struct {
	Controller
	now time.Duration
}

type traffic struct {
	// duration defaults to 2 s.
	duration  time.Duration
	peerCount kv.NodeID
	queueTime time.Duration
	// The first slowPeerCount peers report peerQueueing, and their frames wait for slowQueueTime if that is set.
	slowPeerCount               kv.NodeID
	peerQueueing, slowQueueTime time.Duration
	roundTime                   time.Duration
}

func (c *controlledThread) runTraffic(load traffic) {
	for end := c.now + cmp.Or(load.duration, 2*time.Second); c.now < end; c.now += time.Millisecond {
		for peer := range load.peerCount {
			if peer < load.slowPeerCount {
				c.ObserveFrame(c.now, peer, cmp.Or(load.slowQueueTime, load.queueTime), load.peerQueueing)
			} else {
				c.ObserveFrame(c.now, peer, load.queueTime, 0)
			}
		}
		if load.roundTime > 0 {
			c.ObserveRound(load.roundTime)
		}
		c.UpdateInterval(c.now)
	}
}

func (c *controlledThread) checkInterval(t *testing.T, load traffic, expected time.Duration) {
	t.Helper()
	c.runTraffic(load)
	if c.GetInterval() != expected {
		t.Errorf("load=%+v: interval=%v, expected %v", load, c.GetInterval(), expected)
	}
}

func TestIntervalFollowsQueueingAndNotTheFrameRate(t *testing.T) {
	var thread controlledThread
	thread.checkInterval(t, traffic{peerCount: 59, queueTime: 50 * time.Microsecond}, 0)
	thread.checkInterval(t, traffic{peerCount: 59, queueTime: 200 * time.Microsecond}, 2*minInterval)
	if thread.IsShortOfCPU() {
		t.Errorf("is_short_of_cpu=true at queueing=%v", thread.GetQueueing())
	}
	thread.checkInterval(t, traffic{peerCount: 59, queueTime: 1500 * time.Microsecond, duration: 8 * measurementInterval}, 4*time.Millisecond)
	thread.checkInterval(t, traffic{peerCount: 59, queueTime: time.Hour}, maxInterval)
	// The interval falls gradually, since it may be the cause of the short queues.
	thread.checkInterval(t, traffic{peerCount: 59, duration: 4 * measurementInterval}, maxInterval)
	thread.checkInterval(t, traffic{peerCount: 59, duration: 3 * time.Second}, 0)
}

func TestFewPeersLimitTheIntervalButNotTheShortage(t *testing.T) {
	for peerCount, expected := range map[kv.NodeID]time.Duration{2: time.Millisecond, 8: 2 * time.Millisecond, 20: 8 * time.Millisecond} {
		var thread controlledThread
		thread.checkInterval(t, traffic{peerCount: peerCount, queueTime: time.Second}, expected)
		if !thread.IsShortOfCPU() {
			t.Errorf("peer_count=%d: is_short_of_cpu=false", peerCount)
		}
	}
}

func TestIntervalFollowsManySlowPeersButNotFew(t *testing.T) {
	var thread controlledThread
	thread.checkInterval(t, traffic{peerCount: 59, slowPeerCount: 3, peerQueueing: time.Hour, slowQueueTime: time.Second}, 0)
	thread.checkInterval(t, traffic{peerCount: 59, slowPeerCount: 20, peerQueueing: 3 * time.Millisecond}, 8*time.Millisecond)
	if queueing := thread.GetQueueing(); queueing > 10*time.Microsecond {
		t.Errorf("the thread reports queueing=%v, which repeats that of its peers", queueing)
	}
	thread.checkInterval(t, traffic{duration: reportLifetime + measurementInterval}, 0)
}

func TestOneStallLeavesTheIntervalShort(t *testing.T) {
	var thread controlledThread
	thread.runTraffic(traffic{peerCount: 59})
	thread.checkInterval(t, traffic{peerCount: 59, queueTime: time.Second, duration: measurementInterval + time.Millisecond}, minInterval)
}

func TestIdleThreadForgetsItsQueueingInOneUpdate(t *testing.T) {
	var thread controlledThread
	thread.checkInterval(t, traffic{peerCount: 59, queueTime: time.Second, duration: 2*time.Second + time.Millisecond}, maxInterval)
	thread.now += time.Second
	thread.checkInterval(t, traffic{peerCount: 59, duration: time.Millisecond}, 0)
}

func TestIntervalFollowsTheQueueingOfRoundsButNotTheirDistance(t *testing.T) {
	var thread controlledThread
	thread.checkInterval(t, traffic{peerCount: 20, roundTime: 40 * time.Millisecond}, 0)
	thread.checkInterval(t, traffic{peerCount: 20, roundTime: 500 * time.Millisecond, duration: measurementInterval}, 0)
	thread.checkInterval(t, traffic{peerCount: 20, roundTime: 52 * time.Millisecond}, 4*time.Millisecond)
	thread.checkInterval(t, traffic{peerCount: 20, roundTime: 40 * time.Millisecond}, 0)
}
