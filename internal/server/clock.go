package server

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxWallClockStep is the change of the wall clock against Go's monotonic clock
// above which a monotonicClock checks for a suspend.
const maxWallClockStep = time.Millisecond

// suspendCheckInterval is far less than the monotonic time that the kernel takes to
// freeze all processes, suspend its devices and resume them.
const suspendCheckInterval = 100 * time.Microsecond

// monotonicClock keeps counting while the machine is suspended, so a resumed
// leaseholder sees that its lease has expired. Go's monotonic clock stops during
// a suspend, and the boot clock costs a system call. A suspend also moves the
// wall clock against Go's monotonic clock, so the boot clock is read only then.
type monotonicClock struct {
	readBootTime  func() time.Duration
	start         time.Time
	startBootTime time.Duration

	// mutex serializes the writers of suspended and wallClockLead, which hold nanoseconds.
	mutex         sync.Mutex
	suspended     atomic.Int64
	wallClockLead atomic.Int64
	// checkDueAt is the monotonic time from which a read also needs the wall clock.
	checkDueAt atomic.Int64
}

func newMonotonicClock(readBootTime func() time.Duration) *monotonicClock {
	return &monotonicClock{readBootTime: readBootTime, start: time.Now(), startBootTime: readBootTime()}
}

func (c *monotonicClock) readElapsed() time.Duration {
	running := time.Since(c.start)
	if int64(running) >= c.checkDueAt.Load() {
		now := time.Now()
		c.measureSuspendedTime(time.Duration(now.UnixNano()-c.start.UnixNano()) - now.Sub(c.start))
		c.checkDueAt.Store(int64(running + suspendCheckInterval))
	}
	return running + time.Duration(c.suspended.Load())
}

// measureSuspendedTime takes the time that the wall clock has gained since the start.
func (c *monotonicClock) measureSuspendedTime(wallClockLead time.Duration) time.Duration {
	if (wallClockLead - time.Duration(c.wallClockLead.Load())).Abs() > maxWallClockStep {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		// Reading the boot clock first can only underestimate the suspended time.
		sinceBoot := c.readBootTime() - c.startBootTime
		c.suspended.Store(max(c.suspended.Load(), int64(sinceBoot-time.Since(c.start))))
		c.wallClockLead.Store(int64(wallClockLead))
	}
	return time.Duration(c.suspended.Load())
}
