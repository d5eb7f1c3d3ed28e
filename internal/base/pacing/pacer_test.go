package pacing

import (
	"testing"
	"time"
)

func TestOnlyABusySenderWaitsForTheNextStep(t *testing.T) {
	const clockOffset = 70 * time.Microsecond
	var pacer Pacer
	now := time.Second
	for _, phase := range []struct {
		gap    time.Duration
		isBusy bool
	}{{idleGap, false}, {333 * time.Microsecond, true}, {2 * idleGap, false}} {
		var dueAt time.Duration
		for range 100 {
			now += phase.gap
			dueAt = pacer.ScheduleBatch(now, now+clockOffset, StepInterval)
		}
		isAligned := (dueAt+clockOffset)%StepInterval == 0 && dueAt > now && dueAt <= now+StepInterval
		if (phase.isBusy && !isAligned) || (!phase.isBusy && dueAt != now) {
			t.Errorf("gap=%v: a batch that began at %v is due at %v", phase.gap, now, dueAt)
		}
	}
}
