package hlc

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

func TestTimestampArithmeticKeepsTheNodeID(t *testing.T) {
	start := MakeTimestamp(1<<51, MaxNodeID)
	for _, duration := range []time.Duration{0, time.Microsecond, -time.Microsecond, 24 * time.Hour, -24 * time.Hour} {
		if moved := start.Add(duration); moved.Sub(start) != duration || moved.NodeID() != MaxNodeID {
			t.Errorf("duration=%v: difference=%v node_id=%d", duration, moved.Sub(start), moved.NodeID())
		}
	}
}

func TestClockStaysAboveAllThatItIssuedOrObserved(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var monotonic time.Duration
	clock := NewClock(7, func() time.Duration { return monotonic })
	highest := MakeTimestamp(1<<40, 0)
	clock.Observe(highest)
	for step := range 100_000 {
		switch duration := time.Duration(random.IntN(5000)); random.IntN(4) {
		case 0:
			monotonic += duration
		case 1:
			observed := MakeTimestamp(highest.Add(duration-2*time.Microsecond).Microseconds(), random.Uint32N(MaxNodeID+1))
			clock.Observe(observed)
			highest = max(highest, observed)
		case 2:
			clock.LowerOffset(duration)
		default:
			now := clock.Now()
			if now <= highest || now.NodeID() != 7 {
				t.Fatalf("step=%d: now=%d of node %d, expected above %d and of node 7", step, now, now.NodeID(), highest)
			}
			highest = now
		}
		if peeked := clock.Peek(); peeked < highest {
			t.Fatalf("step=%d: peeked=%d is below %d", step, peeked, highest)
		}
	}
}

func TestClockRunsOnFromAnObservedTimestampAfterLowerOffset(t *testing.T) {
	monotonic, observed := time.Hour, MakeTimestamp(1<<40, 2)
	clock := NewClock(1, func() time.Duration { return monotonic })
	clock.Observe(observed)
	clock.LowerOffset(10 * time.Millisecond)
	monotonic += time.Second
	if elapsed := clock.Now().Sub(observed); elapsed != 990*time.Millisecond {
		t.Fatalf("elapsed=%v, expected 990ms", elapsed)
	}
}

func TestTimestampsAreUniqueAcrossNodesAndGoroutines(t *testing.T) {
	readStopped := func() time.Duration { return time.Second }
	clocks := []*Clock{NewClock(1, readStopped), NewClock(2, readStopped)}
	issued := make([][]Timestamp, 4)
	var workers sync.WaitGroup
	for index := range issued {
		workers.Go(func() {
			for range 20_000 {
				issued[index] = append(issued[index], clocks[index%2].Now())
			}
		})
	}
	workers.Wait()
	all := slices.Concat(issued...)
	slices.Sort(all)
	if distinctCount := len(slices.Compact(slices.Clone(all))); distinctCount != len(all) {
		t.Fatalf("distinct_count=%d of %d timestamps", distinctCount, len(all))
	}
}

func TestClockDoesNotWrapAroundAfterTheLargestTimestamp(t *testing.T) {
	clock := NewClock(7, func() time.Duration { return 0 })
	clock.Observe(MakeTimestamp(1<<51, 0))
	before := clock.Now()
	clock.Observe(MaxTimestamp)
	if after := clock.Now(); after <= before {
		t.Errorf("now=%d, expected above %d", after, before)
	}
}
