package replica

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of the differential test")
	seedCount = flag.Uint64("seed-count", 100, "the number of seeds of the differential test")
)

const (
	batchesPerSeed = 1000
	// largeProposalBytes is the total per seed. It exceeds what a steady period takes, but
	// fits one append, whose size the reference's storage measures in another way.
	largeProposalBytes = maxAppendBytes * 3 / 4
)

// steadyRun is one seed: three voters and a learner on a network that loses, duplicates and reorders.
type steadyRun struct {
	random   *rand.Rand
	pairs    []*replicaPair
	inFlight []*wire.Raft
	trace    []string
	// isolated loses all its messages, and the disk of stalled syncs nothing. Either may be nil.
	isolated, stalled *replicaPair
	// The rates differ between seeds, so that some have long periods and others many interruptions.
	faultRate, interruptionRate float64
	proposalCount               hlc.Timestamp
	remainingLargeBytes         int
}

// TestSteadyPeriodsMatchTheLibrary gives each replica's inputs also to the Raft library. After
// every batch of events it compares their messages, logs, records, commit indexes and progress.
func TestSteadyPeriodsMatchTheLibrary(t *testing.T) {
	nodes := startTestNodes(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runSteadySeed(t, nodes, seed, (*steadyRun).runGroup)
	}
	for name, event := range map[string]metrics.Event{
		"leader_interrupted": metrics.SteadyLeaderInterrupted, "follower_interrupted": metrics.SteadyFollowerInterrupted,
		"period_filled": metrics.SteadyPeriodFilled, "synced_late": metrics.SteadyEntrySyncedLate,
		"leader_elected": metrics.LeaderElected, "membership_changed": metrics.MembershipChanged,
	} {
		count := nodes.metrics.GetCount(event)
		if t.Logf("%s_count=%d", name, count); *seedCount >= 100 && count < *seedCount/2 {
			t.Errorf("%s_count=%d, expected at least %d", name, count, *seedCount/2)
		}
	}
}

func runSteadySeed(t *testing.T, nodes *testNodes, seed uint64, run func(*steadyRun)) {
	r := &steadyRun{random: rand.New(rand.NewPCG(seed, 0)), remainingLargeBytes: largeProposalBytes}
	r.faultRate, r.interruptionRate = chooseItem(r, []float64{0, 0.02, 0.1, 0.3}), chooseItem(r, []float64{0.003, 0.02, 0.08})
	ids := []kv.ReplicaID{kv.MakeReplicaID(1, 1), kv.MakeReplicaID(2, 1), kv.MakeReplicaID(3, 1), kv.MakeReplicaID(4, 1)}
	for _, id := range ids {
		p := nodes.startReplicaPair(id, membership{Voters: ids[:3], Learners: ids[3:]})
		defer p.host.Close()
		p.steadyEntryLimit = chooseItem(r, []int{0, 16, maxSteadyEntryCount})
		r.pairs = append(r.pairs, p)
	}
	defer func() {
		if failure := recover(); failure != nil {
			t.Fatalf("-first-seed=%d: %v\nthe last inputs:\n%s", seed, failure, strings.Join(r.trace[max(len(r.trace)-25, 0):], "\n"))
		}
	}()
	run(r)
	for _, p := range r.pairs {
		p.replayAndGetRaft()
		p.finishBatch()
	}
}

func (r *steadyRun) runGroup() {
	r.startElection(r.pairs[0])
	for range batchesPerSeed {
		r.changeOutages()
		r.runBatch(chooseItem(r, r.pairs))
	}
}

func chooseItem[T any](r *steadyRun, items []T) T { return items[r.random.IntN(len(items))] }

func (r *steadyRun) isChosen(probability float64) bool { return r.random.Float64() < probability }

func (r *steadyRun) recordInput(p *replicaPair, format string, arguments ...any) {
	r.trace = append(r.trace, fmt.Sprintf("node=%d is_steady=%t ", p.id.Node(), p.isSteady())+fmt.Sprintf(format, arguments...))
}

// changeOutages makes logs diverge, and syncs end in a later term than they began.
func (r *steadyRun) changeOutages() {
	switch p := chooseItem(r, r.pairs); {
	case r.isChosen(0.03):
		r.isolated = nil
	case r.isChosen(0.01):
		r.stalled = nil
	case !r.isChosen(r.interruptionRate):
	case p.leadership != nil:
		r.isolated = p
		if other := chooseItem(r, r.pairs); other != p && other.membership.hasVote(other.id) {
			r.startElection(other)
			r.inFlight = append(r.inFlight, other.finishBatch()...)
		}
	default:
		r.stalled = p
	}
}

// runBatch has the order of a loop: the result of a sync, the other events, and the flush.
func (r *steadyRun) runBatch(p *replicaPair) {
	p.context.Now += time.Duration(r.random.Int64N(int64(followerApplyDelay)))
	if r.isChosen(r.interruptionRate / 4) {
		r.recordInput(p, "compact index=%d", p.appliedIndex) // As for Config.RetainedLogBytes.
		p.log.CompactThrough(p.appliedIndex)
		p.compactReference()
	}
	if p != r.stalled && r.isChosen(0.6) {
		r.finishSync(p)
	}
	for range r.random.IntN(10) {
		switch {
		case r.isChosen(r.interruptionRate):
			r.interruptReplica(p)
		case p.mayPropose() && r.isChosen(0.15):
			r.proposeEntry(p)
		default:
			r.receiveMessage(p)
		}
	}
	if p.leadership != nil && r.isChosen(r.faultRate/2) {
		r.sendHeartbeat(p) // It repairs the losses.
	}
	r.recordInput(p, "flush")
	r.inFlight = append(r.inFlight, p.finishBatch()...)
}

// finishSync makes some of the unsynced batches durable.
func (r *steadyRun) finishSync(p *replicaPair) {
	if len(p.syncPositions) > 0 {
		count := 1 + r.random.IntN(len(p.syncPositions))
		r.recordInput(p, "sync position=%d of %d", p.syncPositions[count-1], p.logPosition)
		p.confirmDurable(p.syncPositions[count-1])
		p.syncPositions = p.syncPositions[count:]
	}
}

// receiveMessage takes the oldest message to p, or with a fault a later one.
func (r *steadyRun) receiveMessage(p *replicaPair) {
	index := -1
	for candidate, m := range r.inFlight {
		if m.To == p.id {
			if index = candidate; !r.isChosen(r.faultRate) {
				break
			}
		}
	}
	if index < 0 {
		return
	}
	m := r.inFlight[index]
	if r.inFlight = slices.Delete(r.inFlight, index, index+1); r.isChosen(r.faultRate / 2) {
		r.inFlight = append(r.inFlight, m)
	}
	if len(m.Entries) > 1 && r.isChosen(r.faultRate) {
		m = new(*m) // As if the append had reached its size limit.
		m.Entries = m.Entries[:1+r.random.IntN(len(m.Entries)-1)]
	}
	if isCutOff := r.isolated != nil && (p == r.isolated || m.From == r.isolated.id); !isCutOff && !r.isChosen(r.faultRate/3) {
		r.deliverMessage(p, m)
	}
}

func (r *steadyRun) deliverMessage(p *replicaPair, m *wire.Raft) {
	r.recordInput(p, "%v from=%d term=%d index=%d log_term=%d entry_count=%d commit=%d reject=%t", m.GetType(), m.From.Node(), m.Term, m.Index, m.LogTerm, len(m.Entries), m.Commit, m.Reject)
	p.deliverMessage(m)
}

// proposeEntry uses a directory update whose version has no effect.
func (r *steadyRun) proposeEntry(p *replicaPair) {
	byteCount := r.random.IntN(100)
	if r.isChosen(0.01) {
		byteCount = r.random.IntN(r.remainingLargeBytes + 1)
		r.remainingLargeBytes -= byteCount
	}
	r.proposalCount++
	var builder command.EntryBuilder
	builder.AddCommand(&command.UpdateDirectory{Change: make([]byte, byteCount)})
	data := builder.Finish(r.proposalCount)
	r.recordInput(p, "propose bytes=%d", len(data))
	p.proposeData(data)
}

func (r *steadyRun) sendHeartbeat(p *replicaPair) {
	r.recordInput(p, "heartbeat")
	p.sendRaftHeartbeat()
	p.reference.Tick()
}

func (r *steadyRun) startElection(p *replicaPair) {
	r.recordInput(p, "campaign")
	panicOnError(p.replayAndGetRaft().Campaign())
	p.observeRole()
	p.ScheduleFlush()
	panicOnError(p.reference.Campaign())
}

// interruptReplica gives p an input that a steady period does not handle.
func (r *steadyRun) interruptReplica(p *replicaPair) {
	peer := chooseItem(r, r.pairs).id
	switch choice := r.random.IntN(10); {
	case p.leadership == nil && choice == 0 && p.membership.hasVote(p.id):
		r.startElection(p)
	case p.leadership == nil || choice < 3:
		r.recordInput(p, "replay")
		p.replayAndGetRaft()
	case choice < 5:
		r.sendHeartbeat(p)
	case choice < 7 && peer != p.id && p.membership.contains(peer):
		r.recordInput(p, "unreachable peer=%d", peer.Node())
		p.host.ReportUnreachable(peer.Node())
		p.reference.ReportUnreachable(uint64(peer))
	case choice == 7 && p.mayPropose() && peer != p.id && p.membership.hasVote(peer):
		r.recordInput(p, "transfer peer=%d", peer.Node())
		p.startRaftTransfer(peer)
		p.reference.TransferLeader(uint64(peer))
	case p.mayPropose() && p.leadership.proposedVoters == nil && slices.Contains(p.membership.Voters, p.id):
		r.changeMembership(p, peer)
	}
}

// changeMembership leaves a joint configuration, promotes the learner, swaps it for peer, or has no effect.
func (r *steadyRun) changeMembership(p *replicaPair, peer kv.ReplicaID) {
	var changes []*raftpb.ConfChangeSingle
	switch members := p.membership; {
	case members.isJoint():
	case len(members.Learners) == 0 || r.isChosen(0.5):
		changes = append(changes, makeChange(raftpb.ConfChangeAddNode, p.id))
	case peer == p.id || peer == members.Learners[0]:
		changes = append(changes, makeChange(raftpb.ConfChangeAddNode, members.Learners[0]))
	default:
		changes = append(changes, makeChange(raftpb.ConfChangeAddNode, members.Learners[0]), makeChange(raftpb.ConfChangeRemoveNode, peer))
	}
	r.recordInput(p, "membership changes=%v", changes)
	p.proposeChange(changes)
}
