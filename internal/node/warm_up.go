package node

import (
	"sync/atomic"
	"time"
)

const (
	warmUpCheckInterval = 100 * time.Millisecond
	// maxLeaderWait is how long after its start a node counts a replica without a leader as lagging.
	maxLeaderWait = 2 * time.Second
)

// warmUp is the time from a restart until the node's replicas have applied their logs. Its loops
// then have a backlog, behind which the requests that it coordinates would wait. Rows are
// imported off the loops, so a node that lacks only those relieves its peers of clients.
type warmUp struct {
	// isFinished is the only field that is used off the control loop.
	isFinished             atomic.Bool
	startedAt, nextCheckAt time.Duration
}

// IsSlowForClients reports whether clients should prefer other nodes.
func (n *Node) IsSlowForClients() bool { return n.IsSlow() || n.isWarmingUp() }

func (n *Node) isWarmingUp() bool {
	return n.run.Incarnation > 1 && !n.control.warmUp.isFinished.Load()
}

func (c *controlLoop) checkWarmUpIfDue() {
	w, now := &c.warmUp, c.context.Now
	if w.isFinished.Load() || now < w.nextCheckAt {
		return
	}
	if w.nextCheckAt = now + warmUpCheckInterval; w.startedAt == 0 {
		w.startedAt = now
	}
	mayLackLeaders := now-w.startedAt >= maxLeaderWait
	c.node.CollectReadiness(func(readiness Readiness) {
		if readiness.IsConnected && readiness.UnconfirmedCount+readiness.ReplayingCount == 0 && (readiness.LeaderlessCount == 0 || mayLackLeaders) {
			w.isFinished.Store(true)
		}
	})
}
