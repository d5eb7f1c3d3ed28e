package liveness

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// A node that suspects a failure sends heartbeats, probes, pushes and copies of its requests, and aborts
// transactions. If all nodes are short of CPU or disk time, every response is late and no node has failed,
// so that work would only lengthen the queues that caused it. The timeouts that start such work therefore
// grow by the congestion delay. No answer depends on them. See journal/replication/congestion-is-no-failure.md.

const (
	// Up to maxUncongestedLag, the fixed timeouts cover the waits of a request.
	maxUncongestedLag = 5 * time.Millisecond
	// queuesPerRequest is about the number of loops and logs that a request and its response wait for.
	queuesPerRequest   = 12
	maxCongestionDelay = time.Second
	// The delay falls by 1/congestionDecayDivisor per lag sample, because the lag may have ended only while it is high.
	congestionDecayDivisor = 32
)

// GetCongestionDelay returns how long a request waits in the queues of healthy nodes. It is zero unless
// two zones lag, so the fault of one node or zone does not delay its own detection. Any goroutine may call it.
func (t *Tracker) GetCongestionDelay() time.Duration {
	return time.Duration(t.lag.congestionDelay.Load())
}

// updateCongestionDelay takes the upper quartile of each zone, because only a third of the nodes may lead.
func (t *Tracker) updateCongestionDelay() {
	lagsByZone := map[string][]time.Duration{}
	addLag := func(node *directory.Node, lag time.Duration) {
		if node != nil && !t.IsSlow(node.ID) {
			lagsByZone[node.Zone] = append(lagsByZone[node.Zone], lag)
		}
	}
	addLag(t.directory.FindNode(t.config.NodeID), t.lag.typicalLag.median)
	for p := range t.iteratePeers() {
		if p.lag.report != nil {
			addLag(t.directory.FindNode(p.id), p.lag.report.TypicalLag)
		}
	}
	var highestLag, sharedLag time.Duration
	for _, lags := range lagsByZone {
		slices.Sort(lags)
		lag := lags[len(lags)*3/4]
		highestLag, sharedLag = max(highestLag, lag), max(sharedLag, min(highestLag, lag))
	}
	delay := max(queuesPerRequest*(sharedLag-maxUncongestedLag), t.GetCongestionDelay()*(congestionDecayDivisor-1)/congestionDecayDivisor)
	t.lag.congestionDelay.Store(int64(min(delay, maxCongestionDelay).Truncate(time.Millisecond)))
}

// observeOwnStall must run before the next heartbeat is scheduled. A node cannot tell whether its peers were silent
// during its own stall, which they may have shared. So it gives each the time for an exchange of heartbeats.
func (t *Tracker) observeOwnStall(now time.Duration) {
	if now-t.nextHeartbeatAt <= heartbeatInterval/2 {
		return
	}
	stall := now - max(t.nextHeartbeatAt, t.resumedAt)
	t.resumedAt = now
	if t.isolationProbedSince != 0 {
		t.isolationProbedSince += stall
	}
	if now-t.nextHeartbeatAt >= maxCongestionDelay {
		return // The replicas may be far behind, and must hear from their leaders again.
	}
	// Only the stall is added, so a node that stalls all the time still reaches each deadline.
	computeExtension := func(deadline time.Duration) time.Duration { return min(stall, max(now+overdueTimeout-deadline, 0)) }
	for p := range t.iteratePeers() {
		if !p.hasFailed.Load() {
			p.promiseExpiry += computeExtension(p.promiseExpiry)
		}
		if p.awaitingResponseSince != 0 {
			p.awaitingResponseSince = min(p.awaitingResponseSince+computeExtension(p.awaitingResponseSince+suspicionTimeout), now)
		}
	}
}
