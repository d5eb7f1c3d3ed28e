package expiry

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// Each node observes the steps of cluster time while it runs. The leaseholder of the system group
// stores them in the directory, for the nodes that start later and for the rules that are set later.

const (
	// Steps are stored once their sum reaches minStoredStep, or minStoredStepWithoutRules while no row expires.
	// The first exceeds the difference between two nodes' observations of one step.
	minStoredStep             = 100 * time.Millisecond
	minStoredStepWithoutRules = 3 * time.Second
)

// StoreClockStepsIfDue is for the leaseholder of the system group.
func (d *Deleter) StoreClockStepsIfDue() {
	current, observed := d.loop.Directory, d.loop.Liveness.GetStepHistory()
	if d.isStoringSteps || len(observed) == 0 {
		return
	}
	minSum := minStoredStep
	if len(current.ExpiryRules) == 0 {
		minSum = minStoredStepWithoutRules
	}
	if observed.ListStepsAfter(current.GetClockSteps().GetEnd()).SumDurations() < minSum {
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

// getCutoff keeps invariant E3. The sources may have the same steps, so it takes the largest discount and not their sum.
func (d *Deleter) getCutoff(rule directory.ExpiryRule, now hlc.Timestamp) hlc.Timestamp {
	current, observed := d.loop.Directory, d.loop.Liveness.GetStepHistory()
	skipped := max(
		now.Sub(d.loop.Liveness.GetClockStep().DiscountTime(now, rule.Age)),
		observed.SumSkippedTime(now, rule.Age),
		current.GetClockSteps().Extend(observed).SumSkippedTime(now, rule.Age))
	return current.GetExpiryCutoff(rule, now, hlc.Step{End: now, Duration: skipped})
}
