package directory

import (
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// The commands of these subjects hold a timestamp instead of a version. Every release preserves
// the commands of subjects that it does not know, so they need no cluster version.
const (
	restoredAgeTimeSubject = ExpirySubject + 8 + iota
	lastRuleChangeSubject
	previousRuleChangeSubject
	// abandonmentTimeSubject dates every Abandonment without a time that precedes the command of abandonmentDatingSubject.
	abandonmentTimeSubject
	// abandonmentDatingSubject holds a version, as other commands do.
	abandonmentDatingSubject
	// offsetRecordSubject has the version of the latest Abandonment whose record advanced the node ID offset.
	offsetRecordSubject
	// finalizationSubject has the version of EndPositionsOfEarlierReleases. It makes every earlier Abandonment undated until the next dating.
	finalizationSubject
	// lateTimeSubject is one more than GetLateAbandonmentTime before that finalization, if that covered every Abandonment.
	lateTimeSubject
)

func (d *Directory) putValue(subject kv.NodeID, value hlc.Timestamp) {
	d.putCommand(subject)
	d.Commands[len(d.Commands)-1].Version = uint64(value)
}

// getValue returns zero if subject has no value.
func (d *Directory) getValue(subject kv.NodeID) hlc.Timestamp {
	return hlc.Timestamp(d.getCommandVersion(subject))
}

// GetRestoredAgeTime returns the timestamp at which the restored rows stop aging until the cluster opens, or zero if that is unknown.
func (d *Directory) GetRestoredAgeTime() hlc.Timestamp { return d.getValue(restoredAgeTimeSubject) }

// SetRestoredAgeTime changes an unpublished successor. A zero ageTime keeps the present value.
func (d *Directory) SetRestoredAgeTime(ageTime hlc.Timestamp) {
	if ageTime != 0 {
		d.putValue(restoredAgeTimeSubject, ageTime)
	}
}

// GetRestoreStep returns the time before the end of the last restore that adds no age to the restored rows.
// Without a GetRestoredAgeTime that is all time, so their ages count from the end of the restore.
func (d *Directory) GetRestoreStep() hlc.Step {
	end := d.Maintenance.HistoryStart
	return hlc.Step{End: end, Duration: max(end.Sub(d.GetRestoredAgeTime()), 0)}
}

// GetExpiryCutoff is ExpiryRule.GetCutoff without the time of GetRestoreStep. Only restored rows are below its End.
func (d *Directory) GetExpiryCutoff(rule ExpiryRule, now hlc.Timestamp, step hlc.Step) hlc.Timestamp {
	cutoff, restoreStep := rule.GetCutoff(now, step), d.GetRestoreStep()
	if cutoff >= restoreStep.End {
		return cutoff
	}
	return subtractRetention(cutoff, restoreStep.Duration)
}

// CheckRestoredAges fails if the cluster can return to v0.1.1, and one of rules would then delete restored rows before GetExpiryCutoff.
func (d *Directory) CheckRestoredAges(rules []ExpiryRule, now hlc.Timestamp, step hlc.Step) *parakvv1.Error {
	if d.ActiveVersion.HasGate(clusterversion.HistoryTimes) {
		return nil
	}
	for _, rule := range rules {
		if d.GetExpiryCutoff(rule, now, step) < rule.GetCutoff(now, step) {
			return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT,
				"the expiry rule with prefix=%q and age=%v needs cluster version %d, because v0.1.1 would delete the restored rows early; "+
					"upgrade every node, run 'parakv upgrade finalize', and repeat the command", rule.Prefix, rule.Age, clusterversion.HistoryTimes)
		}
	}
	return nil
}

// GetRuleChangeTimes returns when the last two changes of ExpiryRules were proposed. Zero is unknown,
// as after a command through a node of v0.1.1, whose entry then follows these values.
func (d *Directory) GetRuleChangeTimes() (last, previous hlc.Timestamp) {
	findIndex := func(subject kv.NodeID) int {
		return slices.IndexFunc(d.Commands, func(command Command) bool { return command.Subject == subject })
	}
	if findIndex(lastRuleChangeSubject) < findIndex(ExpirySubject) {
		return 0, 0
	}
	return d.getValue(lastRuleChangeSubject), d.getValue(previousRuleChangeSubject)
}

// RecordExpiryCommand is RecordCommand for ExpirySubject in an unpublished successor of predecessor. It maintains GetRuleChangeTimes.
func (d *Directory) RecordExpiryCommand(predecessor *Directory, observedVersion uint64, now hlc.Timestamp) error {
	if err := d.RecordCommand(ExpirySubject, observedVersion); err != nil {
		return err
	}
	last, previous := predecessor.GetRuleChangeTimes()
	if last == 0 || !slices.Equal(d.ExpiryRules, predecessor.ExpiryRules) {
		last, previous = max(now, last), last
	}
	d.putValue(previousRuleChangeSubject, previous)
	d.putValue(lastRuleChangeSubject, last)
	return nil
}

// DateUnknownRuleChange returns a successor in which the last change of the rules precedes now, or nil unless they have an undated one.
func (d *Directory) DateUnknownRuleChange(now hlc.Timestamp) *Directory {
	if last, _ := d.GetRuleChangeTimes(); last != 0 || len(d.ExpiryRules) == 0 {
		return nil
	}
	next := d.MakeSuccessor()
	next.putValue(previousRuleChangeSubject, 0)
	next.putValue(lastRuleChangeSubject, now)
	return next
}
