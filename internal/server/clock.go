package server

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxWallClockStep is the change of the wall clock against Go's monotonic clock
// above which a monotonicClock checks for a suspend.
const maxWallClockStep = time.Millisecond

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
}

func newMonotonicClock(readBootTime func() time.Duration) *monotonicClock {
	return &monotonicClock{readBootTime: readBootTime, start: time.Now(), startBootTime: readBootTime()}
}

func (c *monotonicClock) readElapsed() time.Duration {
	now := time.Now()
	running := now.Sub(c.start)
	return running + c.measureSuspendedTime(time.Duration(now.UnixNano()-c.start.UnixNano())-running)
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
