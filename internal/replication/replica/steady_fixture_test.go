package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/liveness"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
)

const (
	testGroupID   kv.GroupID = 1
	testNodeCount int        = 4
)

// testNodes is what the replicas of all seeds share.
type testNodes struct {
	directory *directory.Directory
	store     *mvcc.Store
	metrics   *metrics.Set
	// trackers has verified peers that are suspected and have no promise. So a replica
	// passes every message to Raft: it suppresses no vote and paces no follower.
	trackers [testNodeCount]*liveness.Tracker
}

func startTestNodes(t *testing.T) *testNodes {
	d, err := directory.Build(directory.Layout{ClusterID: 1, Nodes: []directory.Node{{Zone: "a"}, {Zone: "b"}, {Zone: "c"}, {Zone: "a"}}, RangeCount: 1})
	testcheck.RequireNoError(t, err)
	store, err := mvcc.Open(mvcc.Options{Directory: "store", FS: vfs.NewMem()})
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, store.Close()) })
	nodes := &testNodes{directory: d, store: store, metrics: metrics.New()}

	now, isConnected := time.Second, true
	readMonotonic := func() time.Duration { return now }
	var events []func()
	for index := range nodes.trackers {
		id := kv.NodeID(index + 1)
		nodes.trackers[index] = liveness.NewTracker(liveness.Config{
			NodeID: id, Clock: hlc.NewClock(uint32(id), readMonotonic), Metrics: nodes.metrics, ReadMonotonic: readMonotonic,
			ReadWallClock: func() time.Time { return time.Unix(2_000_000_000, 0).Add(now) }, OnChange: func() {},
			Persist: func(state *liveness.State) {
				events = append(events, func() { nodes.trackers[index].ConfirmDurable(state, now) })
			},
			Send: func(to kv.NodeID, body wire.Message) {
				if body := wire.Retain(body); isConnected {
					events = append(events, func() { deliverLivenessMessage(id, nodes.trackers[to-1], body) })
				}
			},
		})
		for peer := range kv.NodeID(len(nodes.trackers)) {
			nodes.trackers[index].CountReplica(peer+1, 1)
		}
		nodes.trackers[index].Start(wire.Run{Incarnation: 1, ID: uint64(id)}, &liveness.State{})
		nodes.trackers[index].SetDirectory(d)
	}
	for ; now < 5*time.Second; now += 5 * time.Millisecond {
		due := events
		events, isConnected = nil, now < 3*time.Second
		for _, event := range due {
			event()
		}
		for _, tracker := range nodes.trackers {
			tracker.Tick(now)
		}
	}
	return nodes
}

func deliverLivenessMessage(from kv.NodeID, to *liveness.Tracker, message wire.Message) {
	to.ObserveFrame(from, wire.FrameHeader{RunID: uint64(from)}, false)
	switch body := message.(type) {
	case *wire.Heartbeat:
		to.HandleHeartbeat(from, body)
	case *wire.HeartbeatReply:
		to.HandleReply(from, body)
	}
}

// replicaPair is a replica and the reference that gets the same inputs.
type replicaPair struct {
	*Replica
	reference *referenceNode
	sent      []*wire.Raft
	// stored is what a replay of the replica's log records yields.
	stored logRecord
	// termPosition is the first record of the current term.
	termPosition raftlog.Position
	// syncPositions are the ends of the unsynced batches of events.
	syncPositions []raftlog.Position
	// previousCommitIndex is the library's after the previous batch of events.
	previousCommitIndex uint64
}

func (nodes *testNodes) startReplicaPair(id kv.ReplicaID, members membership) *replicaPair {
	p := &replicaPair{stored: logRecord{term: 1}}
	context := &eventloop.Context{
		NodeID: id.Node(), Incarnation: 1, Now: time.Minute, Directory: nodes.directory, Liveness: nodes.trackers[id.Node()-1],
		Random: rand.New(rand.NewPCG(1, 1)), Metrics: nodes.metrics, Logger: slog.New(slog.DiscardHandler), Pacing: &pacing.Thread{},
		Send: func(_ kv.NodeID, envelope wire.Envelope) {
			if message, isRaft := wire.Retain(envelope.Body).(*wire.Raft); isRaft {
				p.sent = append(p.sent, message)
			}
		},
	}
	context.ReadMonotonic = func() time.Duration { return context.Now }
	context.Clock = hlc.NewClock(uint32(id.Node()), context.ReadMonotonic)
	host := NewHost(Config{
		Services: &leaseholder.Services{Context: context}, Store: nodes.store, AppendLog: p.appendLog, OnDataLoss: panicOnError,
		Registry: NewRegistry(func() *directory.Directory { return nodes.directory }),
	})
	p.Replica = host.newReplica(testGroupID, id)
	p.restoreAppliedState(appliedState{appliedIndex: initialIndex, appliedTerm: 1, membership: members, state: groupstate.New(host.workspace)})
	p.term, p.commitIndex = 1, initialIndex
	p.startRaft()
	p.reference = newReferenceNode(uint64(id), members)
	return p
}

func (p *replicaPair) appendLog(encoded []byte) raftlog.Position {
	var record logRecord
	panicOnError(codec.Decode(bytes.Clone(encoded), &record))
	record.entries = replaceEntries(p.stored.entries, record.entries)
	if record.term != p.stored.term {
		p.termPosition = p.logPosition + 1
	}
	p.stored = record
	return p.logPosition + 1
}

func (p *replicaPair) confirmDurable(position raftlog.Position) {
	p.host.ConfirmDurable(position)
	p.reference.confirmDurable(position)
}

func (p *replicaPair) handleMessage(message *wire.Raft) {
	p.host.Handle(&wire.Envelope{From: message.From.Node(), Group: testGroupID, Body: wire.Retain(message)})
}

// deliverMessage lets the reference handle its pending output whenever the replica does. That
// is valid at any time, but decides whether a response waits for the write of this message.
func (p *replicaPair) deliverMessage(message *wire.Raft) {
	getOutputCounts := func() [4]uint64 {
		return [...]uint64{uint64(len(p.sent)), uint64(p.unsyncedCount), p.commitIndex, p.backlog.lastIndex}
	}
	p.isYielding = false // The replica would treat the message as lost, but the reference gets it.
	hadReady, counts := p.hasReady(), getOutputCounts()
	p.handleMessage(message)
	if hadReady && counts != getOutputCounts() {
		p.reference.drainReady(p.host.durablePosition)
	}
	p.reference.adoptCommittedEntry(message)
	p.reference.stepMessage(message.ToRaftMessage())
}

// mayPropose is the condition under which a leaseholder proposes.
func (p *replicaPair) mayPropose() bool {
	return p.leadership != nil && p.appliedTerm == p.term && p.leadership.transferDeadline == 0
}

// proposeData takes the role of the leaseholder, which would expect to know each applied entry.
func (p *replicaPair) proposeData(data []byte) {
	p.leaseholder = nil
	p.Propose(data, nil)
	panicOnError(p.reference.Propose(data))
}

func (p *replicaPair) proposeChange(changes []*raftpb.ConfChangeSingle) {
	p.proposeMembershipChange(p.membership.Voters, changes...)
	change := &raftpb.ConfChangeV2{Changes: changes, Context: binary.BigEndian.AppendUint64(nil, p.context.Directory.Version)}
	if len(changes) > 1 {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	panicOnError(p.reference.ProposeConfChange(change))
}

// finishBatch ends a batch of events as a loop does, and returns the replica's messages.
func (p *replicaPair) finishBatch() (sent []*wire.Raft) {
	p.host.Flush()
	p.host.ApplyEntries()
	p.host.Flush()
	p.reference.drainReady(p.host.durablePosition)
	p.reference.batchEndPosition, p.reference.endPosition = p.logPosition, p.logPosition
	if p.logPosition > p.host.durablePosition && !slices.Contains(p.syncPositions, p.logPosition) {
		p.syncPositions = append(p.syncPositions, p.logPosition)
	}
	p.compactReference()
	p.compareMessages()
	p.compareState()
	sent, p.sent, p.reference.sent = p.sent, nil, nil
	return sent
}

func (p *replicaPair) compactReference() {
	if firstIndex, _ := p.reference.storage.FirstIndex(); p.log.GetCompactedIndex() >= firstIndex && p.log.GetCompactedIndex() <= p.reference.appliedIndex {
		panicOnError(p.reference.storage.Compact(p.log.GetCompactedIndex()))
	}
}

// requireSame panics, so that the test reports a difference as it does a failed replay.
func (p *replicaPair) requireSame(name string, actual, expected any) {
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		panic(fmt.Sprintf("node=%d has %s=%v, but the library has %v", p.id.Node(), name, actual, expected))
	}
}

func (p *replicaPair) compareMessages() {
	p.requireSame("messages", describeMessages(p.sent), describeMessages(p.reference.sent))
	// The library may pass through more commit indexes, because a replica acknowledges all entries of a sync at once.
	lowest, highest := p.previousCommitIndex, p.reference.BasicStatus().GetCommit()
	for _, m := range p.sent {
		if m.GetType() == raftpb.MsgApp && (m.Commit < lowest || m.Commit > highest) {
			panic(fmt.Sprintf("node=%d sent commit_index=%d, but the library went from %d to %d", p.id.Node(), m.Commit, lowest, highest))
		}
		if committed := m.GetCommittedEntry(); m.CanCarryCommittedEntry() && committed.Index > initialIndex {
			p.requireSame("is_sent_entry_committed", committed.Index <= highest, true)
			p.requireSame("committed_term", committed.Term, p.reference.entries[committed.Index-initialIndex-1].Term)
		}
	}
	p.previousCommitIndex = highest
}

func (p *replicaPair) compareState() {
	expected := p.reference.BasicStatus()
	p.requireSame("term, vote and role", []any{p.term, p.vote, p.role}, []any{expected.GetTerm(), expected.GetVote(), expected.RaftState})
	p.requireSame("commit_index", p.commitIndex, expected.GetCommit())
	p.compareApplicableIndex()
	p.requireSame("stored term and vote", []any{p.stored.term, p.stored.vote}, []any{expected.GetTerm(), expected.GetVote()})
	p.requireSame("is_stored_commit_valid", p.stored.commitIndex <= expected.GetCommit(), true)
	p.requireSame("last_index", p.log.GetLastIndex(), initialIndex+len(p.reference.entries))
	p.compareEntries("stored_entry", p.stored.entries, p.reference.entries)
	p.compareEntries("entry", p.log.GetEntriesAfter(p.log.GetCompactedIndex()), p.reference.entries[p.log.GetCompactedIndex()-initialIndex:])
	if !p.isSteady() {
		p.compareLibraryState(p.rawNode.Status(), p.reference.Status())
	}
}

// compareApplicableIndex allows a delay until the first sync of a period or a term. A follower's period
// knows no durable entry before that, and the library ignores the syncs of an earlier term.
func (p *replicaPair) compareApplicableIndex() {
	index := p.backlog.lastIndex
	p.requireSame("is_applicable_entry_committed", index <= p.reference.BasicStatus().GetCommit(), true)
	p.requireSame("is_applicable_entry_durable", p.reference.entryPositions[index] <= p.host.durablePosition, true)
	isAwaitingFirstSync := (p.isSteady() && p.steady.syncedIndex == 0) || p.termPosition > p.host.durablePosition
	if p.unsyncedCount == 0 || (index < p.reference.appliedIndex && !isAwaitingFirstSync) {
		p.requireSame("applicable_index", index, p.reference.appliedIndex)
	}
}

// compareEntries compares only a suffix. The earlier batches have compared the rest.
func (p *replicaPair) compareEntries(name string, actual, expected []wire.RaftEntry) {
	const suffixLength = 32
	p.requireSame(name+"_count", len(actual), len(expected))
	for index := max(len(actual)-suffixLength, 0); index < len(actual); index++ {
		if a, e := actual[index], expected[index]; a.Term != e.Term || a.Index != e.Index || a.Type != e.Type || !bytes.Equal(a.Data, e.Data) {
			panic(fmt.Sprintf("node=%d has %s=%s, but the library has %s", p.id.Node(), name, describeEntry(a), describeEntry(e)))
		}
	}
}

// compareLibraryState requires the replays to have left the state that the single events would have.
// Only the number of messages in flight is lower, because a replay sends the entries together.
func (p *replicaPair) compareLibraryState(actual, expected raft.Status) {
	describeStatus := func(s raft.Status) []any {
		return []any{s.GetTerm(), s.GetVote(), s.GetCommit(), s.SoftState, s.LeadTransferee, s.Config}
	}
	describeProgress := func(f tracker.Progress) []any {
		if f.State == tracker.StateSnapshot {
			f.Next = 0 // It follows the snapshot, of which the reference has only the initial one.
		}
		return []any{f.State, f.Match, f.Next, f.IsPaused(), f.IsLearner}
	}
	if p.unsyncedCount == 0 {
		p.requireSame("applied_index", actual.Applied, expected.Applied)
	}
	p.requireSame("status", describeStatus(actual), describeStatus(expected))
	for _, id := range slices.Sorted(maps.Keys(expected.Progress)) {
		p.requireSame(fmt.Sprintf("progress[%d]", kv.ReplicaID(id).Node()), describeProgress(actual.Progress[id]), describeProgress(expected.Progress[id]))
	}
}
