package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/queue"
)

// runAt calls run at the monotonic time dueAt. Unlike runAfter, it wakes the loop, so it suits waits below a tick.
func (c *Coordinator) runAt(dueAt time.Duration, run func()) {
	index, _ := slices.BinarySearchFunc(c.preciseTimers, dueAt, func(other timer, dueAt time.Duration) int { return cmp.Compare(other.dueAt, dueAt) })
	c.preciseTimers = slices.Insert(c.preciseTimers, index, timer{dueAt: dueAt, run: run})
}

// GetNextTimerTime returns when RunDueTimers has work.
func (c *Coordinator) GetNextTimerTime() time.Duration {
	if len(c.preciseTimers) == 0 {
		return noDeadline
	}
	return c.preciseTimers[0].dueAt
}

// RunDueTimers must run in each batch of events.
func (c *Coordinator) RunDueTimers() {
	for c.GetNextTimerTime() <= c.context.Now {
		run := c.preciseTimers[0].run
		c.preciseTimers = queue.Delete(c.preciseTimers, 0, 1)
		run()
	}
}
