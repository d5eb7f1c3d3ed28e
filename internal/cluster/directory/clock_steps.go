package directory

import (
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Each step of cluster time has two subjects from firstClockStepSubject on, whose values are its start and its end.
const firstClockStepSubject = ExpirySubject + 16

func getClockStepSubject(index int) kv.NodeID { return firstClockStepSubject + kv.NodeID(2*index) }

// GetClockSteps returns the steps of cluster time that RecordClockSteps has stored.
func (d *Directory) GetClockSteps() (steps hlc.StepHistory) {
	for index := range hlc.MaxStepHistoryLength {
		start, end := d.getValue(getClockStepSubject(index)), d.getValue(getClockStepSubject(index)+1)
		if end == 0 {
			break
		}
		steps = append(steps, hlc.Step{End: end, Duration: end.Sub(start)})
	}
	return steps
}

// RecordClockSteps returns a successor that also has the later steps of observed.
func (d *Directory) RecordClockSteps(observed hlc.StepHistory) *Directory {
	next := d.MakeSuccessor()
	for index, step := range d.GetClockSteps().Extend(observed) {
		next.putValue(getClockStepSubject(index), subtractRetention(step.End, step.Duration))
		next.putValue(getClockStepSubject(index)+1, step.End)
	}
	return next
}
