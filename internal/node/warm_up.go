package node

import (
	"sync/atomic"
	"time"
)

const (
	warmUpCheckInterval = 100 * time.Millisecond
	// maxLeaderWait is how long after the start of a warm-up a node counts a replica without a leader as lagging.
	maxLeaderWait = 2 * time.Second
	// maxIntroductionTime is how long after its join a node waits for peers that may be down.
	maxIntroductionTime = 10 * time.Second
	// minAbsence is the shortest pause that a warm-up follows.
	minAbsence = time.Second
	// minRejoinTime lets the leaders notice the end of a pause or an isolation, and show each replica what it lacks.
	minRejoinTime = 3 * warmUpCheckInterval
)

// warmUp is the time from a join, a restart, a pause or an isolation until the node's replicas have applied their
// logs. Its loops then have a backlog, behind which the requests that it coordinates would wait. Rows are
// imported off the loops, so a node that lacks only those relieves its peers of clients.
type warmUp struct {
	// isActive is the only field that is used off the control loop.
	isActive                              atomic.Bool
	startedAt, earliestEndAt, nextCheckAt time.Duration
}

// IsSlowForClients reports whether clients should prefer other nodes.
func (n *Node) IsSlowForClients() bool {
	return n.IsSlow() || n.liveness.HasJitter() || n.isWarmingUp()
}

func (n *Node) isWarmingUp() bool { return n.control.warmUp.isActive.Load() }

func (c *controlLoop) checkWarmUpIfDue() {
	w, now := &c.warmUp, c.context.Now
	if now < w.nextCheckAt {
		return
	}
	switch {
	case w.nextCheckAt == 0:
		w.startedAt = now
	case now-w.nextCheckAt >= minAbsence+c.node.config.ToleratedStall || c.node.IsIsolated():
		w.startedAt, w.earliestEndAt = now, now+minRejoinTime
		w.isActive.Store(true)
	}
	w.nextCheckAt = now + warmUpCheckInterval
	if !w.isActive.Load() || now < w.earliestEndAt {
		return
	}
	if c.hasJoinedInThisRun && now-w.startedAt < maxIntroductionTime && c.watchUnawarePeers() > 0 {
		return
	}
	mayLackLeaders := now-w.startedAt >= maxLeaderWait
	c.node.CollectReadiness(func(readiness Readiness) {
		if readiness.IsConnected && readiness.UnconfirmedCount+readiness.ReplayingCount == 0 && (readiness.LeaderlessCount == 0 || mayLackLeaders) {
			w.isActive.Store(false)
		}
	})
}

// watchUnawarePeers sends heartbeats to the nodes that have not replied yet. A node responds to a new one only once it
// has flushed the directory that lists it, which can take seconds under load. Requests for its groups would wait as long.
func (c *controlLoop) watchUnawarePeers() (peerCount int) {
	nodes := c.context.Directory.Nodes
	for index := range nodes {
		if peer := &nodes[index]; peer.ID != c.node.id && peer.HasAddress() && !c.node.liveness.HasEverReplied(peer.ID) {
			c.node.liveness.Watch(peer.ID, c.context.Now)
			peerCount++
		}
	}
	return peerCount
}
