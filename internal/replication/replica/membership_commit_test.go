package replica

import (
	"flag"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

var (
	moveLastTerm   = flag.Uint64("move-last-term", 2, "the last term in the enumerated states of a move, at most 9")
	moveWriteCount = flag.Int("move-write-count", 0, "the number of writes in the enumerated states of a move")
)

// testGroup has the running replicas of a group, on a network without faults.
type testGroup []*replicaPair

func makeTestReplicaID(index int) kv.ReplicaID { return kv.MakeReplicaID(kv.NodeID(index+1), 1) }

func (l modelLog) makeEntries() (entries []wire.RaftEntry) {
	for offset := range l.countEntries() {
		term, kind := l.getEntry(offset)
		entry, change := wire.RaftEntry{Term: term, Index: initialIndex + 1 + uint64(offset)}, &raftpb.ConfChangeV2{Context: make([]byte, 8)}
		if kind == kindEnterJoint {
			change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
			change.Changes = append(change.Changes, makeChange(raftpb.ConfChangeAddNode, makeTestReplicaID(3)), makeChange(raftpb.ConfChangeRemoveNode, makeTestReplicaID(0)))
		}
		if kind != kindNormal {
			data, err := proto.Marshal(change)
			panicOnError(err)
			entry.Type, entry.Data = raftpb.EntryConfChangeV2, data
		}
		entries = append(entries, entry)
	}
	return entries
}

// startModelReplica returns a replica that has applied none of the entries of state, as after a restart.
func (nodes *testNodes) startModelReplica(index int, state modelReplica) *replicaPair {
	p := nodes.startReplicaPair(makeTestReplicaID(index), membership{
		Voters: []kv.ReplicaID{makeTestReplicaID(0), makeTestReplicaID(1), makeTestReplicaID(2)}, Learners: []kv.ReplicaID{makeTestReplicaID(3)},
	})
	p.stored.entries = state.log.makeEntries()
	p.log.AppendEntries(p.stored.entries)
	p.term, p.commitIndex = state.term, initialIndex+uint64(state.committedCount)
	p.vote = uint64(p.id) // The term has a leader already.
	p.rawNode = p.newRawNode()
	p.ScheduleFlush()
	return p
}

// takeDurableOutput syncs and applies all that the replica can, and returns its messages.
func (p *replicaPair) takeDurableOutput() (sent []*wire.Raft) {
	for p.isScheduled || p.unsyncedCount > 0 {
		p.host.Flush()
		p.host.ConfirmDurable(p.logPosition)
		p.applyBacklog()
	}
	sent, p.sent = p.sent, nil
	return sent
}

func (g testGroup) exchangeMessages() {
	for isBusy := true; isBusy; {
		isBusy = false
		for _, sender := range g {
			for _, message := range sender.takeDurableOutput() {
				if index := slices.IndexFunc(g, func(p *replicaPair) bool { return p.id == message.To }); index >= 0 {
					g[index].handleMessage(message)
					isBusy = true
				}
			}
		}
	}
}

// electLeader lets each voter campaign three times, which lets it learn the term and the configuration first.
// It reports whether one has committed an entry of a term above lastTerm.
func (g testGroup) electLeader(lastTerm uint64) bool {
	for _, p := range slices.Concat(g, g, g) {
		if p.membership.hasVote(p.id) {
			panicOnError(p.replayAndGetRaft().Campaign())
			p.observeRole()
			p.ScheduleFlush()
		}
		if g.exchangeMessages(); p.appliedTerm > lastTerm {
			return true
		}
	}
	return false
}

// checkFailover reports whether the survivors elect a leader and keep their committed entries. A term of zero marks the failed replica.
func (nodes *testNodes) checkFailover(survivors [testNodeCount]modelReplica, isApplied bool) bool {
	var group testGroup
	var committed []wire.EntryID
	var lastTerm uint64
	for index, state := range survivors {
		if state.term != 0 {
			p := nodes.startModelReplica(index, state)
			defer p.host.Close()
			group, lastTerm = append(group, p), max(lastTerm, state.term)
			committed = append(committed, wire.EntryID{Term: p.getEntryTerm(p.commitIndex), Index: p.commitIndex})
		}
	}
	if isApplied {
		group.exchangeMessages()
	}
	return group.electLeader(lastTerm) && !slices.ContainsFunc(group, func(p *replicaPair) bool {
		lacksEntry := func(entry wire.EntryID) bool {
			return entry.Index > initialIndex && p.stored.entries[entry.Index-initialIndex-1].Term != entry.Term
		}
		return p.isContradicted || (p.appliedTerm > lastTerm && slices.ContainsFunc(committed, lacksEntry))
	})
}

func TestAnyThreeReplicasOfAMoveElectALeader(t *testing.T) {
	nodes, isChecked, failureCount := startTestNodes(t), map[[testNodeCount]modelReplica]bool{}, 0
	for _, state := range listMoveStates(*moveLastTerm, *moveWriteCount) {
		for failedIndex := range state.replicas {
			survivors := state.replicas
			if survivors[failedIndex] = (modelReplica{}); isChecked[survivors] {
				continue
			}
			if isChecked[survivors] = true; nodes.checkFailover(survivors, true) && nodes.checkFailover(survivors, false) {
				continue
			}
			if failureCount++; failureCount <= 5 {
				t.Errorf("no failover for replicas=%+v", survivors)
			}
		}
	}
	t.Logf("state_count=%d failure_count=%d", len(isChecked), failureCount)
}

// The leader of term 2 lacks the change of term 1, which the leader of term 3 has committed.
func TestReplicaThatAdoptsACommitRejectsTheLeaderOfAnEarlierTerm(t *testing.T) {
	nodes := startTestNodes(t)
	candidate := nodes.startModelReplica(1, modelReplica{log: "1J", committedCount: 1, term: 3})
	learner := nodes.startModelReplica(3, modelReplica{log: "1J1n", term: 1})
	defer candidate.host.Close()
	defer learner.host.Close()
	candidate.takeDurableOutput()
	panicOnError(candidate.rawNode.Campaign())
	candidate.ScheduleFlush()
	testGroup{candidate, learner}.exchangeMessages()
	if !learner.membership.isJoint() {
		t.Fatalf("commit_index=%d, expected the learner to apply the change", learner.commitIndex)
	}

	learner.handleMessage(&wire.Raft{Type: uint8(raftpb.MsgApp), From: makeTestReplicaID(2), To: learner.id, Term: 2, LogTerm: 1, Index: initialIndex})
	if response := learner.takeDurableOutput()[0]; response.Term != 3 || response.Index != 0 {
		t.Errorf("the response has term=%d index=%d, expected term=3 index=0", response.Term, response.Index)
	}
}

// The receiver of such an entry would adopt its commit without entering its term.
func TestRejectionThatWaitsForASyncCarriesNoCommitOfALaterTerm(t *testing.T) {
	voter := startTestNodes(t).startModelReplica(1, modelReplica{log: "1J1n", term: 1})
	defer voter.host.Close()
	voter.handleMessage(&wire.Raft{Type: uint8(raftpb.MsgVote), From: makeTestReplicaID(0), To: voter.id, Term: 2, LogTerm: 1, Index: initialIndex + 1})
	voter.handleMessage(&wire.Raft{Type: uint8(raftpb.MsgHeartbeat), From: makeTestReplicaID(2), To: voter.id, Term: 3, Commit: initialIndex + 1})
	sent := voter.takeDurableOutput()
	if rejection := sent[slices.IndexFunc(sent, (*wire.Raft).CanCarryCommittedEntry)]; rejection.GetCommittedEntry().Index > initialIndex {
		t.Errorf("the rejection of term=%d has committed_entry=%+v", rejection.Term, rejection.GetCommittedEntry())
	}
}
