package lease

import (
	"slices"

	"github.com/lemonfield-pay/parakv/spec/search"
)

const (
	exclusiveLease         search.Property = "no node holds a lease once a later term has a leader"
	lockTimestampAboveRead search.Property = "a leader stamps writes above every read served in an earlier term"
	freshReadIsCurrent     search.Property = "no node serves a fresh read that arrived after a later term had a leader"
)

// model implements search.Model.
type model struct {
	lastTerm term
	// maxCampaignCount limits the pre-votes and votes that are requested.
	maxCampaignCount uint8
	maxRestartCount  uint8
	// hasTransfer allows one lease transfer, and hasRead one read with the ceilings that it needs.
	hasTransfer, hasRead bool
	// hasEarlyWithdrawal lets a promise end while its holder still relies on it, as after a refused dial to a
	// live node, or a freeze of the holder's clock. exclusiveLease does not hold then, and no response needs it.
	hasEarlyWithdrawal bool
	omittedRule        rule
}

// system is a state with its model. A step copies a system and changes the copy.
type system struct {
	*model
	state
}

type stepList = search.Steps[state]

func (m *model) hasRule(r rule) bool { return m.omittedRule != r }

// GetInitialState makes node 0 the leader of term 1, without any promise.
func (m *model) GetInitialState() (initial state) {
	for id := range initial.nodes {
		initial.nodes[id].term = 1
	}
	initial.nodes[0].role = leader
	initial.elections[1] = election{hasLeader: true}
	return initial
}

func (m *model) ListSteps(current state, steps *stepList) {
	s := system{m, current}
	for id := range nodeID(nodeCount) {
		s.serveRead(id, steps)
		s.restartNode(id, steps)
		s.finishRestart(id, steps)
		s.startPreVote(id, steps)
		s.startCampaign(id, steps)
		s.abandonTransfer(id, steps)
		for _, request := range s.requests[:s.requestCount] {
			s.deliverVoteRequest(request, id, steps)
		}
		for peer := range nodeID(nodeCount) {
			if peer != id {
				s.listPairSteps(id, peer, steps)
			}
		}
		for t := term(1); t <= m.lastTerm; t++ {
			s.deliverAppend(t, id, steps)
		}
	}
	s.deliverTimeoutNow(steps)
}

func (s system) listPairSteps(id, peer nodeID, steps *stepList) {
	s.exchangeHeartbeat(id, peer, belowRead, steps)
	// After the read, a higher ceiling could only advance clocks.
	if s.isReadPending() {
		s.exchangeHeartbeat(id, peer, coversRead, steps)
	}
	s.withdrawPromise(id, peer, steps)
	s.startTransfer(id, peer, steps)
	s.learnTerm(id, peer, steps)
}

func (m *model) FindViolation(current state) search.Property {
	s := system{m, current}
	for id, n := range s.nodes {
		hasSuccessor := slices.ContainsFunc(s.elections[n.term+1:], func(e election) bool { return e.hasLeader })
		if hasSuccessor && s.hasQuorumSupport(nodeID(id), belowRead) {
			if !s.hasEarlyWithdrawal {
				return exclusiveLease
			}
			if s.canConfirmTerm(nodeID(id)) {
				return freshReadIsCurrent
			}
		}
	}
	// A deposed leader may serve the read after its successor's first write, so the clock at the election counts.
	if s.readTerm != 0 && slices.ContainsFunc(s.elections[s.readTerm+1:], func(e election) bool { return e.hasLeader && e.clock == belowRead }) {
		return lockTimestampAboveRead
	}
	return ""
}
