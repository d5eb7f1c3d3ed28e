package liveness

import (
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// minClockStep is above the steps of a restart and a failover, which retention periods count.
const minClockStep = ceilingLead + ceilingStep + 2*maxToleratedSync + heartbeatInterval

// stepDetector compares cluster time with the monotonic clock. Any loop may be the first to see a step.
type stepDetector struct {
	mutex sync.Mutex
	step  hlc.Step
	// clusterTime is the reading at observedAt, or zero until the node has set its clock.
	clusterTime hlc.Timestamp
	observedAt  time.Duration
	// maxRetention is the time after which a step has no effect.
	maxRetention time.Duration
}

// GetClockStep returns the recent steps of cluster time, up to any earlier reading of the clock. Those of a
// node's start do not count, because they are its downtime. Any goroutine may call it.
func (t *Tracker) GetClockStep() hlc.Step { return t.mergeClockStep(hlc.Step{}) }

// mergeClockStep takes a peer's view, which has the steps that this node missed and may repeat the others.
func (t *Tracker) mergeClockStep(reported hlc.Step) hlc.Step {
	d := &t.stepDetector
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isSynchronized, clusterTime, now := t.synchronized.Load(), t.config.Clock.Peek(), t.config.ReadMonotonic()
	if skipped := clusterTime.Sub(d.clusterTime) - (now - d.observedAt); d.clusterTime != 0 && skipped >= minClockStep {
		if d.clusterTime.Sub(d.step.End) < d.maxRetention {
			skipped += d.step.Duration
		}
		d.step = hlc.Step{End: clusterTime, Duration: skipped}
	}
	if isSynchronized {
		d.clusterTime, d.observedAt = clusterTime, now
	}
	d.step = d.step.Merge(reported, d.maxRetention)
	return d.step
}

func (d *stepDetector) setMaxRetention(retention time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.maxRetention = retention
}
