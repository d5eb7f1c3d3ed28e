package liveness

import (
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// minClockStep is above the steps that retention periods count: those of a failover, and of a restart with syncs of up to 1 s.
const minClockStep = ceilingLead + ceilingStep + 2*time.Second + heartbeatInterval

// minHistoryStep exceeds the difference of clock rates between two heartbeats, and the jitter of the wall clocks' samples.
const minHistoryStep = 10 * time.Millisecond

// stepDetector compares cluster time with the monotonic clock. Any loop may be the first to see a step.
type stepDetector struct {
	mutex sync.Mutex
	step  hlc.Step
	// correction is step at the node's start, or after the latest correction of the clocks. The additions of mergeStep do not renew it.
	correction hlc.Step
	// clusterTime is the reading at observedAt, or zero until the node has set its clock.
	clusterTime hlc.Timestamp
	observedAt  time.Duration
	// readingTime is how long that reading may have taken.
	readingTime time.Duration
	// history has the steps of this run from minHistoryStep on.
	history hlc.StepHistory
	// smallStepLead is the part of cluster time's lead over the wall clocks that steps below minClockStep have caused.
	smallStepLead time.Duration
	drift         drift
	// These are from the State of the previous run.
	initialCeiling       hlc.Timestamp
	initialWallClockLead time.Duration
	// maxRetention is the time after which a step has no effect.
	maxRetention time.Duration
}

// GetClockStep returns the recent steps of cluster time, up to any earlier reading of the clock. That of a
// node's start counts only up to State.WallClockLead, because the rest is its downtime. Any goroutine may call it.
func (t *Tracker) GetClockStep() hlc.Step { return t.mergeClockStep(hlc.Step{}) }

// GetStepHistory is GetClockStep for the steps of any size that this run has observed.
func (t *Tracker) GetStepHistory() hlc.StepHistory {
	t.GetClockStep()
	t.stepDetector.mutex.Lock()
	defer t.stepDetector.mutex.Unlock()
	return t.stepDetector.history
}

// mergeClockStep takes a peer's view, which has the steps that this node missed and may repeat the others.
func (t *Tracker) mergeClockStep(reported hlc.Step) hlc.Step {
	d := &t.stepDetector
	d.mutex.Lock()
	defer d.mutex.Unlock()
	startedAt := t.config.ReadMonotonic()
	isSynchronized, clusterTime, now := t.synchronized.Load(), t.config.Clock.Peek(), t.config.ReadMonotonic()
	previous, skipped := d.clusterTime, clusterTime.Sub(d.clusterTime)-(now-d.observedAt)
	if previous == 0 {
		previous, skipped = d.initialCeiling, min(clusterTime.Sub(d.initialCeiling), d.initialWallClockLead)
	}
	if isSynchronized && skipped >= minClockStep {
		d.step = d.extendStep(d.step, previous, hlc.Step{End: clusterTime, Duration: skipped})
		d.drift.earlierStep, d.correction = d.step, d.step
	}
	if isSynchronized {
		if skipped-d.readingTime >= minHistoryStep {
			d.history = d.history.Extend(hlc.StepHistory{{End: clusterTime, Duration: skipped}})
		}
		if d.clusterTime != 0 && skipped < minClockStep {
			d.smallStepLead += skipped
			d.observeDrift(clusterTime, now, skipped)
		}
		d.clusterTime, d.observedAt, d.readingTime = clusterTime, now, now-startedAt
	}
	d.mergeStep(hlc.Step{End: reported.End, Duration: reported.Duration})
	return d.step.MarkEarlierPart(d.correction)
}

// extendStep adds earlier to next if it still had an effect at the reading previous. The caller holds the mutex.
func (d *stepDetector) extendStep(earlier hlc.Step, previous hlc.Timestamp, next hlc.Step) hlc.Step {
	if previous.Sub(earlier.End) < d.maxRetention {
		next.Duration += earlier.Duration
	}
	return next
}

func (t *Tracker) getWallClockLead() time.Duration {
	if !t.synchronized.Load() {
		return t.stepDetector.initialWallClockLead
	}
	return max(t.config.ReadWallClock().Sub(time.UnixMicro(int64(t.config.Clock.Peek().Microseconds()))), 0)
}

// A lead over the wall clocks may also be that of a clock that was set back, by any amount. So it counts only up to
// maxUnabsorbedLead, and delays a deletion by at most 1/unobservedLeadDivisor of the age, or by the steps of a few failovers.
const (
	maxUnabsorbedLead     = time.Minute
	unobservedLeadDivisor = 5
)

// updateUnabsorbedLead takes the lead over the slowest wall clock, which cluster time follows, and by how much this heartbeat slows it.
// A wall clock that advances lowers that lead, but absorbs no step.
func (t *Tracker) updateUnabsorbedLead(lead, slew time.Duration) {
	t.unabsorbedLead = min(max(lead, t.unabsorbedLead-slew), maxUnabsorbedLead)
}

// GetUnobservedLead estimates the steps in the last age that precede this run and that no node has stored, because
// all failed at once or ran an earlier release, and what this node's clock has gained while no other zone replied.
// It returns the lead that cluster time has yet to absorb.
func (t *Tracker) GetUnobservedLead(age time.Duration) time.Duration {
	// The monotonic clock that measures this period may itself be fast.
	period := age + age/hlc.MaxDriftDivisor + promiseDuration + maxRestartDelay
	if t.config.ReadMonotonic()-max(t.startedAt, t.uncomparedUntil) >= period || t.unabsorbedLead <= wallTolerance {
		return 0
	}
	return min(t.unabsorbedLead, max(age/unobservedLeadDivisor, maxWallLead+maxRestartDelay))
}

// limitSmallStepLead returns smallStepLead, after bounding it by the whole lead.
func (d *stepDetector) limitSmallStepLead(wallLead time.Duration) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.smallStepLead = max(min(d.smallStepLead, wallLead), 0)
	return d.smallStepLead
}

func (d *stepDetector) setMaxRetention(retention time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.maxRetention = retention
}
