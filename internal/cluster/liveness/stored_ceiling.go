package liveness

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// A restart begins at the stored ceiling, which leads cluster time by over 10 s if syncs are slow. The State
// describes that lead in two fields that every release decodes, because earlier ones refuse a longer record:
//
//   - The low bits of the ceiling, which no node ID needs, have the lead. HoldClockForRestart waits for it.
//   - State.ClockStep includes a long lead. So it adds no age if a node starts without that wait, as an
//     earlier release does, or a node whose wall clock has advanced too far.

// storedLeadUnit is the resolution of the lead in a ceiling's low bits.
const storedLeadUnit = 5 * time.Millisecond

// makeStoredCeiling returns the microsecond of ceiling, with its lead over clock.
func makeStoredCeiling(ceiling, clock hlc.Timestamp) hlc.Timestamp {
	unitCount := (max(ceiling.Sub(clock), 0) + storedLeadUnit - 1) / storedLeadUnit
	return hlc.MakeTimestamp(ceiling.Microseconds(), uint32(min(unitCount, hlc.MaxNodeID-1)))
}

// limitRestartDelay returns the part of wallLead, the lead of ceiling over the wall clock, that may also be a lead over cluster time.
func limitRestartDelay(wallLead time.Duration, ceiling hlc.Timestamp) time.Duration {
	if unitCount := ceiling.NodeID(); unitCount != hlc.MaxNodeID {
		return min(wallLead, time.Duration(unitCount)*storedLeadUnit)
	}
	// An earlier release has stored the ceiling. Only slow syncs of v0.2.1 put it further ahead than a few failovers do.
	if excess := wallLead - maxRestartDelay - maxWallLead; excess > 0 && excess <= 2*maxToleratedSync {
		return wallLead
	}
	return min(wallLead, maxRestartDelay)
}

// getStepAtRestart returns GetClockStep as it would be after an immediate start at the requested ceiling.
func (t *Tracker) getStepAtRestart() hlc.Step {
	step, clock := t.GetClockStep(), t.config.Clock.Peek()
	if t.requestedCeiling.Sub(clock) < minClockStep {
		return step
	}
	d := &t.stepDetector
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.extendStep(d.step, clock, hlc.Step{End: t.requestedCeiling, Duration: t.requestedCeiling.Sub(clock)})
}
