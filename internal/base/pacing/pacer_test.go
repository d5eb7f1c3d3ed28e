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
			dueAt = pacer.ScheduleBatch(now, now+clockOffset, minStep)
		}
		isAligned := (dueAt+clockOffset)%minStep == 0 && dueAt > now && dueAt <= now+minStep
		if (phase.isBusy && !isAligned) || (!phase.isBusy && dueAt != now) {
			t.Errorf("gap=%v: a batch that began at %v is due at %v", phase.gap, now, dueAt)
		}
	}
}

func TestStepFollowsTheLoadOfTheLoop(t *testing.T) {
	var meter LoadMeter
	var now time.Duration
	const microsecond = time.Microsecond
	for _, load := range []struct{ runGap, busyTime, expectedStep time.Duration }{
		{100 * microsecond, 10 * microsecond, minStep}, {100 * microsecond, 30 * microsecond, 2 * minStep}, {100 * microsecond, 90 * microsecond, maxStep},
		{2 * time.Millisecond, 2 * time.Millisecond, 0}, {10 * time.Millisecond, 10 * microsecond, 0},
	} {
		for end := now + 3*measurementInterval; now < end; now += load.runGap {
			meter.ObserveRun(now, now+load.busyTime)
		}
		if step := meter.GetStep(); step != load.expectedStep {
			t.Errorf("load=%+v: step=%v", load, step)
		}
	}
}
