package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A node that suspects a failure sends heartbeats, probes, pushes and copies of its requests, and aborts
// transactions. If all nodes are short of CPU or disk time, every response is late and no node has failed,
// so that work would only lengthen the queues that caused it. The timeouts that start such work therefore
// grow by the congestion delay. No answer depends on them. See journal/replication/congestion-is-no-failure.md.

const (
	// Up to maxUncongestedLag, the fixed timeouts cover the waits of a request.
	maxUncongestedLag = 5 * time.Millisecond
	// queuesPerRequest is about the number of loops and logs that a request and its response wait for.
	queuesPerRequest = 12
	// A single wait of up to maxUncongestedPeakLag is no stall. A request may meet stallsPerRequest longer
	// ones: the sync in progress and its own.
	maxUncongestedPeakLag = heartbeatInterval
	stallsPerRequest      = 2
	maxCongestionDelay    = time.Second
	// The delay falls by 1/congestionDecayDivisor per lag sample, because the lag may have ended only while it is high.
	congestionDecayDivisor = 32
)

// GetCongestionDelay returns how long a request waits in the queues of healthy nodes. It is zero unless
// two zones lag, so the fault of one node or zone does not delay its own detection. Any goroutine may call it.
func (t *Tracker) GetCongestionDelay() time.Duration {
	return time.Duration(t.lag.congestionDelay.Load())
}

// updateCongestionDelay takes the greater of two estimates. The typical lag shows lasting queues, by the upper quartile
// of each zone, because only a third of the nodes may lead. It covers only waits that have ended, so it misses a stall.
// The peak lag includes the waits in progress. It counts by the median, because single nodes often have a high one.
func (t *Tracker) updateCongestionDelay(currentPeakLag time.Duration) {
	own := &wire.LagReport{TypicalLag: t.lag.typicalLag.median, PeakLag: t.lag.peakLag}
	reportsByZone := map[string][]*wire.LagReport{}
	addReport := func(node *directory.Node, report *wire.LagReport) {
		if node != nil && report != nil && !t.IsSlow(node.ID) {
			reportsByZone[node.Zone] = append(reportsByZone[node.Zone], report)
		}
	}
	addReport(t.directory.FindNode(t.config.NodeID), own)
	for p := range t.iteratePeers() {
		addReport(t.directory.FindNode(p.id), p.lag.report)
	}
	typicalLag := computeSharedLag(reportsByZone, func(report *wire.LagReport) time.Duration { return report.TypicalLag }, func(count int) int { return count * 3 / 4 })
	peakLag := max(computeSharedPeakLag(reportsByZone), currentPeakLag)
	decayedDelay := t.GetCongestionDelay() * (congestionDecayDivisor - 1) / congestionDecayDivisor
	delay := max(queuesPerRequest*(typicalLag-maxUncongestedLag), stallsPerRequest*(peakLag-maxUncongestedPeakLag), decayedDelay)
	t.lag.congestionDelay.Store(int64(min(delay, maxCongestionDelay).Truncate(time.Millisecond)))
}

// computeCurrentPeakLag returns the peak lag that both other zones reach in their newest reports. A coordinator
// hears from most of its peers only a few times per second, and a report from before a stall cannot show it.
func (t *Tracker) computeCurrentPeakLag() time.Duration {
	newestByZone := map[string]time.Duration{}
	for p, zone := range t.iterateOtherZones() {
		newestByZone[zone] = max(newestByZone[zone], p.lag.reportedAt)
	}
	reportsByZone := map[string][]*wire.LagReport{}
	for p, zone := range t.iterateOtherZones() {
		if p.lag.report != nil && !p.lag.report.IsSlow && newestByZone[zone]-p.lag.reportedAt <= heartbeatInterval {
			reportsByZone[zone] = append(reportsByZone[zone], p.lag.report)
		}
	}
	return computeSharedPeakLag(reportsByZone)
}

func computeSharedPeakLag(reportsByZone map[string][]*wire.LagReport) time.Duration {
	return computeSharedLag(reportsByZone, func(report *wire.LagReport) time.Duration { return report.PeakLag }, func(count int) int { return (count - 1) / 2 })
}

// computeSharedLag returns the lag that two zones reach. A zone's lag is the one at selectIndex among its sorted lags.
func computeSharedLag(reportsByZone map[string][]*wire.LagReport, getLag func(*wire.LagReport) time.Duration, selectIndex func(count int) int) (sharedLag time.Duration) {
	var highestLag time.Duration
	for _, reports := range reportsByZone {
		slices.SortFunc(reports, func(left, right *wire.LagReport) int { return cmp.Compare(getLag(left), getLag(right)) })
		lag := getLag(reports[selectIndex(len(reports))])
		highestLag, sharedLag = max(highestLag, lag), max(sharedLag, min(highestLag, lag))
	}
	return sharedLag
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
