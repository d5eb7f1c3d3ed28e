package affinity

import (
	"testing"
	"time"
)

func TestYielderWaitsForAtMostHalfOfTheTime(t *testing.T) {
	const stepCount, stepDuration = 100_000, 10 * time.Microsecond
	for yieldDuration, expectedCount := range map[time.Duration]int{0: 10_000, 50 * time.Microsecond: 10_000, 10 * time.Millisecond: 100} {
		var yielder Yielder
		now, yieldCount := time.Unix(1, 0), 0
		for range stepCount + 1 {
			yielder.runIfDue(func() time.Time { return now }, func() {
				now = now.Add(yieldDuration)
				yieldCount++
			})
			now = now.Add(stepDuration)
		}
		if yieldCount != expectedCount {
			t.Errorf("yield_duration=%s: yield_count=%d, expected %d", yieldDuration, yieldCount, expectedCount)
		}
	}
}
