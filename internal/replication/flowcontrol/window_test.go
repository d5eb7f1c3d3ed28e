package flowcontrol

import (
	"testing"
	"time"
)

func TestWindowShrinksOnlyAfterTwoDelays(t *testing.T) {
	const target, initial = time.Millisecond, InitialWindowBytes
	var window Window
	for index, step := range []struct {
		delay    time.Duration
		expected int
	}{
		{0, 2 * initial}, {target / 2, 3 * initial}, {0, 4 * initial}, {time.Second, 4 * initial}, {time.Second, 2 * initial}, {target, 2 * initial},
	} {
		if window.ObserveDelay(step.delay, target, 4*initial); window.GetByteCount() != step.expected {
			t.Errorf("step_index=%d: window_bytes=%d, expected %d", index, window.GetByteCount(), step.expected)
		}
	}
}

func TestLongerRouteCountsAsDelayForTwoPeriodsAtMost(t *testing.T) {
	meter := DelayMeter{}
	for _, step := range []struct{ now, roundTrip, expected time.Duration }{
		{0, 2, 0}, {1, 5, 3}, {minRoundTripPeriod, 5, 3}, {2 * minRoundTripPeriod, 5, 0},
	} {
		if delay := meter.MeasureQueueDelay(1, step.roundTrip, step.now); delay != step.expected {
			t.Errorf("now=%v: delay=%v, expected %v", step.now, delay, step.expected)
		}
	}
}
