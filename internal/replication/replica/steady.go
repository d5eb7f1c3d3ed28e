package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A replica's limit of entries per steady period doubles whenever a period reaches
// it. Starting low makes every short test cross the limit; the maximum bounds the
// duration of a replay.
const minSteadyEntryCount, maxSteadyEntryCount = 2, 256

// steadyPeriod is a sequence of appends that the Raft library has not seen yet.
// The package documentation has the invariants, S1 to S5.
type steadyPeriod struct {
	// leader is zero outside a period.
	leader kv.ReplicaID
	// firstIndex and lastIndex are the bounds of the log as the library knows it.
	firstIndex, lastIndex uint64
	// byteCount is the data size of the entries after lastIndex.
	byteCount int
	// syncedIndex is zero, or an entry of this term that is durable here.
	syncedIndex uint64
	// peers has a leader's followers.
	peers       []steadyPeer
	isReplaying bool
}

type steadyPeer struct {
	id         kv.ReplicaID
	matchIndex uint64
	// isPaused is set if the library sends no entries until the follower responds.
	isVoter, isPaused bool
}

func (r *Replica) isSteady() bool { return r.steady.leader != 0 }

// replayAndGetRaft returns the library's node, with every event of the steady period.
func (r *Replica) replayAndGetRaft() *raft.RawNode {
	if r.isSteady() {
		if r.leadership != nil {
			r.context.Metrics.Count(metrics.SteadyLeaderInterrupted)
		} else {
			r.context.Metrics.Count(metrics.SteadyFollowerInterrupted)
		}
		r.endSteadyPeriod()
	}
	return r.rawNode
}

func (r *Replica) beginSteadyPeriod(leader kv.ReplicaID, syncedIndex uint64) {
	r.steady = steadyPeriod{leader: leader, firstIndex: r.log.GetCompactedIndex() + 1, lastIndex: r.log.GetLastIndex(), syncedIndex: syncedIndex, peers: r.steady.peers}
}

// reserveSteadyCapacity ends a period that cannot take the entries, and reports
// whether any period can. A period fits one append message of the library.
func (r *Replica) reserveSteadyCapacity(entryCount, byteCount int) bool {
	limit := max(r.steadyEntryLimit, minSteadyEntryCount)
	if r.isSteady() && (int(r.log.GetLastIndex()-r.steady.lastIndex)+entryCount > limit || r.steady.byteCount+byteCount > maxAppendBytes/2) {
		r.context.Metrics.Count(metrics.SteadyPeriodFilled)
		r.steadyEntryLimit = min(2*limit, maxSteadyEntryCount)
		r.endSteadyPeriod()
	}
	return entryCount <= maxSteadyEntryCount && byteCount <= maxAppendBytes/2
}

func (r *Replica) tryBeginLeaderPeriod() bool {
	if l := r.leadership; l.transferDeadline != 0 || l.proposedVoters != nil || r.membership.isJoint() || r.rawNode.HasReady() {
		return false
	}
	lastIndex, syncedIndex, isStable := r.log.GetLastIndex(), uint64(0), true
	r.steady.peers = r.steady.peers[:0]
	r.rawNode.WithProgress(func(rawID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id := kv.ReplicaID(rawID)
		if id == r.id {
			syncedIndex = progress.Match
			return
		}
		isStreaming := progress.State == tracker.StateReplicate && progress.Next == lastIndex+1 && lastIndex-progress.Match < maxInflightAppends
		isStable = isStable && (isStreaming || progress.IsPaused())
		r.steady.peers = append(r.steady.peers, steadyPeer{id: id, matchIndex: progress.Match, isVoter: !progress.IsLearner, isPaused: progress.IsPaused()})
	})
	if isStable {
		r.beginSteadyPeriod(r.id, syncedIndex)
	}
	return isStable
}

// trySteadyProposal appends an entry of the leaseholder and sends it to the followers.
func (r *Replica) trySteadyProposal(data []byte) bool {
	if !r.reserveSteadyCapacity(1, len(data)) || (!r.isSteady() && !r.tryBeginLeaderPeriod()) {
		return false
	}
	lastIndex, entries := r.log.GetLastIndex(), r.host.proposedEntry[:]
	entries[0] = wire.RaftEntry{Term: r.term, Index: lastIndex + 1, Data: data}
	r.appendSteadyEntries(entries, len(data))
	for _, peer := range r.steady.peers {
		if !peer.isPaused {
			r.host.outgoing = wire.Raft{
				Type: uint8(raftpb.MsgApp), From: r.id, To: peer.id, Term: r.term, LogTerm: r.term, Index: lastIndex, Commit: r.commitIndex, Entries: entries,
			}
			r.sendOutgoing()
		}
	}
	clear(entries)
	return true
}

// trySteadyStep reports whether it has handled the message in place of the library.
func (r *Replica) trySteadyStep(message *wire.Raft) bool {
	if message.GetType() == raftpb.MsgApp {
		return r.trySteadyAppend(message)
	}
	if message.GetType() != raftpb.MsgAppResp || r.steady.leader != r.id || message.Term != r.term || message.Reject || message.Index > r.log.GetLastIndex() {
		return false
	}
	index := slices.IndexFunc(r.steady.peers, func(peer steadyPeer) bool { return peer.id == message.From && !peer.isPaused })
	if index < 0 {
		return false
	}
	r.steady.peers[index].matchIndex = max(r.steady.peers[index].matchIndex, message.Index)
	r.advanceSteadyCommit()
	return true
}

func (r *Replica) trySteadyAppend(message *wire.Raft) bool {
	byteCount := 0
	for _, entry := range message.Entries {
		if byteCount += len(entry.Data); entry.Type != raftpb.EntryNormal {
			return false
		}
	}
	// Validate has checked that the terms of the entries are between LogTerm and Term.
	if len(message.Entries) == 0 || message.Term != r.term || message.LogTerm != r.term || r.role != raft.StateFollower ||
		!r.reserveSteadyCapacity(len(message.Entries), byteCount) {
		return false
	}
	if r.drainReady(); message.Index != r.log.GetLastIndex() {
		return false
	}
	if !r.isSteady() && r.getEntryTerm(message.Index) == r.term && r.log.GetMembershipIndex() <= r.appliedIndex && !r.receiver.isInstalling {
		r.beginSteadyPeriod(message.From, 0)
	}
	if r.steady.leader != message.From {
		return false
	}
	r.commitIndex = max(r.commitIndex, min(message.Commit, message.Index+uint64(len(message.Entries))))
	r.appendSteadyEntries(message.Entries, byteCount)
	r.markApplicable(min(r.commitIndex, r.steady.syncedIndex))
	return true
}

func (r *Replica) appendSteadyEntries(entries []wire.RaftEntry, byteCount int) {
	r.steady.byteCount += byteCount
	r.log.AppendEntries(entries)
	r.appendRecord(entries)
	r.unsyncedCount++
	r.host.unsynced = append(r.host.unsynced, unsyncedResponses{
		replica: r, position: r.logPosition, leader: r.steady.leader, steadyEnd: logEnd{term: r.term, index: r.log.GetLastIndex()},
	})
}

// acknowledgeSteadyEntries runs when the entries that a period appended are durable through end.
func (r *Replica) acknowledgeSteadyEntries(leader kv.ReplicaID, end logEnd) {
	if !r.isSteady() || end.term != r.term {
		// These are the responses that the replay has discarded.
		r.context.Metrics.Count(metrics.SteadyEntrySyncedLate)
		r.deliverResponses([]*raftpb.Message{makeAppendResponse(r.id, leader, end), r.makeStorageResponse(end)})
		return
	}
	if r.steady.syncedIndex = end.index; leader == r.id {
		r.sendDirectAcks(end.index)
		r.advanceSteadyCommit()
		r.ScheduleFlush()
		return
	}
	r.observeSynced(end.index)
	r.host.outgoing = wire.Raft{Type: uint8(raftpb.MsgAppResp), From: r.id, To: leader, Term: r.term, Index: end.index}
	r.sendOutgoing()
	r.markApplicable(min(r.commitIndex, end.index))
}

// advanceSteadyCommit commits the highest entry that a majority of the voters has synced.
func (r *Replica) advanceSteadyCommit() {
	indexes := append(make([]uint64, 0, 4), r.steady.syncedIndex)
	for _, peer := range r.steady.peers {
		if peer.isVoter {
			indexes = append(indexes, peer.matchIndex)
		}
	}
	slices.Sort(indexes)
	r.commitIndex = max(r.commitIndex, indexes[(len(indexes)-1)/2])
	r.markApplicable(min(r.commitIndex, r.steady.syncedIndex))
}
