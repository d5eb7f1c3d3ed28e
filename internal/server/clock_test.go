package server

import (
	"testing"
	"time"
)

func TestClockCountsASuspendButNoWallClockStep(t *testing.T) {
	var bootTime time.Duration
	readCount := 0
	clock := newMonotonicClock(func() time.Duration { readCount++; return bootTime })
	if suspended := clock.measureSuspendedTime(maxWallClockStep); suspended != 0 || readCount != 1 {
		t.Fatalf("suspended=%v after %d reads of the boot clock, expected 0 after 1", suspended, readCount)
	}
	if suspended := clock.measureSuspendedTime(-time.Hour); suspended != 0 {
		t.Fatalf("suspended=%v after a step of the wall clock, expected 0", suspended)
	}
	bootTime = 24 * time.Hour
	clock.measureSuspendedTime(23 * time.Hour)
	if elapsed := clock.readElapsed(); elapsed < 23*time.Hour || elapsed > 25*time.Hour {
		t.Fatalf("elapsed=%v after a suspend of 24h", elapsed)
	}
}
