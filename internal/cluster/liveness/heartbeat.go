package liveness

import (
	"cmp"
	"iter"
	"math"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// wallSampleLifetime is how long a peer's wall clock reading is used.
	wallSampleLifetime = 3 * reportInterval
	// wallTolerance is how far cluster time may lead wall time before it slows.
	wallTolerance = 50 * time.Millisecond
	// maxPhaseStep is the most that one heartbeat interval is changed to align it.
	maxPhaseStep = 2 * time.Millisecond
	// slewPerHeartbeat slows cluster time by 1%.
	slewPerHeartbeat = heartbeatInterval / 100
)

// exchange is the heartbeat state of one peer. Times are monotonic.
type exchange struct {
	promiseExpiry  time.Duration
	grantedCeiling hlc.Timestamp
	// isLeader is from the peer's latest heartbeat.
	isLeader bool
	// awaitingResponseSince is when the first heartbeat after repliedAt was sent, or zero.
	awaitingResponseSince time.Duration
	// heartbeatSentAt is that of the latest periodic heartbeat, and dataSeenAt the latest of their times at which hasSentData was set.
	heartbeatSentAt, dataSeenAt time.Duration
	// silentSince is when the heartbeat after the latest answered one was due.
	silentSince time.Duration
	// probedUntil is set by probeSilentZone and probeIsolation, and cleared by a response.
	probedUntil time.Duration
	// repliedAt is when the last reply arrived, and heartbeatAt the time.Duration of the last heartbeat.
	repliedAt        time.Duration
	heartbeatAt      atomic.Int64
	nextClockProbeAt time.Duration
	// hasRunWhileDecommissioning is set if the directory had the peer's decommission at its last heartbeat.
	hasRunWhileDecommissioning atomic.Bool
	// heartbeatArrivedAt also counts the heartbeats that this node has ignored.
	heartbeatArrivedAt time.Duration
	// wallOffset is the peer's wall clock minus this node's monotonic clock.
	wallOffset time.Duration
}

type schedule struct {
	directory       *directory.Directory
	nextHeartbeatAt time.Duration
	// resumedAt is the end of this node's latest stall. Frames that arrived before may still be unread.
	resumedAt        time.Duration
	nextReportAt     time.Duration
	nextZoneProbeAt  time.Duration
	nextDiscoveryAt  time.Duration
	discoveryIndex   int
	epochCount       uint32
	requestedCeiling hlc.Timestamp
	// wallLead is how far cluster time was ahead of the fastest wall clock at the latest heartbeat.
	wallLead time.Duration
	// smallStepLead is the part of it that failovers may have caused.
	smallStepLead time.Duration
	// unabsorbedLead bounds the steps that cluster time has yet to absorb, whichever wall clock is right.
	unabsorbedLead time.Duration
	// otherZoneRepliedAt is when the latest reply from another zone arrived, and uncomparedUntil the latest heartbeat that followed none within suspicionTimeout.
	otherZoneRepliedAt, uncomparedUntil time.Duration
	// isolationProbedSince is set while each other zone has an overdue peer. A responding peer renews it, and this node's stalls postpone it.
	isolationProbedSince time.Duration
	// syncPendingSince is when the oldest ceiling that is not durable was requested.
	syncPendingSince time.Duration
	// announcedQuarantines are the nodes of the recent calls of AnnounceQuarantine.
	announcedQuarantines []kv.NodeID
	abandonedNodes       []kv.NodeID
}

func (t *Tracker) iteratePeers() iter.Seq[*peer] {
	return func(yield func(*peer) bool) {
		for id := range t.highestPeerID.Load() + 1 {
			if p := t.peers[id].Load(); p != nil && p.id != t.config.NodeID && !yield(p) {
				return
			}
		}
	}
}

// SetDirectory must be called before Tick and after each change.
func (t *Tracker) SetDirectory(d *directory.Directory) {
	t.directory = d
	maxRetention := max(d.Settings.HistoryRetention, d.Settings.OutcomeRetention, d.Settings.ChangeRetention)
	for _, hold := range d.Maintenance.HistoryHolds {
		maxRetention = max(maxRetention, hold.Duration)
	}
	for _, rule := range d.ExpiryRules {
		maxRetention = max(maxRetention, rule.Age)
	}
	t.stepDetector.setMaxRetention(maxRetention)
	if t.synchronized.Load() {
		t.updateAbandonmentHorizon()
	}
}

// Tick sends heartbeats and ends expired promises. It returns its next due time.
func (t *Tracker) Tick(now time.Duration) time.Duration {
	changed := false
	if now >= t.nextHeartbeatAt {
		t.observeOwnStall(now)
		t.observeHeartbeatDelay(now, now-t.nextHeartbeatAt)
		// All nodes send at the same cluster time, so an idle node wakes up once for
		// its peers' heartbeats instead of once for each.
		phase := (time.Duration(t.config.Clock.Peek().Microseconds())*time.Microsecond + heartbeatInterval/2) % heartbeatInterval
		t.nextHeartbeatAt = now + heartbeatInterval - min(max(phase-heartbeatInterval/2, -maxPhaseStep), maxPhaseStep)
		t.followWallClocks(now, slewPerHeartbeat)
		t.raiseOwnCeiling(now)
		t.probeSilentZone(now)
		t.probeIsolation(now)
		changed = t.sendHeartbeats(now)
		t.sendDiscoveryHeartbeats(now)
		t.requestRunFences(now)
		t.sendClockProbes(now)
		t.expireQuarantineNotices(now)
		t.expirePreparations(now)
		t.separateSilentContacts(now)
		t.isolated.Store(t.detectIsolation(now))
	}
	due := min(t.nextHeartbeatAt, t.reportSilentPeers(now))
	t.publishFailedNodes(now)
	for p := range t.iteratePeers() {
		if p.promisedEpoch.Load() == 0 {
			continue
		}
		if now >= p.promiseExpiry {
			t.withdrawPromise(p)
			changed = true
		} else {
			due = min(due, p.promiseExpiry)
		}
	}
	t.renewPromisesIfStepped(now)
	if changed {
		t.config.OnChange()
	}
	return due
}

func (t *Tracker) sendHeartbeats(now time.Duration) (changed bool) {
	if now >= t.nextReportAt || !t.synchronized.Load() {
		t.nextReportAt = now + reportInterval
		for _, replica := range t.directory.Groups[kv.SystemGroupID].Replicas {
			if p := t.getOrCreatePeer(replica.Node()); p.id != t.config.NodeID && !p.isMonitored(now) {
				t.sendHeartbeat(p, now)
			}
		}
	}
	congestionDelay := t.GetCongestionDelay()
	for p := range t.iteratePeers() {
		if p.hasSentData.Swap(false) {
			p.dataSeenAt = now
		}
		isMonitored, hasSentData := p.isMonitored(now), p.dataSeenAt != 0 && now-p.dataSeenAt <= congestionDelay
		p.isQuiet.Store(isMonitored && !hasSentData)
		if t.isRetiredAndSuspected(p) {
			continue
		}
		if !isMonitored {
			p.awaitingResponseSince = 0
			p.hasFailed.Store(false)
			p.suspected.Store(false)
			continue
		}
		isOnlyWatched := p.replicaCount.Load() == 0 && p.probedUntil <= now
		if isOnlyWatched && hasSentData && p.awaitingResponseSince == 0 && p.hasReplied(now, busyWatchInterval) && !p.suspected.Load() {
			continue
		}
		if p.hasAwaitedResponse(now, suspicionTimeout+congestionDelay+t.config.ToleratedStall) && !p.suspected.Swap(true) {
			changed = true
		}
		if isOnlyWatched && now-p.heartbeatSentAt < min(congestionDelay, busyWatchInterval) {
			continue
		}
		p.awaitingResponseSince, p.heartbeatSentAt = cmp.Or(p.awaitingResponseSince, now), now
		t.sendHeartbeat(p, now)
	}
	return changed
}

// isRetiredAndSuspected reports whether p has retired and stopped responding. It gets no more heartbeats, because each
// failed dial would extend its watch. It stays suspected, because routers take any other peer for healthy.
func (t *Tracker) isRetiredAndSuspected(p *peer) bool {
	if !p.suspected.Load() || p.replicaCount.Load() > 0 {
		return false
	}
	node := t.directory.FindNode(p.id)
	return node != nil && node.Retired
}

func (p *peer) isMonitored(now time.Duration) bool {
	return p.replicaCount.Load() > 0 || max(time.Duration(p.watchedUntil.Load()), p.probedUntil) > now
}

// hasAwaitedResponse rounds to the nearest heartbeat. A timeout is a multiple of their interval, so
// a heartbeat that is slightly early would otherwise add a whole one.
func (p *peer) hasAwaitedResponse(now, timeout time.Duration) bool {
	return p.awaitingResponseSince != 0 && now-p.awaitingResponseSince >= timeout-heartbeatInterval/2
}

func (p *peer) hasReplied(now, within time.Duration) bool {
	return p.repliedAt != 0 && now-p.repliedAt < within
}

func (t *Tracker) sendHeartbeat(p *peer, now time.Duration) {
	if t.mustStaySilent(now) {
		return
	}
	heartbeat := &wire.Heartbeat{Run: t.run, SentAt: now, DirectoryVersion: t.directory.Version, QuarantinedNodes: t.announcedQuarantines, AbandonedNodes: t.abandonedNodes}
	heartbeat.ContinuedRun, heartbeat.IsLeader = t.getContinuedRun(p), t.leaderCount.Load() > 0
	// A node that hears no replies, or only after their promises have expired, asks for none. Otherwise a
	// one-way partition or a slow link would keep its followers from electing a leader that can serve.
	hasTimelyReplies := p.hasReplied(now, suspicionTimeout) && t.GetLeastRoundTrip(p.id) < leaseDuration
	isYielding := t.isExpiringLeases(now) || (t.isStalled(now) && t.canFollowersElect())
	if p.replicaCount.Load() > 0 && hasTimelyReplies && !isYielding && !t.isDelayingRenewal(p, now) {
		heartbeat.Ceiling = t.config.Clock.Peek().Add(ceilingLead)
	}
	t.config.Send(p.id, heartbeat)
}

// withdrawPromise ends an epoch. The clock moves first, so that every vote that
// follows carries a timestamp above all reads that the peer served.
func (t *Tracker) withdrawPromise(p *peer) {
	t.config.Clock.Observe(p.grantedCeiling)
	p.promisedEpoch.Store(0)
	t.config.Metrics.Count(metrics.PromiseWithdrawn)
}

// HandleHeartbeat responds to a heartbeat, with a promise if it asks for one.
func (t *Tracker) HandleHeartbeat(from kv.NodeID, heartbeat *wire.Heartbeat) {
	now := t.config.ReadMonotonic()
	p := t.getOrCreatePeer(from)
	p.heartbeatArrivedAt = now
	if t.mustStaySilent(now) {
		return
	}
	isAdmitted := t.admitRun(p, heartbeat.Run, heartbeat.ContinuedRun)
	reply := &wire.HeartbeatReply{
		RunID: heartbeat.Run.ID, SentAt: heartbeat.SentAt, KnownRun: p.getRun(), ContinuedRun: t.getContinuedRun(p),
		ClockStep:         t.GetClockStep(),
		StoragePressure:   t.GetStoragePressure(t.config.NodeID),
		MaxGroupLockBytes: t.GetMaxGroupLockBytes(t.config.NodeID),
		WallMicroseconds:  t.config.ReadWallClock().UnixMicro(),
		Run:               t.run, DirectoryVersion: t.directory.Version, AbandonedNodes: t.abandonedNodes,
	}
	if isAdmitted {
		p.heartbeatAt.Store(int64(now))
		sender := t.directory.FindNode(from)
		p.hasRunWhileDecommissioning.Store(sender != nil && sender.State == directory.NodeDecommissioning)
		reply.IsKnownRunDurable = t.IsRunDurable(from, heartbeat.Run.ID)
		p.isLeader = heartbeat.IsLeader
		for _, node := range heartbeat.QuarantinedNodes {
			t.markQuarantined(node, now)
		}
		if heartbeat.Ceiling != 0 {
			t.grantPromise(p, heartbeat.Ceiling, now)
			reply.Epoch, reply.Ceiling = p.promisedEpoch.Load(), p.grantedCeiling
		}
	}
	t.config.Send(from, reply)
}

func (t *Tracker) grantPromise(p *peer, ceiling hlc.Timestamp, now time.Duration) {
	t.raiseCeiling(ceiling, now)
	p.promiseExpiry = now + promiseDuration + t.GetCongestionDelay()
	p.grantedCeiling = max(p.grantedCeiling, min(ceiling, t.GetDurableCeiling()))
	if p.promisedEpoch.Load() == 0 {
		// The incarnation makes the epoch unique across restarts without a sync.
		t.epochCount++
		p.promisedEpoch.Store(uint64(t.run.Incarnation)<<32 | uint64(t.epochCount))
	}
}

// HandleReply records a peer's response to a heartbeat of this run.
func (t *Tracker) HandleReply(from kv.NodeID, reply *wire.HeartbeatReply) {
	if reply.RunID != t.run.ID {
		return
	}
	now := t.config.ReadMonotonic()
	p := t.getOrCreatePeer(from)
	if reply.KnownRun.ID != t.run.ID {
		t.handleUnacceptedRun(p, reply.KnownRun, now)
		return
	}
	if !t.admitRun(p, reply.Run, reply.ContinuedRun) {
		// The replier may send no heartbeat to this node, and would then never learn which run it has to continue.
		t.config.Send(from, &wire.HeartbeatReply{RunID: reply.Run.ID, KnownRun: p.getRun(), Run: t.run, AbandonedNodes: t.abandonedNodes})
		return
	}
	wasSilent := !p.hasReplied(now, suspicionTimeout)
	p.repliedAt, p.awaitingResponseSince, p.probedUntil = now, 0, 0
	p.maxGroupLockBytes.Store(reply.MaxGroupLockBytes)
	t.setPeerStoragePressure(p, reply.StoragePressure)
	p.wallOffset = time.Duration(reply.WallMicroseconds)*time.Microsecond - now
	if !t.synchronized.Load() {
		t.followWallClocks(now, 0)
	}
	t.mergeClockStep(reply.ClockStep)
	t.HandleClockEcho(from, wire.ClockEcho{RunID: reply.RunID, SentAt: reply.SentAt})
	t.observeContact(p, reply.SentAt, now)
	t.recordRunFence(p, reply)
	p.hasFailed.Store(false)
	changed := p.suspected.Swap(false)
	changed = !p.verified.Swap(true) || changed
	if previous := t.GetSupport(from); reply.Epoch != 0 && reply.SentAt+leaseDuration > previous.Expiry {
		support := &Support{Epoch: reply.Epoch, Expiry: reply.SentAt + leaseDuration, Ceiling: reply.Ceiling, Since: previous.Since}
		if support.Epoch != previous.Epoch || previous.Expiry <= now {
			support.Since, changed = now, true
		}
		p.support.Store(support)
	}
	if wasSilent && p.replicaCount.Load() > 0 {
		t.sendHeartbeat(p, now)
	}
	if changed {
		t.config.OnChange()
	}
}

// ReportConnectionLost suspects node until it responds to a heartbeat.
func (t *Tracker) ReportConnectionLost(node kv.NodeID, now time.Duration) {
	t.Watch(node, now)
	if !t.getOrCreatePeer(node).suspected.Swap(true) {
		t.config.OnChange()
	}
}

// GetLastHeartbeatTime returns when the last heartbeat from node arrived, or zero. It is safe for any goroutine.
func (t *Tracker) GetLastHeartbeatTime(node kv.NodeID) time.Duration {
	return time.Duration(t.getOrCreatePeer(node).heartbeatAt.Load())
}

// HasRunWhileDecommissioning reports whether a heartbeat from node has followed the start of its decommission. It is safe for any goroutine.
func (t *Tracker) HasRunWhileDecommissioning(node kv.NodeID) bool {
	return t.getOrCreatePeer(node).hasRunWhileDecommissioning.Load()
}

// HasEverReplied reports whether node has replied to a heartbeat of this run.
func (t *Tracker) HasEverReplied(node kv.NodeID) bool { return t.getOrCreatePeer(node).repliedAt != 0 }

// followWallClocks advances cluster time to the slowest of this node's wall
// clock and those of its peers in other zones, so no single clock or zone can
// drag it ahead. It slows cluster time while that is ahead of them all.
func (t *Tracker) followWallClocks(now, slew time.Duration) {
	slowest, fastest := time.Duration(math.MaxInt64), time.Duration(math.MinInt64)
	ownZone := t.directory.FindNode(t.config.NodeID).Zone
	if now-t.otherZoneRepliedAt > suspicionTimeout {
		t.uncomparedUntil = now
	}
	for p := range t.iteratePeers() {
		if node := t.directory.FindNode(p.id); node != nil && node.Zone != ownZone && p.hasReplied(now, wallSampleLifetime) {
			t.otherZoneRepliedAt = max(t.otherZoneRepliedAt, p.repliedAt)
			slowest, fastest = min(slowest, p.wallOffset+now), max(fastest, p.wallOffset+now)
		}
	}
	if slowest > fastest {
		return
	}
	own := time.Duration(t.config.ReadWallClock().UnixNano())
	t.config.Clock.Observe(hlc.MakeTimestamp(uint64(max(0, min(slowest, own).Microseconds())), 0))
	t.wallLead = getUnixTime(t.config.Clock.Peek()) - max(fastest, own)
	t.GetClockStep()
	t.smallStepLead = t.stepDetector.limitSmallStepLead(t.wallLead)
	if t.wallLead <= wallTolerance {
		slew = 0
	}
	t.updateUnabsorbedLead(getUnixTime(t.config.Clock.Peek())-min(slowest, own), slew)
	t.config.Clock.LowerOffset(slew)
	t.updateAbandonmentHorizon()
	t.synchronized.Store(true)
}
