package poller

import "time"

const (
	// A loop is busy if it works for more than one part in busyTimeDivisor. Below that, spinning
	// costs several times the CPU of the work (journal/performance/cost-follows-load.md).
	busyTimeDivisor = 5
	// busyHysteresis is how long a loop stays busy without work.
	busyHysteresis = 50 * time.Millisecond
)

// busyDetector is a leaky bucket of work. Its loop is busy from when it is full until it is empty.
type busyDetector struct {
	level, observedAt time.Duration
	isBusy            bool
}

// observeWork takes an iteration of workTime, which may be zero, that ended at now.
func (d *busyDetector) observeWork(now, workTime time.Duration) {
	idleTime := now - d.observedAt - workTime
	if d.level -= idleTime; d.level <= 0 {
		d.level, d.isBusy = 0, false
	}
	if d.level += (busyTimeDivisor - 1) * workTime; d.level >= busyHysteresis {
		d.level, d.isBusy = busyHysteresis, true
	}
	d.observedAt = now
}
