package replica

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A leader suspends a follower whose store can take no more, for as long as the group commits without
// it. That follower gets no entry and no snapshot, but still the heartbeats on which the lease rests.
// Writes are refused or postponed only for a replica that the majority needs.

func (r *Replica) getStoragePressure(id kv.ReplicaID) wire.StoragePressure {
	return r.context.Liveness.GetStoragePressure(id.Node())
}

// getGroupPressure is getStoragePressure for a leader. It adds a backlog while the group's locks exceed what
// the disk can take at once, because large transactions can fill that before the node's next report arrives.
func (r *Replica) getGroupPressure(id kv.ReplicaID) wire.StoragePressure {
	pressure := r.getStoragePressure(id)
	if !r.hasLargeLocks() {
		return pressure
	}
	// The first comparison spares a disk with ample space the count of its groups.
	lockBytes := r.leaseholder.CountLockBytes()
	if lockBytes > int(r.context.Liveness.GetMaxGroupLockBytes(id.Node())) && lockBytes > r.getMaxBurstBytes(id) {
		return pressure | wire.PressureBacklog
	}
	return pressure
}

func (r *Replica) hasLargeLocks() bool {
	return r.leaseholder != nil && r.leaseholder.CountLockBytes() > maxCatchUpWindowBytes
}

// getMaxBurstBytes returns the size of the locks, or of the missed entries, that the disk of id can take at once.
// That is the group's share of a full disk, and otherwise the shares of all the node's groups.
func (r *Replica) getMaxBurstBytes(id kv.ReplicaID) int {
	shareBytes, groupCount := int(r.context.Liveness.GetMaxGroupLockBytes(id.Node())), 0
	if shareBytes == 0 {
		return math.MaxInt // The node has not measured its disk.
	}
	if !r.getStoragePressure(id).IsDiskFull() {
		for index := range r.context.Directory.Groups {
			if r.context.Directory.Groups[index].FindReplica(id.Node()) != 0 {
				groupCount++
			}
		}
	}
	return max(shareBytes*max(groupCount, 1), maxCatchUpWindowBytes)
}

// suspendBeforeLargeLocks precedes a proposal, so that the Prepare that exceeds a follower's limit does not reach it.
func (r *Replica) suspendBeforeLargeLocks() {
	if r.hasLargeLocks() {
		r.updateSuspensions()
	}
}

// findStoragePressure returns the highest pressure among the voters that a commit needs, and its node.
func (r *Replica) findStoragePressure() (highest wire.StoragePressure, node kv.NodeID) {
	hasPressure := func(f *follower) bool { return r.getStoragePressure(f.id) != wire.PressureNone }
	if r.getStoragePressure(r.id) == wire.PressureNone && !slices.ContainsFunc(r.leadership.followers, hasPressure) {
		return wire.PressureNone, 0
	}
	r.updateSuspensions()
	hasSpace := r.hasSpaceForPuts()
	for _, id := range r.listAllVoters() {
		pressure, takesEntries := r.getStoragePressure(id), id == r.id || !r.findFollower(id).isSuspended
		if pressure.IsDiskFull() {
			// Only a full disk limits the locks. A mere backlog would postpone the Prepares that precede their release.
			pressure = r.getGroupPressure(id)
		}
		if !takesEntries {
			pressure = min(pressure, wire.PressureDiskExhausted) // Deletes do not reach its disk.
		}
		isNeeded := (pressure.IsDiskFull() && !hasSpace) || (pressure.ShouldSuspendAppends() && takesEntries)
		if r.isLiveReplica(id) && isNeeded && pressure > highest {
			highest, node = pressure, id.Node()
		}
	}
	return highest, node
}

// findLockLimit returns the lowest limit of the group's locks among the full disks that get its entries, and its node.
func (r *Replica) findLockLimit() (maxBytes int, node kv.NodeID) {
	maxBytes = math.MaxInt
	for _, id := range r.listAllVoters() {
		limit, takesEntries := int(r.context.Liveness.GetMaxGroupLockBytes(id.Node())), id == r.id || !r.findFollower(id).isSuspended
		if takesEntries && r.isLiveReplica(id) && r.getStoragePressure(id).IsDiskFull() && limit < maxBytes {
			maxBytes, node = limit, id.Node()
		}
	}
	return maxBytes, node
}

func (r *Replica) isLiveReplica(id kv.ReplicaID) bool { return id == r.id || r.isReachablePeer(id) }

// hasSpaceForPuts reports whether a live majority has disks that are not full.
func (r *Replica) hasSpaceForPuts() bool {
	return r.hasMajorities(func(id kv.ReplicaID) bool { return r.isLiveReplica(id) && !r.getStoragePressure(id).IsDiskFull() })
}

// updateSuspensions reports whether any follower is suspended.
func (r *Replica) updateSuspensions() (hasSuspended bool) {
	for _, f := range r.leadership.followers {
		if isSuspended := r.shouldSuspend(f); isSuspended != f.isSuspended {
			r.replayAndGetRaft().ReportUnreachable(uint64(f.id)) // The library then waits for a response to a heartbeat.
			if f.isSuspended = isSuspended; isSuspended {
				f.isCurrent, f.suspensionNotice = false, suspensionNotice{wasSuspended: true}
				r.context.Metrics.Count(metrics.FollowerSuspended)
			} else {
				r.resumeAppends(f)
			}
		}
		hasSuspended = hasSuspended || f.isSuspended
	}
	return hasSuspended
}

func (r *Replica) shouldSuspend(f *follower) bool {
	pressure := r.getGroupPressure(f.id)
	if !pressure.ShouldSuspendAppends() || r.group == kv.SystemGroupID {
		return false
	}
	// A group that refuses puts has little to send but deletes, which free the follower's disk too.
	isFollowing := (f.matchIndex > 0 && !f.isSuspended) || !r.isFarBehind(max(f.matchIndex, f.commitIndex), maxCatchUpWindowBytes)
	if pressure.IsDiskFull() && pressure < wire.PressureDiskDepleted && isFollowing && !r.hasSpaceForPuts() {
		return false
	}
	return !r.membership.hasVote(f.id) || !r.hasStalledEntries() && r.hasQuorum(func(other *follower) bool {
		// Of two followers with equal pressure, the one that already lags stays suspended.
		otherPressure := r.getGroupPressure(other.id)
		isPreferred := !otherPressure.ShouldSuspendAppends() || otherPressure < pressure || (f.isSuspended && otherPressure == pressure)
		return other != f && isPreferred && !other.isSuspended && !other.lacksEntries && r.isReachablePeer(other.id) && !r.isKnownLogOnly(other.id)
	})
}

func (r *Replica) resumeAppends(f *follower) {
	r.compactLogIfSpaceIsShort(f.id, f.matchIndex)
	r.sendRaftHeartbeat()
	r.activate()
}

// observeRejectedAppend precedes the library's step. Only a rejection tells a new leader how far a follower lags.
func (r *Replica) observeRejectedAppend(response *wire.Raft) {
	if r.leadership != nil && response.Reject && response.Term == r.term {
		r.compactLogIfSpaceIsShort(response.From, response.RejectHint)
	}
}

// compactLogIfSpaceIsShort makes a follower without disk space, whose log ends at lastIndex, get
// the state in place of many entries. It fetches their rows once it has space. A leader that lacks
// rows sends the entries, because the follower may be the only live replica that can hold the lease.
func (r *Replica) compactLogIfSpaceIsShort(id kv.ReplicaID, lastIndex uint64) {
	maxBytes := maxCatchUpWindowBytes
	if r.getStoragePressure(id) < wire.PressureDiskExhausted {
		maxBytes = r.getMaxBurstBytes(id)
	}
	if !r.lacksRows() && lastIndex >= r.log.GetCompactedIndex() && r.isFarBehind(lastIndex, maxBytes) {
		r.log.CompactThrough(r.appliedIndex)
	}
}

// isFarBehind reports whether a log that ends at lastIndex lacks over maxBytes of the applied entries, or a compacted one.
func (r *Replica) isFarBehind(lastIndex uint64, maxBytes int) bool {
	return lastIndex < r.log.GetCompactedIndex() ||
		(lastIndex < r.appliedIndex && lastIndex+uint64(countEntriesWithin(r.log.GetEntriesAfter(lastIndex), maxBytes)) < r.appliedIndex)
}

// isWithheld reports whether message is an append to a suspended follower, or a response that would cause one.
func (r *Replica) isWithheld(message *wire.Raft) bool {
	var f *follower
	switch {
	case r.leadership == nil:
	case message.GetType() == raftpb.MsgApp:
		f = r.findFollower(message.To)
	case message.GetType() == raftpb.MsgHeartbeatResp:
		f = r.findFollower(message.From)
	}
	return f != nil && f.isSuspended && message.Term == r.term
}

// lacksSpaceForState reports that a new replica must not receive its snapshot yet.
func (r *Replica) lacksSpaceForState() bool {
	return !r.membership.hasVote(r.id) && r.getStoragePressure(r.id).IsDiskFull()
}

// exceedsFreeSpace reports that the held locks of a state with stateBytes could fill the disk, which would end the node.
func (r *Replica) exceedsFreeSpace(stateBytes int) bool {
	return stateBytes > maxCatchUpWindowBytes && !r.host.config.Store.HasSpaceForCheckpoint(stateBytes)
}

// lacksSpaceForRows reports that the replica must keep its row gaps for now.
func (r *Replica) lacksSpaceForRows() bool {
	return r.lacksSpaceForState() || r.getStoragePressure(r.id).ShouldSuspendAppends()
}
