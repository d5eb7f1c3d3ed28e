package hlc

import (
	"slices"
	"time"
)

// MaxStepHistoryLength is the number of steps from which a StepHistory combines two.
const MaxStepHistoryLength = 16

// StepHistory has steps of any size, in order and without overlap. Each has skipped the Duration before its End.
// Unlike a single Step it forgets none. It is never modified in place.
type StepHistory []Step

// GetEnd returns the End of the last step, or zero.
func (h StepHistory) GetEnd() Timestamp {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].End
}

// ListStepsAfter returns the parts of the steps above end. With the GetEnd of another node's history, those are the steps that it lacks.
func (h StepHistory) ListStepsAfter(end Timestamp) (later StepHistory) {
	for _, step := range h {
		if duration := min(step.Duration, step.End.Sub(end)); duration > 0 {
			later = append(later, Step{End: step.End, Duration: duration})
		}
	}
	return later
}

// Extend returns h with the later steps of other.
func (h StepHistory) Extend(other StepHistory) StepHistory {
	h = slices.Concat(h, other.ListStepsAfter(h.GetEnd()))
	for len(h) > MaxStepHistoryLength {
		// Adding a step to its successor lowers the age of the timestamps between them. This one lowers it by the least fraction.
		getError := func(index int) float64 { return float64(h[index].Duration) / float64(h.GetEnd().Sub(h[index+1].End)) }
		best := 0
		for index := range len(h) - 2 {
			if getError(index) < getError(best) {
				best = index
			}
		}
		h[best+1].Duration += h[best].Duration
		h = slices.Delete(h, best, best+1)
	}
	return h
}

// SumDurations returns all time that the steps have skipped.
func (h StepHistory) SumDurations() (sum time.Duration) {
	for _, step := range h {
		sum += step.Duration
	}
	return sum
}

// SumSkippedTime returns what the steps have skipped during the elapsed time of length age that ends at now.
func (h StepHistory) SumSkippedTime(now Timestamp, age time.Duration) (skipped time.Duration) {
	for _, step := range slices.Backward(h) {
		if now.Sub(step.End)-skipped >= age {
			break
		}
		skipped += step.Duration
	}
	return skipped
}

// MaxDriftDivisor bounds the drift of cluster time, as a fraction of the elapsed time.
const MaxDriftDivisor = 8

// SumSkippedTimeWith is SumSkippedTime for the union of h and step. Both have the large steps, but only h has the small ones
// and only step the drift. So the larger sum lacks at most the other one, and at most the greatest drift within age.
func (h StepHistory) SumSkippedTimeWith(step Step, now Timestamp, age time.Duration) time.Duration {
	historySum := h.SumSkippedTime(now, age)
	stepSum := now.Sub(step.DiscountTime(now, age+historySum))
	return max(historySum, stepSum) + min(historySum, stepSum, age/MaxDriftDivisor)
}
