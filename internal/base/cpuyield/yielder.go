package cpuyield

import "time"

const (
	// yieldInterval is how long background work keeps a core that another thread needs.
	yieldInterval = 150 * time.Microsecond
	// maxWaitFactor is the longest time spent waiting for the core per time at work.
	maxWaitFactor = 2
)

// Yielder gives background work a low CPU priority, by offering its core to other
// threads at points where it holds no lock that an event loop needs. A thread with a
// high nice value would be descheduled anywhere, and then delay each stop-the-world.
// One that waits in a system call does not. The zero value is ready.
type Yielder struct{ yieldAt time.Time }

// YieldIfDue offers the core if the caller has worked for long enough since the last offer.
func (y *Yielder) YieldIfDue() {
	switch {
	case y.yieldAt.IsZero():
		y.yieldAt = time.Now().Add(yieldInterval)
	case time.Until(y.yieldAt) < 0:
		start := time.Now()
		yieldCore()
		y.yieldAt = time.Now().Add(max(yieldInterval, time.Since(start)/maxWaitFactor))
	}
}
