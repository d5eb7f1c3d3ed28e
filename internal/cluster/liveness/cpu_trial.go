package liveness

import "time"

// A kernel runs a light thread at once, also beside busy processes. A node that has given up its leases for lack of
// CPU time can therefore look healthy. So just before its jitter ends, it tests whether a busy thread gets a core.

const (
	// cpuTrialTime is too short for the probes to raise the node's own median jitter.
	cpuTrialTime = 3 * wakePeriod
	// The trial fails with this many probes that were preempted for too long. A starved node finishes only a few.
	maxPreemptedProbeCount = 3
)

// IsInCPUTrial reports whether the node must pass the results of CPU probes to ObserveCPUProbe.
func (t *Tracker) IsInCPUTrial(now time.Duration) bool {
	d := &t.lag.jitter
	return d.isSlow && d.score <= cpuTrialTime/scoreDecayDivisor && now-d.changedAt >= d.slowDuration-cpuTrialTime
}

// ObserveCPUProbe follows each lag sample. preemption is that of a probe that has finished since the previous one, or zero.
func (t *Tracker) ObserveCPUProbe(now, preemption time.Duration) {
	d := &t.lag.jitter
	switch {
	case !t.IsInCPUTrial(now):
		d.preemptedProbeCount = 0
	case preemption > t.computePreemptionLimit():
		d.preemptedProbeCount++
	}
	if d.preemptedProbeCount == maxPreemptedProbeCount {
		d.score, d.loadJitter, d.carriedJitter = slowScore, 0, 0
	}
}

// computePreemptionLimit compares with the worst replica, because that may be the only one with work.
func (t *Tracker) computePreemptionLimit() time.Duration {
	var highestReport time.Duration
	for p := range t.iteratePeers() {
		if p.replicaCount.Load() > 0 && p.lag.report != nil {
			highestReport = max(highestReport, p.lag.jitter.reported)
		}
	}
	return minJitterMargin + shardLagMargin + t.config.ToleratedStall + lagFactor*highestReport
}
