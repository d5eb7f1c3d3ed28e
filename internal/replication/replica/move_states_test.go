package replica

import (
	"slices"
	"strings"
)

// The model of a move replaces the voter on node 1 with the learner on node 4.
// Each entry of a modelLog has two bytes: its term and one of these kinds.
const (
	kindNormal     = 'n'
	kindEnterJoint = 'J'
	kindLeaveJoint = 'L'

	// These are sets of replica indexes.
	oldVoterMask, newVoterMask = 0b0111, 0b1110
)

type modelLog string

func (l modelLog) countEntries() int { return len(l) / 2 }

func (l modelLog) getPrefix(entryCount int) modelLog { return l[:2*entryCount] }

func (l modelLog) getEntry(offset int) (term uint64, kind byte) {
	return uint64(l[2*offset] - '0'), l[2*offset+1]
}

func (l modelLog) appendEntry(term uint64, kind byte) modelLog {
	return l + modelLog([]byte{'0' + byte(term), kind})
}

func (l modelLog) hasKind(kind byte) bool { return strings.IndexByte(string(l), kind) >= 0 }

func (l modelLog) hasPrefix(prefix modelLog) bool {
	return strings.HasPrefix(string(l), string(prefix))
}

func (l modelLog) getEnd() (end logEnd) {
	if l != "" {
		end.term, _ = l.getEntry(l.countEntries() - 1)
	}
	return logEnd{term: end.term, index: uint64(l.countEntries())}
}

type modelReplica struct {
	log            modelLog
	committedCount int
	term           uint64
}

// listVoterMasks returns the two sets of which the replica needs a majority.
func (r modelReplica) listVoterMasks() [2]int {
	switch committed := r.log.getPrefix(r.committedCount); {
	case committed.hasKind(kindLeaveJoint):
		return [2]int{newVoterMask, newVoterMask}
	case committed.hasKind(kindEnterJoint):
		return [2]int{oldVoterMask, newVoterMask}
	default:
		return [2]int{oldVoterMask, oldVoterMask}
	}
}

type moveState struct {
	replicas [testNodeCount]modelReplica
	// leaderIndex leads the highest term.
	leaderIndex, writeCount int
}

// hasQuorum uses the configuration of the leader, and requires it to have a vote.
func (s moveState) hasQuorum(isCounted func(index int) bool) bool {
	masks := s.replicas[s.leaderIndex].listVoterMasks()
	return (masks[0]|masks[1])>>s.leaderIndex&1 == 1 && !slices.ContainsFunc(masks[:], func(mask int) bool {
		count := 0
		for index := range s.replicas {
			if mask>>index&1 == 1 && isCounted(index) {
				count++
			}
		}
		return count < 2
	})
}

func (s moveState) listProposals(maxWriteCount int) (successors []moveState) {
	leader := s.replicas[s.leaderIndex]
	proposeEntry := func(kind byte, writeCount int) {
		next := s
		next.replicas[s.leaderIndex].log, next.writeCount = leader.log.appendEntry(leader.term, kind), writeCount
		successors = append(successors, next)
	}
	committed := leader.log.getPrefix(leader.committedCount)
	if leader.term > 1 && committed.getEnd().term != leader.term {
		return nil
	}
	if s.writeCount < maxWriteCount {
		proposeEntry(kindNormal, s.writeCount+1)
	}
	if !leader.log.hasKind(kindEnterJoint) {
		proposeEntry(kindEnterJoint, s.writeCount)
	} else if committed.hasKind(kindEnterJoint) && !leader.log.hasKind(kindLeaveJoint) {
		proposeEntry(kindLeaveJoint, s.writeCount)
	}
	return successors
}

// listReplicationSteps has each commit, append and heartbeat for a prefix of the leader's log.
func (s moveState) listReplicationSteps() (successors []moveState) {
	leader := s.replicas[s.leaderIndex]
	for entryCount := range leader.log.countEntries() + 1 {
		prefix := leader.log.getPrefix(entryCount)
		hasAcknowledged := func(index int) bool {
			return s.replicas[index].term == leader.term && s.replicas[index].log.hasPrefix(prefix)
		}
		if entryCount > leader.committedCount && prefix.getEnd().term == leader.term && s.hasQuorum(hasAcknowledged) {
			next := s
			next.replicas[s.leaderIndex].committedCount = entryCount
			successors = append(successors, next)
		}
		for index := range s.replicas {
			next := s
			follower := &next.replicas[index]
			if !follower.log.hasPrefix(prefix) {
				follower.log = prefix
			}
			follower.term, follower.committedCount = leader.term, max(follower.committedCount, min(leader.committedCount, entryCount))
			successors = append(successors, next)
		}
	}
	return successors
}

func (s moveState) listElections() (successors []moveState) {
	term := s.replicas[s.leaderIndex].term + 1
	for candidateIndex, candidate := range s.replicas {
		for reachedMask := range 1 << testNodeCount {
			next := s
			next.leaderIndex = candidateIndex
			for index, voter := range s.replicas {
				if index == candidateIndex || (reachedMask>>index&1 == 1 && !candidate.log.getEnd().isBefore(voter.log.getEnd())) {
					next.replicas[index].term = term
				}
			}
			if next.hasQuorum(func(index int) bool { return next.replicas[index].term == term }) {
				next.replicas[candidateIndex].log = candidate.log.appendEntry(term, kindNormal)
				successors = append(successors, next)
			}
		}
	}
	return successors
}

// listMoveStates returns every state that Raft reaches during a move, with at most maxWriteCount other proposals.
func listMoveStates(lastTerm uint64, maxWriteCount int) []moveState {
	states := []moveState{{replicas: [...]modelReplica{{term: 1}, {term: 1}, {term: 1}, {term: 1}}, leaderIndex: 1}}
	isListed := map[moveState]bool{states[0]: true}
	for index := 0; index < len(states); index++ {
		s := states[index]
		successors := append(s.listProposals(maxWriteCount), s.listReplicationSteps()...)
		if s.replicas[s.leaderIndex].term < lastTerm {
			successors = append(successors, s.listElections()...)
		}
		for _, next := range successors {
			if !isListed[next] {
				isListed[next], states = true, append(states, next)
			}
		}
	}
	return states
}
