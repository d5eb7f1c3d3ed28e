package simulation

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func requireNoEvents(t *testing.T, window *metrics.Window, events ...metrics.Event) {
	t.Helper()
	for _, event := range events {
		if count := window.GetEventCounts()[event.String()]; count > 0 {
			t.Errorf("%v=%d, expected 0", event, count)
		}
	}
}

func TestStallOfAllNodesCostsOnlyItsDuration(t *testing.T) {
	const maxExcess = 70 * time.Millisecond
	for name, stall := range map[string]struct {
		begin, end func(*Host)
		duration   time.Duration
	}{
		"processes": {(*Host).Pause, (*Host).Resume, 600 * time.Millisecond},
		"disks":     {(*Host).StallDisk, (*Host).ResumeDisk, 950 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startTransferLoad(t)
			window, faultAt := l.metrics.StartWindow(), l.now
			for _, host := range l.Hosts {
				stall.begin(host)
				l.Schedule(stall.duration, func() { stall.end(host) })
			}
			l.runLoad((stall.duration + 2*timelineInterval).Truncate(timelineInterval))
			l.finishLoad(faultAt)
			if slowest := l.getLatency(faultAt, l.now, 100); slowest > stall.duration+maxExcess {
				t.Errorf("slowest_transfer=%v exceeds stall_duration=%v by more than %v", slowest, stall.duration, maxExcess)
			}
			requireNoEvents(t, window, metrics.ElectionStarted, metrics.RecoveryStarted)
		})
	}
}

// startCongestedLoad lets each host run for 2 ms at a time, as on a machine with far more threads than
// cores. The hosts in stalled do not run at all.
func startCongestedLoad(t *testing.T) (l *transferLoad, stalled map[*Host]bool) {
	const timeSlice, minWait, maxWait = 2 * time.Millisecond, 30 * time.Millisecond, 90 * time.Millisecond
	l, stalled = startTransferLoad(t), map[*Host]bool{}
	for _, host := range l.Hosts {
		var preemptHost func()
		preemptHost = func() {
			host.Pause()
			l.Schedule(minWait+time.Duration(l.random.Int64N(int64(maxWait-minWait))), func() {
				if !stalled[host] {
					host.Resume()
				}
				l.Schedule(timeSlice, preemptHost)
			})
		}
		preemptHost()
	}
	testcheck.RequireNoError(t, l.RunFor(time.Second))
	l.runLoad(5 * timelineInterval)
	return l, stalled
}

func TestCongestedClusterSendsFewMessagesToDetectFailures(t *testing.T) {
	t.Parallel()
	const maxMessageCount = 100
	l, _ := startCongestedLoad(t)
	counts := map[wire.Kind]int{}
	l.Network.Interceptor = func(frame *Frame) FrameAction {
		_, envelopes := frame.Decode()
		for _, envelope := range envelopes {
			counts[envelope.Body.GetKind()]++
		}
		return FrameDeliver
	}
	l.runLoad(time.Second)
	if counts[wire.KindLocate]+counts[wire.KindPush] > maxMessageCount {
		t.Errorf("locate_count=%d and push_count=%d, expected at most %d together", counts[wire.KindLocate], counts[wire.KindPush], maxMessageCount)
	}
}

func TestShortStallInACongestedClusterIsNoFailure(t *testing.T) {
	t.Parallel()
	l, stalled := startCongestedLoad(t)
	window, faultAt := l.metrics.StartWindow(), l.now
	stalled[l.coordinators[0]], stalled[l.Hosts[0]], stalled[l.Hosts[1]] = true, true, true
	l.runLoad(4 * timelineInterval)
	clear(stalled)
	l.runLoad(6 * timelineInterval)
	l.finishLoad(faultAt)
	requireNoEvents(t, window, metrics.ElectionStarted, metrics.CoordinatorSuspected, metrics.SlownessDetected, metrics.RequestResent)
}

func TestCongestedClusterFailsOver(t *testing.T) {
	t.Parallel()
	const maxLatency = 3 * time.Second
	l, _ := startCongestedLoad(t)
	l.Network.Interceptor = dropSilenceReports
	window, faultAt := l.metrics.StartWindow(), l.now
	for _, host := range l.Hosts {
		if host.Zone == l.Hosts[0].Zone {
			host.Crash(CrashPowerLoss)
		}
	}
	l.runLoad(5 * timelineInterval)
	l.finishLoad(faultAt)
	electedCount, slowest := window.GetEventCounts()[metrics.LeaderElected.String()], l.getLatency(faultAt, l.now, 100)
	if electedCount == 0 || slowest > maxLatency {
		t.Errorf("leader_elected=%d and slowest_transfer=%v, expected above 0 and at most %v", electedCount, slowest, maxLatency)
	}
}

func TestBacklogOfACongestedClusterAddsNoCoordinators(t *testing.T) {
	t.Parallel()
	l, _ := startCongestedLoad(t)
	host := l.coordinators[0]
	for index := range uint64(5000) {
		host.Submit(&parakvv1.Request{Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{Keys: [][]byte{makeSpreadKey(index)}}}})
	}
	n := host.process.node
	testcheck.RequireNoError(t, l.RunUntil(time.Second, func() bool { return n.GetAdmissionState().QueueLength > 2000 }))
	if percent := n.GetCoordinatorLoadPercent(); percent >= 100 {
		t.Errorf("coordinator_load_percent=%d with %+v, expected below 100", percent, n.GetAdmissionState())
	}
}

// delaySyncs adds delay to every sync of every node.
func (l *transferLoad) delaySyncs(delay time.Duration) {
	for _, host := range l.Hosts {
		host.FixedSyncDelay = delay
	}
}

func (l *transferLoad) stallDisks(duration time.Duration) {
	for _, host := range l.Hosts {
		host.StallDisk()
		l.Schedule(duration, host.ResumeDisk)
	}
}

func TestOnsetOfSlowSyncsQueuesNoTransfer(t *testing.T) {
	t.Parallel()
	// A transfer waits for the sync in progress and for its own.
	const syncTime, maxLatency, transfersPerGap = 200 * time.Millisecond, 450 * time.Millisecond, 4
	l := startTransferLoad(t)
	l.coordinators = l.coordinators[:1]
	runBusyLoad := func(duration time.Duration) {
		for range duration / transferGap {
			for range transfersPerGap - 1 {
				l.startTransfer()
			}
			l.runLoad(transferGap)
		}
	}
	runBusyLoad(4 * timelineInterval)
	faultAt := l.now
	l.delaySyncs(syncTime)
	runBusyLoad(4 * timelineInterval)
	l.finishLoad(faultAt)
	if latency := l.getLatency(faultAt, l.now, 95); latency > maxLatency {
		t.Errorf("p95=%v with sync_time=%v, expected at most %v", latency, syncTime, maxLatency)
	}
}

func TestStallOfAllDisksRepeatsNoRequestAndAddsNoCoordinators(t *testing.T) {
	t.Parallel()
	const stallTime = 1500 * time.Millisecond
	l := startTransferLoad(t)
	window, faultAt, host := l.metrics.StartWindow(), l.now, l.coordinators[0]
	l.stallDisks(stallTime)
	l.runLoad(3 * timelineInterval)
	for range 3000 {
		host.Submit(&parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: &parakvv1.CommitBatchRequest{Operations: []*parakvv1.Operation{
			{Type: parakvv1.OperationType_OPERATION_TYPE_PUT, Key: makeSpreadKey(l.random.Uint64())},
		}}}})
	}
	l.runLoad(timelineInterval)
	n := host.process.node
	if state, percent := n.GetAdmissionState(), n.GetCoordinatorLoadPercent(); state.QueueLength == 0 || percent >= 100 {
		t.Errorf("coordinator_load_percent=%d with %+v, expected below 100 despite a queue", percent, state)
	}
	l.runLoad(stallTime)
	l.finishLoad(faultAt)
	requireNoEvents(t, window, metrics.RequestResent, metrics.ElectionStarted, metrics.RecoveryStarted)
}

// A transfer whose request is redirected at a lapsed lease waits for the ceiling's sync, and then for its own.
func TestLongSyncsAmongSlowOnesLapseNoLease(t *testing.T) {
	t.Parallel()
	const stallTime = 900 * time.Millisecond
	l := startTransferLoad(t)
	l.delaySyncs(80 * time.Millisecond)
	l.runLoad(15 * timelineInterval)
	redirectCount := 0
	l.Network.Interceptor = func(frame *Frame) FrameAction {
		_, envelopes := frame.Decode()
		for _, envelope := range envelopes {
			if envelope.Body.GetKind() == wire.KindRedirect {
				redirectCount++
			}
		}
		return FrameDeliver
	}
	l.stallDisks(stallTime)
	l.runLoad(stallTime + 2*timelineInterval)
	if redirectCount > 0 {
		t.Errorf("redirect_count=%d in a stall of %v, expected 0", redirectCount, stallTime)
	}
}

func TestEquallySlowSyncsMoveNoLease(t *testing.T) {
	t.Parallel()
	l := startTransferLoad(t)
	window := l.metrics.StartWindow()
	for _, host := range l.Hosts {
		host.SyncDelay = 250 * time.Millisecond
	}
	l.runLoad(30 * timelineInterval)
	requireNoEvents(t, window, metrics.SlowDiskDetected, metrics.SlownessDetected, metrics.JitterDetected, metrics.LeaderElected)
}
