package poller

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestLoopIsBusyOnlyUnderSustainedWork(t *testing.T) {
	var detector busyDetector
	var now time.Duration
	for index, phase := range []struct {
		workPercent, milliseconds int
		isBusy                    bool
	}{
		{15, 10000, false}, {100, 5, false}, {0, 1000, false}, {55, 30, true},
		{0, 40, true}, {25, 10000, true}, {0, 50, false}, {15, 10000, false},
	} {
		for range phase.milliseconds {
			now += time.Millisecond
			detector.observeWork(now, time.Duration(phase.workPercent)*time.Millisecond/100)
		}
		if detector.isBusy != phase.isBusy {
			t.Errorf("is_busy=%t after phase_index=%d, expected %+v", detector.isBusy, index, phase)
		}
	}
}

func TestPollerReportsTheStartAndTheEndOfALoad(t *testing.T) {
	var hasLoad atomic.Bool
	changes, wasBusy := make(chan bool, 16), false
	p := createPoller(t, Options{MoveToCore: func(isBusy bool) bool {
		if isBusy != wasBusy {
			wasBusy = isBusy
			changes <- isBusy
		}
		return isBusy
	}})
	hasLoad.Store(true)
	startPoller(t, p, func() time.Duration {
		if hasLoad.Load() {
			time.Sleep(time.Millisecond)
		}
		return time.Millisecond
	})
	for _, expected := range []bool{true, false} {
		if actual := waitForValue(t, changes); actual != expected {
			t.Fatalf("is_busy=%t, expected %t", actual, expected)
		}
		hasLoad.Store(false)
	}
}
