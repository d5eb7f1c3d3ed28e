package server

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/node"
)

var _ node.BusyWaiter = (*driver)(nil)

// BusyWait implements node.BusyWaiter. A gap between two readings of the clock is a preemption.
func (*driver) BusyWait(duration time.Duration) (preemption time.Duration) {
	start := time.Now()
	for elapsed := time.Duration(0); elapsed < duration; {
		previous := elapsed
		elapsed = time.Since(start)
		preemption = max(preemption, elapsed-previous)
	}
	return preemption
}
