package liveness

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// Cluster time rises to every peer's timestamp, so it runs at the rate of the fastest monotonic clock. A time daemon that
// slews a wall clock changes that rate by up to 10%. The other nodes see this drift as gains that are too small to be
// steps. They add it to the sum of the steps, which their replies pass on, so an age follows the slowest clock.

const (
	// minDriftStep is the drift from which it is added.
	minDriftStep = 100 * time.Millisecond
	// A rate below 1/minDriftDivisor is the normal difference of two oscillators.
	minDriftDivisor = 5000
	// maxDriftSum is the sum of the steps from which no drift is added. Each addition renews the
	// whole sum, so a clock whose rate stays wrong would otherwise postpone garbage collection without limit.
	maxDriftSum = 2 * time.Hour
	// A sum of minLongCorrection is far above the lead of a ceiling, so a view that differs from it by at most such a lead includes it.
	minLongCorrection = time.Minute
)

// drift is what cluster time has gained on the monotonic clock, and stepDetector.step lacks.
type drift struct {
	// excess is the gain since startedAt beyond the rate 1/minDriftDivisor.
	excess    time.Duration
	startedAt time.Duration
	// earlierStep is stepDetector.step at startedAt. A later one may have a peer's view of the same drift.
	earlierStep hlc.Step
}

// observeDrift takes the reading clusterTime at now, which has gained skipped since the previous one. The caller holds the mutex.
func (d *stepDetector) observeDrift(clusterTime hlc.Timestamp, now, skipped time.Duration) {
	if d.drift.excess == 0 {
		d.drift.startedAt, d.drift.earlierStep = d.observedAt, d.step
	}
	elapsed := now - d.observedAt
	// The rest is a small step.
	gain := min(skipped-d.readingTime, minHistoryStep+elapsed/hlc.MaxDriftDivisor)
	d.drift.excess = max(d.drift.excess+gain-elapsed/minDriftDivisor, 0)
	if d.drift.excess < minDriftStep {
		return
	}
	duration := d.drift.excess + (now-d.drift.startedAt)/minDriftDivisor
	d.drift.excess = 0
	step := d.extendStep(d.drift.earlierStep, d.clusterTime, hlc.Step{End: clusterTime, Duration: duration})
	if step.Merge(d.step, d.maxRetention).Duration < maxDriftSum {
		d.mergeStep(step)
	}
}

// mergeStep adds a view of the steps. Unless that can only have added drift or the lead of a restarted
// node's ceiling, the whole sum becomes the correction. The caller holds the mutex.
func (d *stepDetector) mergeStep(view hlc.Step) {
	previous := d.step
	d.step = previous.Merge(view, d.maxRetention)
	maxAddition := minClockStep
	if previous.Duration >= minLongCorrection {
		maxAddition += 2 * maxToleratedSync
	}
	isAddition := (view.Duration-previous.Duration).Abs() < maxAddition && view.End.Sub(previous.End) < d.maxRetention
	if d.step != previous && !isAddition {
		d.correction = d.step
	}
}
