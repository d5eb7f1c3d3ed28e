package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/liveness"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A leader acknowledges a Prepare when its entry is committed, which any two replicas achieve.
// It waits neither for its own sync nor for its apply. If the follower in the caller's zone
// has sent a direct acknowledgement, the leader's is redundant and waits for a frame that is
// sent anyway. If the other follower was faster, the leader waits briefly for that one, because
// each of two equal followers is the slower one for half of the entries. If that wait keeps
// expiring, the other follower also gets the zone's direct acknowledgements, which saves one of four hops.

const (
	// substitutionDelay is how long a follower is late for every entry before the other one acknowledges to its zone.
	substitutionDelay = 50 * time.Millisecond
	// The allowance for a follower's jitter rises by jitterStep with each late response, and falls by as much with
	// timelyCountPerLate timely ones. So about 2% of the entries cost the leader additional frames.
	jitterStep         = 250 * time.Microsecond
	timelyCountPerLate = 50
	maxJitterAllowance = 4 * time.Millisecond
	// A follower is distant if its round trip exceeds the other one's by minDistantExcess.
	minDistantExcess = 5 * time.Millisecond
	// nearestCallerLifetime is how long a caller limits the wait for a distant follower after its last request.
	nearestCallerLifetime = time.Second
)

// acknowledgementSender is a leader's state in the current term.
type acknowledgementSender struct {
	callerZones []callerZone
	// syncedIndex is the last entry of this term that is durable on the leader.
	syncedIndex uint64
	// observedCommitIndex is the commit index at the last acknowledgeCommittedEntries.
	observedCommitIndex uint64
	// tracedIndex is the last entry that any follower has acknowledged.
	tracedIndex uint64
	// followerDueAt is the earliest end of a wait for a follower, or zero.
	followerDueAt time.Duration
	// isAwaitingFollower is set while the replica is in Host.awaitingFollower.
	isAwaitingFollower bool
	hasDistantFollower bool
	message            wire.DirectAck
}

// callerZone has the leader's unsent acknowledgements for the callers in one zone.
type callerZone struct {
	name string
	acknowledgementQueue
	// delegate has the direct acknowledgements of the entries above undelegatedIndex that the leader has synced.
	delegate         kv.ReplicaID
	undelegatedIndex uint64
	// delegatedIndex is the last entry whose acknowledgements any follower has been sent.
	delegatedIndex uint64
	// callerRoundTrip is zero, or that of the nearest caller at measuredAt.
	callerRoundTrip, measuredAt time.Duration
}

// followerDelay measures how long after their commit a follower acknowledges entries.
type followerDelay struct {
	// awaitedIndex is zero, or a committed entry that the follower is to acknowledge by dueAt.
	awaitedIndex uint64
	dueAt        time.Duration
	// lateSince is zero, or the first of the latest successive dueAt that have passed.
	lateSince       time.Duration
	jitterAllowance time.Duration
}

// observeProgress takes the indexes after a batch of events, in which isNewCommit has raised commitIndex.
func (d *followerDelay) observeProgress(matchIndex, commitIndex uint64, isNewCommit bool, now, wait time.Duration) {
	switch {
	case d.awaitedIndex != 0:
		d.dueAt = min(d.dueAt, now+wait+d.jitterAllowance)
		isLate := now >= d.dueAt
		if isLate {
			d.lateSince = cmp.Or(d.lateSince, d.dueAt)
		}
		if matchIndex < d.awaitedIndex {
			return
		}
		if !isLate {
			d.lateSince = 0
		}
		d.awaitedIndex = 0
		if d.adjustJitterAllowance(isLate); isLate && !isNewCommit {
			return
		}
	case !isNewCommit:
		return
	case matchIndex >= commitIndex:
		d.adjustJitterAllowance(false)
	}
	if matchIndex >= commitIndex {
		d.lateSince = 0
	} else {
		d.awaitedIndex, d.dueAt = commitIndex, now+wait+d.jitterAllowance
	}
}

func (d *followerDelay) adjustJitterAllowance(isLate bool) {
	if isLate {
		d.jitterAllowance = min(d.jitterAllowance+jitterStep, maxJitterAllowance)
	} else {
		d.jitterAllowance = max(d.jitterAllowance-jitterStep/timelyCountPerLate, 0)
	}
}

func (d *followerDelay) isLagging(now time.Duration) bool {
	return d.lateSince != 0 && now-d.lateSince >= substitutionDelay
}

func (r *Replica) getZone(id kv.NodeID) string {
	if node := r.context.Directory.FindNode(id); node != nil {
		return node.Zone
	}
	return ""
}

// selectDelegates returns the follower in a zone, and the one whose direct acknowledgements should
// arrive first. Either may be zero.
func (r *Replica) selectDelegates(zone string) (local, fastest kv.ReplicaID) {
	// Two replicas must be a majority of every configuration in the log.
	if r.leadership.proposedVoters != nil || r.membership.isJoint() || zone == r.getZone(r.id.Node()) {
		return 0, 0
	}
	for _, id := range r.membership.Voters {
		if r.getZone(id.Node()) == zone {
			local = id
		}
		// A slow node may pause between its response to the leader and its direct acknowledgement.
		if f := r.findFollower(id); f != nil && !f.isLagging(r.context.Now) && r.context.Liveness.GetSlowness(id.Node()) == liveness.SlownessNone && (fastest == 0 || id == local) {
			fastest = id
		}
	}
	return local, fastest
}

func (r *Replica) queueAcknowledgements(entryIndex uint64, acknowledgements []wire.Acknowledgement) {
	l := r.leadership
	for len(acknowledgements) > 0 {
		caller, count := acknowledgements[0].Caller, 1
		for count < len(acknowledgements) && acknowledgements[count].Caller == caller {
			count++
		}
		name := r.getZone(caller)
		index := slices.IndexFunc(l.callerZones, func(zone callerZone) bool { return zone.name == name })
		if index < 0 {
			index, l.callerZones = len(l.callerZones), append(l.callerZones, callerZone{name: name})
		}
		if l.hasDistantFollower {
			r.measureCaller(&l.callerZones[index], caller)
		}
		l.callerZones[index].appendAll(entryIndex, acknowledgements[:count])
		acknowledgements = acknowledgements[count:]
	}
}

// measureCaller starts heartbeats to the caller, because only they measure a round trip.
func (r *Replica) measureCaller(zone *callerZone, caller kv.NodeID) {
	now := r.context.Now
	roundTrip := r.context.Liveness.WatchRoundTrip(caller, now)
	if roundTrip != 0 && (roundTrip <= zone.callerRoundTrip || now-zone.measuredAt >= nearestCallerLifetime) {
		zone.callerRoundTrip, zone.measuredAt = roundTrip, now
	}
}

// getZoneRoundTrip returns the round trip to the follower, or a shorter one to a caller in its zone.
// The difference is then a slow link, which the leader's own acknowledgement does not cross.
func (r *Replica) getZoneRoundTrip(f *follower) time.Duration {
	roundTrip := r.context.Liveness.GetLeastRoundTrip(f.id.Node())
	for index := range r.leadership.callerZones {
		if zone := &r.leadership.callerZones[index]; zone.callerRoundTrip != 0 && zone.name == r.getZone(f.id.Node()) {
			return min(roundTrip, zone.callerRoundTrip)
		}
	}
	return roundTrip
}

// WithdrawAcknowledgement implements leaseholder.Replica.
func (r *Replica) WithdrawAcknowledgement(lockTimestamp hlc.Timestamp) (acknowledgement wire.Acknowledgement, isWithdrawn bool) {
	for zoneIndex := range r.leadership.callerZones {
		zone := &r.leadership.callerZones[zoneIndex]
		index := wire.FindRecentAcknowledgement(zone.acknowledgements, lockTimestamp)
		if index >= 0 && zone.entryIndexes[index] > zone.delegatedIndex {
			acknowledgement = zone.acknowledgements[index]
			zone.removeRange(index, index+1)
			return acknowledgement, true
		}
	}
	return wire.Acknowledgement{}, false
}

// acknowledgeCommittedEntries follows each change of the commit index or of a follower's progress.
func (r *Replica) acknowledgeCommittedEntries() {
	l := r.leadership
	leastRoundTrip := time.Duration(math.MaxInt64)
	for _, f := range l.followers {
		leastRoundTrip = min(leastRoundTrip, r.context.Liveness.GetLeastRoundTrip(f.id.Node()))
	}
	l.hasDistantFollower = false
	for _, f := range l.followers {
		// A distant follower is not late for the callers in its zone.
		excess := r.context.Liveness.GetLeastRoundTrip(f.id.Node()) - leastRoundTrip
		if excess >= minDistantExcess {
			l.hasDistantFollower, excess = true, r.getZoneRoundTrip(f)-leastRoundTrip
		}
		wait := r.context.Pacing.GetFollowerWait() + max(excess, 0)
		f.observeProgress(f.matchIndex, r.commitIndex, r.commitIndex > l.observedCommitIndex, r.context.Now, wait)
	}
	r.traceCommit()
	l.observedCommitIndex, l.followerDueAt = r.commitIndex, 0
	for index := range l.callerZones {
		if dueAt := r.acknowledgeZone(&l.callerZones[index]); dueAt != 0 {
			l.followerDueAt = min(cmp.Or(l.followerDueAt, dueAt), dueAt)
		}
	}
	if l.followerDueAt != 0 && !l.isAwaitingFollower {
		l.isAwaitingFollower, r.host.awaitingFollower = true, append(r.host.awaitingFollower, r)
	}
}

// acknowledgeZone returns when its wait for the zone's delegate ends, or zero.
func (r *Replica) acknowledgeZone(zone *callerZone) (dueAt time.Duration) {
	count := zone.countThrough(r.commitIndex)
	if count == 0 {
		return 0
	}
	f, lastIndex := r.findFollower(zone.delegate), zone.entryIndexes[count-1]
	switch {
	case f == nil || zone.entryIndexes[0] <= zone.undelegatedIndex || lastIndex > r.leadership.syncedIndex:
		r.sendAcknowledgements(zone, count, false)
	case f.matchIndex >= lastIndex:
		r.sendAcknowledgements(zone, count, true)
	case r.context.Now >= f.dueAt:
		r.context.Metrics.Add(metrics.LateFollowerAcknowledgement, uint64(count))
		r.sendAcknowledgements(zone, count, false)
	default:
		r.sendAcknowledgements(zone, zone.countThrough(f.matchIndex), true)
		return f.dueAt
	}
	return 0
}

func (r *Replica) sendAcknowledgements(zone *callerZone, count int, mayWait bool) {
	r.traceFollowerWait(zone.acknowledgements[:count])
	r.context.SendAcknowledgements(r.group, zone.acknowledgements[:count], mayWait)
	zone.removeRange(0, count)
}

// endAcknowledgements redirects the callers of uncommitted entries, which may still take effect.
// Their routers would otherwise notice the new leader only by a timer.
func (r *Replica) endAcknowledgements() {
	for index := range r.leadership.callerZones {
		zone := &r.leadership.callerZones[index]
		r.sendAcknowledgements(zone, zone.countThrough(r.commitIndex), false)
		for _, acknowledgement := range zone.acknowledgements {
			r.context.RedirectAcknowledgement(r.group, &acknowledgement)
		}
	}
}

// endFollowerWaits schedules the replicas whose wait for a follower has expired.
func (h *Host) endFollowerWaits() {
	h.awaitingFollower = slices.DeleteFunc(h.awaitingFollower, func(r *Replica) bool {
		l := r.leadership
		if l == nil || r.isDestroyed {
			return true
		}
		if l.followerDueAt != 0 && h.context.Now >= l.followerDueAt {
			r.ScheduleFlush()
		}
		l.isAwaitingFollower = l.followerDueAt != 0
		return !l.isAwaitingFollower
	})
}

// LimitToFollowerWait returns deadline, or the earlier time at which a wait for a follower expires.
func (h *Host) LimitToFollowerWait(deadline time.Duration) time.Duration {
	for _, r := range h.awaitingFollower {
		if l := r.leadership; l != nil && !r.isDestroyed && l.followerDueAt != 0 {
			deadline = min(deadline, l.followerDueAt)
		}
	}
	return deadline
}
