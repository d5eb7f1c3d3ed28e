package liveness

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// lagReportLifetime is how long a report or a round-trip time is used. It exceeds
	// reportInterval, at which a node without replicas gets both.
	lagReportLifetime = reportInterval * 3 / 2
	// A node sends its round-trip times to neighborCount nodes of its zone.
	neighborCount          = 2
	neighborReportInterval = 200 * time.Millisecond
	// leaseExpiryTime covers the remaining promises and an election.
	leaseExpiryTime = promiseDuration * 3 / 2
	// renewalDelay is how long a node must run after a pause before it asks for a promise.
	// It is shorter than heartbeatInterval, so the next heartbeat asks.
	renewalDelay = heartbeatInterval / 2
	// Above maxLeaseRoundTrip, each promise expires before the next one arrives.
	maxLeaseRoundTrip = leaseDuration - heartbeatInterval
	// recentRoundTripCount consecutive replies must be late before GetRecentRoundTrip rises.
	recentRoundTripCount = 5
)

// peerLag is the latest LagReport of a peer. Only the atomic fields are safe for any goroutine.
type peerLag struct {
	isSlow, isDegraded atomic.Bool
	isShuttingDown     atomic.Bool
	report             *wire.LagReport
	reportedAt         time.Duration
	roundTrips         movingMinimum
	leastRoundTrip     atomic.Int64
	roundTripAt        atomic.Int64
	typicalSync        atomic.Int64
	peakLag            atomic.Int64
	isNeighbor         bool
	jitter             peerJitter
	// recentRoundTrip is the minimum of recentSamples, which start with the latest one.
	recentRoundTrip atomic.Int64
	recentSamples   [recentRoundTripCount]time.Duration
}

// zoneLink is the connection to another zone. Its Duration is the lowest round-trip
// time in the latest sample interval that had a reply.
type zoneLink struct {
	wire.ZoneRoundTrip
	// peer sent the reply that Duration is from.
	peer            kv.NodeID
	measuredAt      time.Duration
	lowestRoundTrip time.Duration
}

// ownLag belongs to the control loop, apart from its atomic fields.
type ownLag struct {
	slownessDetector
	disk                         slownessDetector
	jitter                       jitterDetector
	hasJitter                    atomic.Bool
	typicalSync                  movingMedian
	typicalLag, typicalRoundTrip movingMedian
	typicalNearestRoundTrip      movingMedian
	leastRoundTrip               movingMinimum
	greatestRoundLag             movingMaximum
	greatestSync                 movingMaximum
	commandTime, commandSyncTime atomic.Int64
	roundTime, unqueuedRoundTime atomic.Int64
	nearestRoundTime             atomic.Int64
	congestionDelay              atomic.Int64
	links                        []zoneLink
	nextNeighborReportAt         time.Duration
	peerPeakLag                  time.Duration
	renewalDelayedUntil          time.Duration
}

// IsSlow reports whether node, which may be this one, lags far more than its peers.
// Any goroutine may call it.
func (t *Tracker) IsSlow(node kv.NodeID) bool { return t.getOrCreatePeer(node).lag.isSlow.Load() }

// isExpiringLeases reports whether the node has just become slow, and therefore asks
// for no promise. Its shards may be too far behind to transfer their leases, so their
// followers get one opportunity to elect another leader.
func (t *Tracker) isExpiringLeases(now time.Duration) bool {
	return t.lag.isSlow && now-t.lag.changedAt < leaseExpiryTime+t.GetCongestionDelay() && t.canFollowersElect()
}

// observeHeartbeatDelay takes how late the heartbeats are. A pause that the peers share delays no renewal.
func (t *Tracker) observeHeartbeatDelay(now, delay time.Duration) {
	t.lag.jitter.wakeDelays.observeSample(delay)
	if delay > minSevereLag && t.lag.isSevere && t.canFollowersElect() {
		t.lag.renewalDelayedUntil = now + renewalDelay
	}
}

// isDelayingRenewal reports whether the node has just resumed from a pause, and the peer's promise lasts until
// the next heartbeat has its reply. A node that pauses again before that heartbeat then loses its leases
// as early as one that has crashed. A renewal would keep them for another promiseDuration.
func (t *Tracker) isDelayingRenewal(p *peer, now time.Duration) bool {
	replyAt := now + heartbeatInterval + time.Duration(p.lag.leastRoundTrip.Load())
	return now < t.lag.renewalDelayedUntil && replyAt+renewalDelay < t.GetSupport(p.id).Expiry
}

// canFollowersElect reports whether peers in both other zones respond. Otherwise an election needs
// the vote of this node's shard, which can as well transfer the lease if a follower can take it.
func (t *Tracker) canFollowersElect() bool {
	respondingZone := ""
	for p := range t.iteratePeers() {
		node := t.directory.FindNode(p.id)
		if node == nil || t.isInOwnZone(node) || p.replicaCount.Load() == 0 || p.suspected.Load() {
			continue
		}
		if respondingZone != "" && respondingZone != node.Zone {
			return true
		}
		respondingZone = node.Zone
	}
	return false
}

// SendLagReport sends this node's state to a peer.
func (t *Tracker) SendLagReport(to kv.NodeID) {
	report := &wire.LagReport{
		PeakLag: t.lag.peakLag, TypicalLag: t.lag.typicalLag.median, IsSlow: t.lag.isSlow,
		TypicalSyncDuration: t.lag.typicalSync.median, IsDegraded: t.isDegraded(),
		IsShuttingDown: t.GetSlowness(t.config.NodeID) == SlownessShutdown,
		RoundTrips:     []wire.ZoneRoundTrip{{Zone: t.directory.FindNode(t.config.NodeID).Zone, Duration: t.lag.jitter.upperQuartile}},
	}
	if t.isInOwnZone(t.directory.FindNode(to)) {
		for _, link := range t.lag.links {
			report.RoundTrips = append(report.RoundTrips, link.ZoneRoundTrip)
		}
	}
	t.config.Send(to, report)
}

// HandleLagReport records a peer's state.
func (t *Tracker) HandleLagReport(from kv.NodeID, report *wire.LagReport, now time.Duration) {
	lag, sender := &t.getOrCreatePeer(from).lag, t.directory.FindNode(from)
	lag.report, lag.reportedAt, lag.isNeighbor = report, now, t.isInOwnZone(sender)
	if sender != nil {
		lag.jitter.reported = getReportedJitter(report, sender.Zone)
	}
	lag.typicalSync.Store(int64(report.TypicalSyncDuration))
	lag.peakLag.Store(int64(report.PeakLag))
	t.setPeerSlowness(lag, report)
}

func (t *Tracker) setPeerSlowness(lag *peerLag, report *wire.LagReport) {
	wasSlow, wasDegraded := lag.isSlow.Swap(report.IsSlow), lag.isDegraded.Swap(report.IsDegraded)
	wasShuttingDown := lag.isShuttingDown.Swap(report.IsShuttingDown)
	if wasSlow != report.IsSlow || wasDegraded != report.IsDegraded || wasShuttingDown != report.IsShuttingDown {
		t.config.OnChange()
	}
}

func (t *Tracker) isInOwnZone(node *directory.Node) bool {
	return node != nil && node.Zone == t.directory.FindNode(t.config.NodeID).Zone
}

// ObserveRoundTrip measures the link to the zone of the reply's sender.
func (t *Tracker) ObserveRoundTrip(from kv.NodeID, reply *wire.HeartbeatReply, now time.Duration) {
	node, roundTrip := t.directory.FindNode(from), now-reply.SentAt
	if reply.RunID != t.run.ID || node == nil {
		return
	}
	if t.isInOwnZone(node) {
		return
	}
	p := t.getOrCreatePeer(from)
	p.lag.leastRoundTrip.Store(int64(p.lag.roundTrips.addSample(now, roundTrip)))
	copy(p.lag.recentSamples[1:], p.lag.recentSamples[:])
	p.lag.recentSamples[0] = roundTrip
	p.lag.recentRoundTrip.Store(int64(slices.Min(p.lag.recentSamples[:])))
	p.lag.roundTripAt.Store(int64(now))
	t.observeReplyDelay(p, roundTrip, now)
	p.lag.jitter.observeRoundTrip(roundTrip)
	index := slices.IndexFunc(t.lag.links, func(link zoneLink) bool { return link.Zone == node.Zone })
	if index < 0 {
		index = len(t.lag.links)
		t.lag.links = append(t.lag.links, zoneLink{ZoneRoundTrip: wire.ZoneRoundTrip{Zone: node.Zone, Duration: roundTrip}, peer: from, lowestRoundTrip: roundTrip})
	}
	link := &t.lag.links[index]
	if link.measuredAt < t.lag.sampledAt || roundTrip < link.Duration {
		link.Duration, link.peer = roundTrip, from
	}
	link.measuredAt, link.lowestRoundTrip = now, min(link.lowestRoundTrip, roundTrip)
}

// GetLeastRoundTrip returns the fastest recent heartbeat to a node in another zone, or zero. Any goroutine may call it.
func (t *Tracker) GetLeastRoundTrip(node kv.NodeID) time.Duration {
	return time.Duration(t.getOrCreatePeer(node).lag.leastRoundTrip.Load())
}

// GetRecentRoundTrip is GetLeastRoundTrip, but follows a rise within recentRoundTripCount heartbeats. Any goroutine may call it.
func (t *Tracker) GetRecentRoundTrip(node kv.NodeID) time.Duration {
	return max(t.GetLeastRoundTrip(node), time.Duration(t.getOrCreatePeer(node).lag.recentRoundTrip.Load()))
}

// GetRenewalTime returns how long a valid promise from node may be in transit. That is GetRecentRoundTrip, but
// GetLeastRoundTrip once the recent promises have expired before their arrival. Any goroutine may call it.
func (t *Tracker) GetRenewalTime(node kv.NodeID) time.Duration {
	if roundTrip := t.GetRecentRoundTrip(node); roundTrip < leaseDuration {
		return roundTrip
	}
	return t.GetLeastRoundTrip(node)
}

// WatchRoundTrip is Watch and GetLeastRoundTrip, but returns zero instead of a result from before a pause of the heartbeats.
func (t *Tracker) WatchRoundTrip(node kv.NodeID, now time.Duration) time.Duration {
	t.Watch(node, now)
	if now-time.Duration(t.getOrCreatePeer(node).lag.roundTripAt.Load()) >= lagReportLifetime {
		return 0
	}
	return t.GetLeastRoundTrip(node)
}

// ObserveLag takes a sample of the wait for this node's loops and log, and reports
// whether IsSlow has changed for this node. busyLag is the part that its own load explains.
func (t *Tracker) ObserveLag(now, localLag, busyLag time.Duration) (hasChanged bool) {
	t.expireLagReports(now)
	currentPeakLag := t.computeCurrentPeakLag()
	t.updateCongestionDelay(currentPeakLag)
	lag := max(localLag, t.measureLinkLag(now))
	// The peak lag of a very slow disk decays between its syncs, although the next record waits for two of them again.
	getPeakLag := func(report *wire.LagReport) time.Duration {
		return max(report.PeakLag, computeSyncWait(report.TypicalSyncDuration))
	}
	peerPeakLag := max(t.computeUpperQuartile(getPeakLag, lag), currentPeakLag)
	t.lag.peerPeakLag = max(t.computeUpperQuartile(getPeakLag, 0), currentPeakLag)
	hasChanged = t.lag.observeSample(now, lag, lagMargin+t.config.ToleratedStall+max(busyLag+lagFactor*peerPeakLag, t.GetCongestionDelay()))
	if hasChanged {
		t.getOrCreatePeer(t.config.NodeID).lag.isSlow.Store(t.lag.isSlow)
		t.config.OnChange()
	}
	if now >= t.lag.nextNeighborReportAt {
		t.lag.nextNeighborReportAt = now + neighborReportInterval
		t.sendNeighborReports()
	}
	return hasChanged
}

// computeUpperQuartile covers the reports from the other zones. A third of the nodes may lead while the
// others only follow, and those are the ones to compare with. Without a report, it returns
// own, so that no sample is excessive.
func (t *Tracker) computeUpperQuartile(getValue func(*wire.LagReport) time.Duration, own time.Duration) time.Duration {
	var values []time.Duration
	for _, report := range t.listLagReports(false) {
		values = append(values, getValue(report))
	}
	if len(values) == 0 {
		return own
	}
	slices.Sort(values)
	return values[len(values)*3/4]
}

func (t *Tracker) expireLagReports(now time.Duration) {
	for p := range t.iteratePeers() {
		if p.lag.report != nil && now-p.lag.reportedAt >= lagReportLifetime {
			p.lag.report = nil
			t.setPeerSlowness(&p.lag, &wire.LagReport{})
		}
	}
}

// listLagReports returns the reports from this node's zone, or from the others.
func (t *Tracker) listLagReports(isNeighbor bool) (reports []*wire.LagReport) {
	for p := range t.iteratePeers() {
		if p.lag.report != nil && p.lag.isNeighbor == isNeighbor {
			reports = append(reports, p.lag.report)
		}
	}
	return reports
}

// measureLinkLag returns the part of the round-trip time to every other zone that
// distance does not explain. The distance is what the neighbors measure, or without
// any, the lowest time of this run. It explains no part of a time above maxLeaseRoundTrip.
func (t *Tracker) measureLinkLag(now time.Duration) time.Duration {
	var lags []time.Duration
	neighborReports := t.listLagReports(true)
	for _, link := range t.lag.links {
		if now-link.measuredAt >= lagReportLifetime {
			continue
		}
		if link.Duration > maxLeaseRoundTrip {
			lags = append(lags, link.Duration)
			continue
		}
		var distances []time.Duration
		for _, report := range neighborReports {
			for _, roundTrip := range report.RoundTrips {
				if roundTrip.Zone == link.Zone {
					distances = append(distances, roundTrip.Duration)
				}
			}
		}
		lags = append(lags, link.Duration-computeMedian(distances, link.lowestRoundTrip))
	}
	if len(lags) == 0 {
		return 0
	}
	return slices.Min(lags)
}

// sendNeighborReports reports to the next nodes of this zone, in cyclic directory order.
func (t *Tracker) sendNeighborReports() {
	nodes := t.directory.Nodes
	ownIndex := slices.IndexFunc(nodes, func(node directory.Node) bool { return node.ID == t.config.NodeID })
	for offset, sentCount := 1, 0; offset < len(nodes) && sentCount < neighborCount; offset++ {
		if node := &nodes[(ownIndex+offset)%len(nodes)]; !node.Retired && t.isInOwnZone(node) {
			t.SendLagReport(node.ID)
			sentCount++
		}
	}
}

// computeMedian sorts samples and returns their upper median, or fallback if there are none.
func computeMedian(samples []time.Duration, fallback time.Duration) time.Duration {
	if len(samples) == 0 {
		return fallback
	}
	slices.Sort(samples)
	return samples[len(samples)/2]
}
