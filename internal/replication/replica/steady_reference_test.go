package replica

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// referenceNode is the Raft library by itself, on the library's own storage. It gets
// every input of one replica, so it defines what the replica's steady periods must do.
type referenceNode struct {
	*raft.RawNode
	storage *raft.MemoryStorage
	// entries starts at initialIndex+1, and is never compacted.
	entries []wire.RaftEntry
	// entryPositions has, by index, where each entry is in the replica's log.
	entryPositions map[uint64]raftlog.Position
	appliedIndex   uint64
	// unsynced has the responses to writes, in the order of the writes.
	unsynced []referenceResponses
	// batchEndPosition is the end of the replica's log after the previous batch of events. Syncs
	// end only there, so endPosition, which follows the writes of this batch, exceeds it by at most 1.
	batchEndPosition, endPosition raftlog.Position
	sent                          []*wire.Raft
}

type referenceResponses struct {
	position raftlog.Position
	messages []*raftpb.Message
}

const initialIndex = 1

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func newReferenceNode(id uint64, members membership) *referenceNode {
	n := &referenceNode{storage: raft.NewMemoryStorage(), entryPositions: map[uint64]raftlog.Position{}, appliedIndex: initialIndex}
	panicOnError(n.storage.ApplySnapshot(members.toSnapshot(initialIndex, 1)))
	panicOnError(n.storage.SetHardState(&raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(initialIndex))}))
	var err error
	n.RawNode, err = raft.NewRawNode(&raft.Config{
		ID: id, Storage: n.storage, Applied: initialIndex, HeartbeatTick: 1, ElectionTick: math.MaxInt32,
		PreVote: true, AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightBytes, Logger: raftLogger{},
	})
	panicOnError(err)
	return n
}

// stepMessage ignores the error for a message from a replica that has left the group.
func (n *referenceNode) stepMessage(message *raftpb.Message) { _ = n.Step(message) }

// adoptCommittedEntry gives the library the heartbeat that a replica derives from a vote request or its rejection.
func (n *referenceNode) adoptCommittedEntry(message *wire.Raft) {
	committed, status := message.GetCommittedEntry(), n.BasicStatus()
	isCommittedEntry := func(entry wire.RaftEntry) bool { return entry.Index == committed.Index && entry.Term == committed.Term }
	isNewChange := func(entry wire.RaftEntry) bool {
		return entry.Type == raftpb.EntryConfChangeV2 && entry.Index > status.GetCommit() && entry.Index <= committed.Index
	}
	if message.CanCarryCommittedEntry() && status.RaftState != raft.StateLeader && slices.ContainsFunc(n.entries, isCommittedEntry) && slices.ContainsFunc(n.entries, isNewChange) {
		n.stepMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(max(status.GetTerm(), message.GetSenderTerm())), Commit: &committed.Index})
	}
}

// confirmDurable delivers the responses to the writes through position.
func (n *referenceNode) confirmDurable(position raftlog.Position) {
	for len(n.unsynced) > 0 && n.unsynced[0].position <= position {
		responses := n.unsynced[0].messages
		n.unsynced = n.unsynced[1:]
		for _, message := range responses {
			if message.GetTo() == n.BasicStatus().ID {
				n.stepMessage(message)
			} else {
				n.recordSent(message)
			}
		}
	}
}

func (n *referenceNode) drainReady(durablePosition raftlog.Position) {
	for n.HasReady() {
		var committed *raftpb.Message
		ready := n.Ready()
		if ready.MustSync {
			n.endPosition = n.batchEndPosition + 1
		}
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				panicOnError(n.storage.Append(message.Entries))
				n.entries = replaceEntries(n.entries, wire.FromRaftEntries(message.Entries))
				for _, entry := range message.Entries {
					n.entryPositions[entry.GetIndex()] = n.endPosition
				}
				n.unsynced = append(n.unsynced, referenceResponses{n.endPosition, message.Responses})
				n.confirmDurable(durablePosition)
			case raftpb.MsgStorageApply:
				committed = message
			case raftpb.MsgSnap: // A replica streams it later, which this test omits.
			default:
				n.recordSent(message)
			}
		}
		if committed != nil {
			n.applyEntries(committed)
		}
	}
}

func (n *referenceNode) applyEntries(committed *raftpb.Message) {
	for _, entry := range committed.Entries {
		if n.appliedIndex = entry.GetIndex(); entry.GetType() == raftpb.EntryConfChangeV2 {
			change := &raftpb.ConfChangeV2{}
			panicOnError(proto.Unmarshal(entry.Data, change))
			n.endPosition = n.batchEndPosition + 1 // A replica syncs its commit index.
			if n.ApplyConfChange(change); n.BasicStatus().RaftState == raft.StateLeader {
				n.Tick() // A leader announces the commit with a heartbeat.
			}
		}
	}
	for _, response := range committed.Responses {
		n.stepMessage(response)
	}
}

func (n *referenceNode) recordSent(message *raftpb.Message) {
	sent := &wire.Raft{}
	if sent.SetRaftMessage(message); sent.To != 0 {
		n.sent = append(n.sent, sent)
	}
}

// replaceEntries returns a log that starts at initialIndex+1, with added in place of all from its first index on.
func replaceEntries(log, added []wire.RaftEntry) []wire.RaftEntry {
	if len(added) == 0 {
		return log
	}
	return append(log[:added[0].Index-initialIndex-1], added...)
}

// describeMessages returns what the messages tell their receivers, however it is divided among them.
// An append counts by its entries. Of the acknowledgements to one leader, only the highest counts.
func describeMessages(messages []*wire.Raft) (facts []string) {
	isAcknowledgement := func(m *wire.Raft) bool { return m.GetType() == raftpb.MsgAppResp && !m.Reject }
	for _, m := range messages {
		address := fmt.Sprintf("%v to=%d term=%d", m.GetType(), m.To.Node(), m.Term)
		switch {
		case m.GetType() == raftpb.MsgApp:
			previousTerm := m.LogTerm
			for _, entry := range m.Entries {
				facts, previousTerm = append(facts, fmt.Sprintf("%s previous_term=%d %s", address, previousTerm, describeEntry(entry))), entry.Term
			}
		case m.GetType() == raftpb.MsgHeartbeat:
			facts = append(facts, fmt.Sprintf("%s commit=%d", address, m.Commit))
		case m.CanCarryCommittedEntry(): // compareMessages checks that entry.
			facts = append(facts, fmt.Sprintf("%s index=%d log_term=%d reject=%t", address, m.Index, m.LogTerm, m.Reject))
		case !isAcknowledgement(m) || !slices.ContainsFunc(messages, func(other *wire.Raft) bool {
			return isAcknowledgement(other) && other.To == m.To && other.Term == m.Term && other.Index > m.Index
		}):
			facts = append(facts, fmt.Sprintf("%s index=%d log_term=%d reject=%t hint=%d", address, m.Index, m.LogTerm, m.Reject, m.RejectHint))
		}
	}
	slices.Sort(facts)
	return slices.Compact(facts)
}

// describeEntry relies on the threshold in the header, which differs between all proposals.
func describeEntry(entry wire.RaftEntry) string {
	return fmt.Sprintf("[index=%d term=%d %v bytes=%d header=%.12x]", entry.Index, entry.Term, entry.Type, len(entry.Data), entry.Data)
}
