package affinity

import "time"

// minYieldInterval is about the longest that a woken thread waits behind a Yielder's work.
const minYieldInterval = 100 * time.Microsecond

// Yielder lets long background work hand its core to threads that wait for it. The kernel often queues a
// woken thread behind running work although other cores are idle, and then lets that work finish its
// time slice of several milliseconds (journal/performance/long-run-tail.md).
//
// The zero value is ready for use by one goroutine.
type Yielder struct{ dueAt time.Time }

// YieldIfDue follows each small step of the work. It reads the clock.
func (y *Yielder) YieldIfDue() { y.runIfDue(time.Now, yieldCore) }

func (y *Yielder) runIfDue(readClock func() time.Time, yield func()) {
	now := readClock()
	if y.dueAt.IsZero() {
		y.dueAt = now.Add(minYieldInterval)
	}
	if now.Before(y.dueAt) {
		return
	}
	yield()
	// The work then runs for as long as it has waited, so a saturated core does not starve it.
	resumedAt := readClock()
	y.dueAt = resumedAt.Add(max(resumedAt.Sub(now), minYieldInterval))
}
