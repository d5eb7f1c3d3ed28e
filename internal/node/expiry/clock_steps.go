package expiry

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// Each node observes the steps of cluster time while it runs. The leaseholder of the system group
// stores them in the directory, for the nodes that start later, the rules that are set later, and backups.

// minStoredStep is the sum from which steps are stored. It exceeds the difference between two nodes' observations of one step.
const minStoredStep = 100 * time.Millisecond

// StoreClockStepsIfDue is for the leaseholder of the system group.
func (d *Deleter) StoreClockStepsIfDue() {
	current, observed := d.loop.Directory, d.loop.Liveness.GetStepHistory()
	if d.isStoringSteps || len(observed) == 0 {
		return
	}
	unstored := observed.ListStepsAfter(current.GetClockSteps().GetEnd())
	if unstored.SumDurations() < minStoredStep {
		return
	}
	d.isStoringSteps = true
	d.cache.EditDirectory(
		func(current *directory.Directory) (*directory.Directory, error) {
			return current.RecordClockSteps(observed), nil
		},
		func(current, _ *directory.Directory) bool {
			return current.GetClockSteps().GetEnd() >= observed.GetEnd()
		},
		func(error) { d.isStoringSteps = false })
}

// getCutoff keeps invariant E3. The two histories may have the same steps, so it takes the larger discount and not their sum.
func (d *Deleter) getCutoff(rule directory.ExpiryRule, now hlc.Timestamp) hlc.Timestamp {
	current, observed := d.loop.Directory, d.loop.Liveness.GetStepHistory()
	step := d.loop.Liveness.GetClockStep()
	skipped := max(
		observed.SumSkippedTimeWith(step, now, rule.Age),
		current.GetClockSteps().Extend(observed).SumSkippedTimeWith(step, now, rule.Age))
	skipped += d.loop.Liveness.GetUnobservedLead(rule.Age) // An earlier release stores no small step without a rule.
	return current.GetExpiryCutoff(rule, now, hlc.Step{End: now, Duration: skipped})
}
