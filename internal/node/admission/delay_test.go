package admission

import (
	"testing"
	"time"
)

func TestOnlyRepeatedLongBatchesAreAStandingDelay(t *testing.T) {
	var meter DelayMeter
	var now time.Duration
	runBatches := func(count int, duration time.Duration) (peakDelay time.Duration) {
		for range count {
			now += duration
			meter.ObserveBatch(now, duration)
			peakDelay = max(peakDelay, meter.GetDelay())
		}
		return peakDelay
	}
	if peakDelay := max(runBatches(100, millisecond), runBatches(2, time.Second), runBatches(100, millisecond)); peakDelay != millisecond {
		t.Errorf("peak_delay=%v around a stall, expected 1ms", peakDelay)
	}
	if delay := runBatches(10, 10*millisecond); delay != 10*millisecond {
		t.Errorf("delay=%v, expected 10ms", delay)
	}
}

func TestLogReportsADelayOnlyIfItsBandwidthIsTheLimit(t *testing.T) {
	type writes struct {
		duration  time.Duration
		byteCount int
	}
	fast, burst := writes{300 * time.Microsecond, 20 << 10}, writes{2 * millisecond, 2 << 20}
	for name, test := range map[string]struct {
		phases   []writes
		isQueued bool
	}{
		"syncs are always slow":  {[]writes{{200 * millisecond, 4 << 10}, {200 * millisecond, 4 << 20}}, false},
		"syncs become slow":      {[]writes{fast, burst, {200 * millisecond, 4 << 20}}, false},
		"the disk is shared":     {[]writes{fast, {40 * millisecond, 256 << 10}}, false},
		"bandwidth is exhausted": {[]writes{fast, {40 * millisecond, 4 << 20}}, true},
	} {
		var meter LogDelayMeter
		var now time.Duration
		for _, phase := range test.phases {
			for end := now + time.Second; now < end; now += phase.duration {
				meter.ObserveWrite(now+phase.duration, phase.duration, phase.byteCount)
			}
		}
		if delay := meter.GetDelay(); (delay > TargetDelay) != test.isQueued {
			t.Errorf("%s: delay=%v, expected above_target=%t", name, delay, test.isQueued)
		}
	}
}
