package replica

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A leader acknowledges a Prepare when its entry is committed, which any two replicas achieve.
// It waits neither for its own sync nor for its apply. If the follower in the caller's zone
// has sent a direct acknowledgement, the leader's is redundant and waits for a frame that is
// sent anyway. If the other follower was faster, the leader waits briefly for that one, because
// each of two equal followers is the slower one for half of the entries.

// acknowledgementSender is a leader's state in the current term.
type acknowledgementSender struct {
	callerZones []callerZone
	// syncedIndex is the last entry of this term that is durable on the leader.
	syncedIndex uint64
	// followerDueAt is the earliest followerDueAt of the zones with committed entries, or zero.
	followerDueAt time.Duration
	// isAwaitingFollower is set while the replica is in Host.awaitingFollower.
	isAwaitingFollower bool
	message            wire.DirectAck
}

// callerZone has the leader's unsent acknowledgements for the callers in one zone.
type callerZone struct {
	name string
	acknowledgementQueue
	// undelegatedIndex is the last synced entry for which no direct acknowledgement was possible.
	undelegatedIndex uint64
	// followerDueAt ends the wait for the zone's follower. It stays in the past until that
	// follower has all committed entries, so a lagging one is awaited only once.
	followerDueAt time.Duration
}

func (r *Replica) getZone(id kv.NodeID) string {
	if node := r.context.Directory.FindNode(id); node != nil {
		return node.Zone
	}
	return ""
}

// findVoterInZone returns nil for the leader's own zone.
func (r *Replica) findVoterInZone(zone string) *follower {
	for _, id := range r.membership.Voters {
		if r.getZone(id.Node()) == zone {
			return r.findFollower(id)
		}
	}
	return nil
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
		l.callerZones[index].appendAll(entryIndex, acknowledgements[:count])
		acknowledgements = acknowledgements[count:]
	}
}

// acknowledgeCommittedEntries follows each change of the commit index or of a follower's progress.
func (r *Replica) acknowledgeCommittedEntries() {
	l := r.leadership
	l.followerDueAt = 0
	for index := range l.callerZones {
		if zone := &l.callerZones[index]; r.acknowledgeZone(zone) && (l.followerDueAt == 0 || zone.followerDueAt < l.followerDueAt) {
			l.followerDueAt = zone.followerDueAt
		}
	}
	if l.followerDueAt != 0 && !l.isAwaitingFollower {
		l.isAwaitingFollower, r.host.awaitingFollower = true, append(r.host.awaitingFollower, r)
	}
}

func (r *Replica) acknowledgeZone(zone *callerZone) (isAwaitingFollower bool) {
	committedCount, now := zone.countThrough(r.commitIndex), r.context.Now
	if committedCount == 0 && zone.followerDueAt == 0 {
		return false
	}
	f := r.findVoterInZone(zone.name)
	if f == nil || f.matchIndex >= r.commitIndex {
		zone.followerDueAt = 0
	}
	switch {
	case committedCount == 0:
	case f == nil || zone.entryIndexes[0] <= zone.undelegatedIndex || zone.entryIndexes[committedCount-1] > r.leadership.syncedIndex:
		r.sendAcknowledgements(zone, committedCount, false)
	case zone.followerDueAt != 0 && now >= zone.followerDueAt && f.matchIndex < zone.entryIndexes[committedCount-1]:
		r.context.Metrics.Add(metrics.LateFollowerAcknowledgement, uint64(committedCount))
		r.sendAcknowledgements(zone, committedCount, false)
	default:
		redundantCount := min(zone.countThrough(f.matchIndex), committedCount)
		r.sendAcknowledgements(zone, redundantCount, true)
		if isAwaitingFollower = redundantCount < committedCount; !isAwaitingFollower {
			zone.followerDueAt = 0
		} else if zone.followerDueAt == 0 || redundantCount > 0 {
			zone.followerDueAt = now + r.context.Pacing.GetFollowerWait()
		}
	}
	return isAwaitingFollower
}

func (r *Replica) sendAcknowledgements(zone *callerZone, count int, mayWait bool) {
	r.context.SendAcknowledgements(r.group, zone.acknowledgements[:count], mayWait)
	zone.removePrefix(count)
}

// endAcknowledgements redirects the callers of uncommitted entries, which may still take effect.
// Their routers would otherwise notice the new leader only by a timer.
func (r *Replica) endAcknowledgements() {
	for index := range r.leadership.callerZones {
		zone := &r.leadership.callerZones[index]
		r.sendAcknowledgements(zone, zone.countThrough(r.commitIndex), false)
		for _, acknowledgement := range zone.acknowledgements {
			r.context.Send(acknowledgement.Caller, wire.Envelope{Group: r.group, CallID: acknowledgement.CallID, Body: &wire.Redirect{}})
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
