package lease

import "github.com/lemonfield-pay/parakv/spec/search"

// This model is of a fresh read that the coordinator confirms with one follower. It assumes nothing about
// time: the leader of term 1 takes its lease for valid until it learns of term 2, as after a frozen clock.

const freshRead search.Property = "a fresh read includes every commit that was acknowledged before it began"

// readRule is a mechanism of the implementation that a readModel can omit.
type readRule uint8

const (
	noReadRule readRule = iota
	askAfterReadBegan
	requireSameTerm
	requireAllMajorities
	requireConfirmedVoter
	requireVoterRun
	requireLeaderRun
	dropUnconfirmedBound
	readRuleCount
)

// Replica 0 leads term 1. In a joint configuration, replica 3 replaces replica 1.
const replicaCount = 4

// replicaSet has one bit per replica.
type replicaSet uint8

const outgoingVoters, incomingVoters replicaSet = 0b0111, 0b1101

func (s replicaSet) hasMajorityOf(voters replicaSet) bool {
	common := s & voters
	return common&(common-1) != 0
}

// run tells the two processes of a replica whose disk was copied apart.
type run uint8

const (
	originalRun run = iota
	copiedRun
)

// witness mirrors wire.TermWitness. The zero value is none.
type witness struct {
	voter               nodeID
	term                term
	voterRun, leaderRun run
}

type readState struct {
	// terms is indexed by replica and run. It is zero for a copy that was not made.
	terms [replicaCount][2]term
	// At most one disk is copied, that of copied. Its original keeps answering, but votes no more.
	hasCopy, isCopyConfirmed bool
	copied                   nodeID
	acceptsCopy              [replicaCount]bool
	// hasCommit is set once the leader of term 2 has acknowledged a commit.
	hasCommit bool
	// mustIncludeCommit is hasCommit at the beginning of the read.
	hasReadBegun, mustIncludeCommit bool
	// report is the follower's answer at the coordinator, and claim the witness in the response of replica 0.
	report, claim witness
	// isRedirect is set if that response is a redirect with a read bound instead of a result.
	isRedirect bool
	// omitsCommit is set once the read has returned a result without the commit of term 2.
	omitsCommit bool
}

// readModel implements search.Model.
type readModel struct {
	isJoint     bool
	omittedRule readRule
}

type readSystem struct {
	*readModel
	readState
}

type readSteps = search.Steps[readState]

func (m *readModel) hasRule(r readRule) bool { return m.omittedRule != r }

func (m *readModel) getReplicaCount() nodeID {
	if m.isJoint {
		return replicaCount
	}
	return replicaCount - 1
}

func (m *readModel) GetInitialState() (initial readState) {
	for id := range m.getReplicaCount() {
		initial.terms[id][originalRun] = 1
	}
	return initial
}

func (m *readModel) ListSteps(current readState, steps *readSteps) {
	s := readSystem{m, current}
	for id := range m.getReplicaCount() {
		s.copyDisk(id, steps)
		s.acceptCopy(id, steps)
		s.answerRead(id, false, steps)
		s.answerRead(id, true, steps)
		for _, r := range []run{originalRun, copiedRun} {
			s.learnSecondTerm(id, r, steps)
			s.reportTerm(id, r, steps)
		}
	}
	for voters := range replicaSet(1) << m.getReplicaCount() {
		s.electSuccessor(voters, steps)
	}
	s.confirmCopy(steps)
	s.beginRead(steps)
	s.finishRead(steps)
}

func (m *readModel) FindViolation(current readState) search.Property {
	if current.omitsCommit && current.mustIncludeCommit {
		return freshRead
	}
	return ""
}

// getAcceptedRun returns the run of peer that replica id has accepted.
func (s *readSystem) getAcceptedRun(id, peer nodeID) run {
	if s.hasCopy && s.copied == peer && s.acceptsCopy[id] {
		return copiedRun
	}
	return originalRun
}

// copyDisk starts a copy from term 1, which may have forgotten a vote.
func (s readSystem) copyDisk(id nodeID, steps *readSteps) {
	if !s.hasCopy {
		s.hasCopy, s.copied, s.terms[id][copiedRun] = true, id, 1
		steps.Add(s.readState, "replica %d starts from an old copy of its disk", id)
	}
}

func (s readSystem) acceptCopy(id nodeID, steps *readSteps) {
	if s.hasCopy && id != s.copied && !s.acceptsCopy[id] {
		s.acceptsCopy[id] = true
		steps.Add(s.readState, "replica %d accepts the run of the copy", id)
	}
}

// confirmCopy mirrors updateConfirmation. A voter reports its term only after it has accepted the run.
func (s readSystem) confirmCopy(steps *readSteps) {
	if !s.hasCopy || s.isCopyConfirmed {
		return
	}
	for id := range s.getReplicaCount() {
		if id == s.copied {
			continue
		}
		if !s.acceptsCopy[id] {
			return
		}
		s.terms[s.copied][copiedRun] = max(s.terms[s.copied][copiedRun], s.terms[id][originalRun])
	}
	s.isCopyConfirmed = true
	steps.Add(s.readState, "the copy is confirmed")
}

// electSuccessor needs a majority of either configuration, because the others' logs may be before or after the joint one.
func (s readSystem) electSuccessor(voters replicaSet, steps *readSteps) {
	if s.hasCommit || (!voters.hasMajorityOf(outgoingVoters) && (!s.isJoint || !voters.hasMajorityOf(incomingVoters))) {
		return
	}
	for id := range s.getReplicaCount() {
		switch {
		case voters&(1<<id) == 0:
		case !s.hasCopy || s.copied != id:
			s.terms[id][originalRun] = 2
		case s.isCopyConfirmed:
			s.terms[id][copiedRun] = 2
		default:
			return
		}
	}
	s.hasCommit = true
	steps.Add(s.readState, "replicas %04b elect a leader of term 2, which acknowledges a commit", voters)
}

func (s readSystem) learnSecondTerm(id nodeID, r run, steps *readSteps) {
	if s.hasCommit && s.terms[id][r] == 1 {
		s.terms[id][r] = 2
		steps.Add(s.readState, "run %d of replica %d learns term 2", r, id)
	}
}

func (s readSystem) beginRead(steps *readSteps) {
	if !s.hasReadBegun {
		s.hasReadBegun, s.mustIncludeCommit = true, s.hasCommit
		steps.Add(s.readState, "the read begins")
	}
}

// reportTerm mirrors Replica.handleTermQuery.
func (s readSystem) reportTerm(id nodeID, r run, steps *readSteps) {
	switch {
	case id == 0 || s.terms[id][r] == 0:
	case !s.hasReadBegun && s.hasRule(askAfterReadBegan):
	case r == copiedRun && !s.isCopyConfirmed && s.hasRule(requireConfirmedVoter):
	default:
		s.report = witness{voter: id, term: s.terms[id][r], voterRun: r, leaderRun: s.getAcceptedRun(id, 0)}
		steps.Add(s.readState, "run %d of replica %d reports term %d", r, id, s.report.term)
	}
}

// answerRead mirrors Replica.makeWitness, on the original run of replica 0.
func (s readSystem) answerRead(voter nodeID, isRedirect bool, steps *readSteps) {
	pair := replicaSet(1 | 1<<voter)
	hasMajorities := pair.hasMajorityOf(outgoingVoters) && (!s.isJoint || pair.hasMajorityOf(incomingVoters))
	if !s.hasRule(requireAllMajorities) {
		hasMajorities = voter != 0 // Each follower completes one majority.
	}
	if s.hasReadBegun && s.terms[0][originalRun] == 1 && hasMajorities {
		s.claim, s.isRedirect = witness{voter: voter, term: 1, voterRun: s.getAcceptedRun(0, voter), leaderRun: originalRun}, isRedirect
		steps.Add(s.readState, "replica 0 responds with replica %d as its witness, and is_redirect=%t", voter, isRedirect)
	}
}

// finishRead mirrors Router.isConfirmed. Neither a result of replica 0 has the commit, nor
// that of its successor for a read with its bound, which is below the lock of that commit.
func (s readSystem) finishRead(steps *readSteps) {
	isConfirmed := s.report.voter == s.claim.voter &&
		(s.report.term == s.claim.term || !s.hasRule(requireSameTerm)) &&
		(s.report.voterRun == s.claim.voterRun || !s.hasRule(requireVoterRun)) &&
		(s.report.leaderRun == s.claim.leaderRun || !s.hasRule(requireLeaderRun))
	if s.claim != (witness{}) && (isConfirmed || (s.isRedirect && !s.hasRule(dropUnconfirmedBound))) {
		s.omitsCommit = true
		steps.Add(s.readState, "the coordinator uses that response")
	}
}
