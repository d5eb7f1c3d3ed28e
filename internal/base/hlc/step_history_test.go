package hlc

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestStepHistoryNeverOverstatesAnAgeAndRarelyUnderstatesItMuch(t *testing.T) {
	type reading struct {
		timestamp Timestamp
		takenAt   time.Duration
	}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var history, repeated StepHistory
		var readings []reading
		current := reading{timestamp: MakeTimestamp(1<<50, 0)}
		for range 500 {
			elapsed, skipped := time.Duration(60+random.IntN(600))*time.Second, time.Duration(1+random.IntN(2000))*time.Millisecond
			current = reading{current.timestamp.Add(elapsed), current.takenAt + elapsed}
			readings = append(readings, current)
			current.timestamp = current.timestamp.Add(skipped)
			history = history.Extend(StepHistory{{End: current.timestamp, Duration: skipped}})
			repeated = repeated.Extend(history).Extend(history)
		}
		if len(history) != MaxStepHistoryLength || repeated.SumDurations() != history.SumDurations() {
			t.Fatalf("seed=%d: history=%v and repeated=%v, expected equal sums of %d steps", seed, history, repeated, MaxStepHistoryLength)
		}
		for _, earlier := range readings[:len(readings)-1] {
			age := current.takenAt - earlier.takenAt + time.Microsecond
			cutoff := current.timestamp.Add(-age - history.SumSkippedTime(current.timestamp, age))
			if delay := earlier.timestamp.Sub(cutoff); delay < 0 || delay > age/50 {
				t.Fatalf("seed=%d: the cutoff for age=%v is delayed by %v, expected 0 to 2%%", seed, age, delay)
			}
		}
	}
}
