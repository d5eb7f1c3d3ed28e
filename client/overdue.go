package client

import (
	"math"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// maxResponseOverrun is how long past a commit's deadline its node may take to respond. The client then
// asks other nodes for the outcome, because an event loop of this one may be stuck.
const maxResponseOverrun = 2 * time.Second

// overdueCommit is a sent commit that has no response at the deadline of its context.
type overdueCommit struct {
	// limitMicroseconds is a cluster time.
	limitMicroseconds uint64
	released          chan struct{}
}

// waitForOverdueCommit reports whether a commit completes after its deadline. The deadline is no
// evidence of lost contact: the response may be unread, or the node may still be aborting.
//
// The limit is measured by the cluster time in the node's frames. They arrive in order, so every earlier
// response has been consumed by then, however late this process runs. Without complete frames, monitorSilence ends the wait.
func (c *connection) waitForOverdueCommit(call *call, deadline time.Time) (isComplete bool) {
	c.mutex.Lock()
	if call.state != callSent {
		c.mutex.Unlock()
		return false
	}
	overdue := overdueCommit{c.convertToClusterTime(deadline.Add(maxResponseOverrun)), make(chan struct{})}
	c.overdueCommits = append(c.overdueCommits, overdue)
	c.mutex.Unlock()
	select {
	case <-call.done:
		return true
	case <-overdue.released:
		return false
	}
}

// releaseOverdueCommits ends the waits whose limit is not after clusterTime, in the order of their start.
func (c *connection) releaseOverdueCommits(clusterTime uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.overdueCommits) > 0 && c.overdueCommits[0].limitMicroseconds <= clusterTime>>parakvv1.TimestampNodeBits {
		close(c.overdueCommits[0].released)
		c.overdueCommits = c.overdueCommits[1:]
	}
}

func (c *connection) releaseAllOverdueCommits() { c.releaseOverdueCommits(math.MaxUint64) }
