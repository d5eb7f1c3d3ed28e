package admission

import (
	"testing"
	"time"
)

// runSyncs offers rate requests/s, which end with the sync after the one in progress. After a second of fast
// syncs, the following ones take durations. It returns the state at the end of the last one.
func runSyncs(rate int, timeout time.Duration, durations ...time.Duration) State {
	const tickInterval, fastSyncCount = 10 * millisecond, 100
	controller := NewController[int](16_384)
	var now, previousDuration time.Duration
	var state State
	syncingCount := 0
	runSync := func(duration time.Duration) {
		for age := time.Duration(0); age < duration; age += tickInterval {
			now += tickInterval
			for range rate * int(tickInterval) / int(time.Second) {
				if !controller.TryStart(now) {
					controller.Enqueue(now, 0, now+timeout)
				}
			}
			controller.ObserveSyncAge(now, age, previousDuration)
			controller.Tick(now, 0, func(int) {})
			for controller.CanStartNext() {
				controller.StartNext()
			}
		}
		state, previousDuration = controller.GetState(), duration
		for range syncingCount {
			controller.Finish(false)
		}
		syncingCount = controller.GetState().ActiveCount
	}
	for range fastSyncCount {
		runSync(tickInterval)
	}
	for _, duration := range durations {
		runSync(duration)
	}
	return state
}

func TestRepeatedSlowSyncsLeaveNoQueue(t *testing.T) {
	if state := runSyncs(10_000, 5*time.Second, 200*millisecond, 200*millisecond, 200*millisecond); state.QueueLength > 0 {
		t.Errorf("state=%+v, expected no queue", state)
	}
}

func TestBacklogOfASingleStallStaysInTheQueue(t *testing.T) {
	if state := runSyncs(10_000, 5*time.Second, time.Second); state.ActiveCount > 2400 {
		t.Errorf("state=%+v, expected at most the arrivals of 240 ms to be active", state)
	}
}

func TestSlowSyncsStartOnlyTheArrivalsOfAPartOfTheTimeout(t *testing.T) {
	if state := runSyncs(10_000, time.Second, 400*millisecond, 400*millisecond); state.ActiveCount > 2500 {
		t.Errorf("state=%+v, expected at most the arrivals of 250 ms to be active", state)
	}
}
