package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// leaderLog is the log of one term's leader. Its entries start at initialIndex.
type leaderLog struct {
	leader      kv.ReplicaID
	term        uint64
	entries     []wire.RaftEntry
	commitIndex uint64
}

func (l *leaderLog) getLastIndex() uint64 { return initialIndex + uint64(len(l.entries)) - 1 }

func (l *leaderLog) appendEntry() {
	l.entries = append(l.entries, wire.RaftEntry{Term: l.term, Index: l.getLastIndex() + 1})
}

// TestSteadyFollowerMatchesTheLibrary sends one follower any part of any leader's log. A whole
// group seldom has conflicting entries at the very end of a log, or several terms in one sync.
func TestSteadyFollowerMatchesTheLibrary(t *testing.T) {
	nodes := startTestNodes(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runSteadySeed(t, nodes, seed, (*steadyRun).runFollower)
	}
}

func (r *steadyRun) runFollower() {
	p := r.pairs[0]
	logs := []*leaderLog{{term: 1, entries: []wire.RaftEntry{{Term: 1, Index: initialIndex}}, commitIndex: initialIndex}}
	for range batchesPerSeed / 5 {
		if r.isChosen(0.3) {
			r.finishSync(p)
		}
		for range r.random.IntN(5) {
			if len(logs) == 1 || r.isChosen(0.1) {
				logs = append(logs, r.electLeader(logs[len(logs)-1]))
			}
			log := logs[len(logs)-1]
			if r.isChosen(0.7) {
				log.appendEntry()
			}
			if r.isChosen(0.1) {
				log.commitIndex = r.chooseIndex(log.commitIndex, log.getLastIndex())
			}
			if len(logs) > 2 && r.isChosen(r.faultRate) {
				log = logs[len(logs)-2]
			}
			r.deliverMessage(p, r.makeAppend(log, p))
		}
		r.recordInput(p, "flush")
		p.finishBatch()
	}
}

func (r *steadyRun) chooseIndex(lowest, highest uint64) uint64 {
	return lowest + r.random.Uint64N(highest-lowest+1)
}

// electLeader returns a successor that has all committed entries, and may lack the last few others.
func (r *steadyRun) electLeader(previous *leaderLog) *leaderLog {
	keptIndex := max(previous.getLastIndex()-min(r.random.Uint64N(4), previous.getLastIndex()), previous.commitIndex)
	next := &leaderLog{
		leader: chooseItem(r, r.pairs[1:3]).id, term: previous.term + 1,
		entries: slices.Clone(previous.entries[:keptIndex-initialIndex+1]), commitIndex: previous.commitIndex,
	}
	next.appendEntry()
	return next
}

// makeAppend returns up to 4 entries, which most often start at or shortly before the end of the follower's log.
func (r *steadyRun) makeAppend(log *leaderLog, p *replicaPair) *wire.Raft {
	index := min(p.log.GetLastIndex(), log.getLastIndex())
	if r.isChosen(0.4) {
		index = r.chooseIndex(max(index, initialIndex+4)-4, min(index+1, log.getLastIndex()))
	}
	entries := log.entries[index-initialIndex:]
	return &wire.Raft{
		Type: uint8(raftpb.MsgApp), From: log.leader, To: p.id, Term: log.term, Commit: log.commitIndex,
		LogTerm: entries[0].Term, Index: index, Entries: entries[1:min(len(entries), 2+r.random.IntN(4))],
	}
}
