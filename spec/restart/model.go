package restart

import "github.com/lemonfield-pay/parakv/spec/search"

const commitIsKept search.Property = "every serving majority has every acknowledged commit"

// model implements search.TerminatingModel.
type model struct {
	commitCount uint8
	omittedRule rule
}

// system is a state with its model. A step copies a system and changes the copy.
type system struct {
	*model
	state
}

type stepList = search.Steps[state]

func (m *model) hasRule(r rule) bool { return m.omittedRule != r }

func (m *model) GetInitialState() (s state) {
	for id := range s.nodes {
		peers := getPeers(id)
		s.nodes[id] = node{disk: disk{witnesses: peers}, isRunning: true, isConfirmed: true}
	}
	s.diskCopy = s.nodes[faultyNode].disk
	return s
}

func (m *model) ListSteps(current state, steps *stepList) {
	s := system{m, current}
	for id, n := range s.nodes {
		s.stopOrStart(id, steps)
		for peer := range s.nodes {
			if peer == id || !n.isRunning || !s.nodes[peer].isRunning {
				continue
			}
			s.exchangeHeartbeat(id, peer, steps)
			// The third node keeps its witnesses, which allows more than the code does.
			if id == faultyNode || id == laggingNode {
				s.expireContact(id, getThirdNode(id, peer), steps)
			}
			s.queryLog(id, peer, steps)
			s.serveRequests(id, peer, steps)
		}
	}
	s.listDiskFaults(steps)
}

func (m *model) FindViolation(current state) search.Property {
	if current.isCommitLost {
		return commitIsKept
	}
	return ""
}

// IsFinal requires every replica that has a disk to count.
func (m *model) IsFinal(current state) bool {
	return current.nodes[1].isConfirmed && current.nodes[2].isConfirmed && (current.isEmptied || current.nodes[faultyNode].isConfirmed)
}

// stopOrStart mirrors liveness.Tracker.Start.
func (s system) stopOrStart(id int, steps *stepList) {
	n := &s.nodes[id]
	if n.isRunning {
		*n = node{disk: n.disk}
		steps.AddFault(s.state, "node %d stops", id)
	} else if id != faultyNode || !s.isEmptied {
		n.isRunning = true
		steps.Add(s.state, "node %d starts", id)
	}
}

// exchangeHeartbeat mirrors liveness.Tracker.addWitness.
func (s system) exchangeHeartbeat(id, peer int, steps *stepList) {
	n := &s.nodes[id]
	if n.witnesses.contains(peer) && !s.hasRule(queryWitness) {
		n.confirm()
	}
	if n.isConfirmed || !s.hasRule(addWitnessOnlyIfConfirmed) {
		n.witnesses |= 1 << peer
	}
	n.hasRunSeparately = n.hasRunSeparately && id+peer != faultyNode+laggingNode
	steps.Add(s.state, "node %d gets a heartbeat reply from node %d", id, peer)
}

func (n *node) confirm() { n.isConfirmed, n.responders, n.requiredIndex = true, 0, 0 }

// expireContact mirrors liveness.Tracker.dropSilentWitnesses.
func (s system) expireContact(id, silentPeer int, steps *stepList) {
	n := &s.nodes[id]
	n.hasRunSeparately = n.hasRunSeparately || id+silentPeer == faultyNode+laggingNode
	if s.hasRule(dropSilentWitness) {
		n.witnesses &^= 1 << silentPeer
	}
	steps.AddFault(s.state, "node %d runs without node %d for the contact timeout", id, silentPeer)
}

// queryLog mirrors replica.Replica.updateConfirmation.
func (s system) queryLog(id, peer int, steps *stepList) {
	n := &s.nodes[id]
	if n.isConfirmed {
		return
	}
	if s.isEmptied {
		n.requiredIndex = 0 // The report of an abandoned voter is discarded.
	}
	if n.responders |= 1 << peer; n.witnesses.contains(peer) {
		n.responders = getPeers(id)
	}
	n.requiredIndex = max(n.requiredIndex, s.nodes[peer].lastIndex)
	// The queries are repeated, so a log that has become shorter lowers the requirement.
	n.requiredIndex = min(n.requiredIndex, max(s.nodes[peer].lastIndex, s.nodes[getThirdNode(id, peer)].lastIndex))
	if s.hasAllReports(id) && (n.lastIndex >= n.requiredIndex || !s.hasRule(reachLongestLog)) {
		n.confirm()
	}
	steps.Add(s.state, "node %d gets the log report of node %d", id, peer)
}

func (s system) hasAllReports(id int) bool {
	responders := s.nodes[id].responders
	if s.isEmptied && s.hasRule(skipAbandonedVoter) {
		responders |= 1 << faultyNode
	}
	return responders == getPeers(id) || (responders != 0 && !s.hasRule(queryAllVoters))
}

// serveRequests is an election, the follower's catch-up, and a read or a commit.
func (s system) serveRequests(leaderID, followerID int, steps *stepList) {
	leader, follower := &s.nodes[leaderID], &s.nodes[followerID]
	mayVote := follower.isConfirmed || s.hasAllReports(followerID)
	if !leader.isConfirmed || !mayVote || leader.lastIndex < max(follower.lastIndex, follower.requiredIndex) {
		return
	}
	s.isCommitLost = leader.lastIndex < s.acknowledgedIndex
	follower.lastIndex = leader.lastIndex
	steps.Add(s.state, "node %d serves a read with node %d", leaderID, followerID)
	if !s.isCommitLost && s.acknowledgedIndex < s.commitCount && getThirdNode(leaderID, followerID) == laggingNode {
		s.acknowledgedIndex++
		leader.lastIndex, follower.lastIndex = s.acknowledgedIndex, s.acknowledgedIndex
		steps.Add(s.state, "node %d commits with node %d", leaderID, followerID)
	}
}

func (s system) listDiskFaults(steps *stepList) {
	if s.hasFailed {
		return
	}
	n, older := &s.nodes[faultyNode], s.diskCopy
	s.diskCopy = n.disk
	steps.AddFault(s.state, "the disk is copied")

	s.hasFailed, s.diskCopy, *n = true, disk{}, node{disk: older}
	if !s.resemblesPowerLoss() {
		steps.AddFault(s.state, "the disk is rolled back without evidence")
	}
	if s.hasRule(dropWitnessesOfSuspectLog) {
		n.witnesses = 0
	}
	steps.AddFault(s.state, "the log is damaged, truncated or restored from a copy of its files")
	s.isEmptied, *n = true, node{}
	steps.AddFault(s.state, "the disk is emptied")
}

// resemblesPowerLoss reports whether laggingNode and the faulty disk were in contact
// when each last wrote. A power loss of all nodes leaves the same two disks.
func (s system) resemblesPowerLoss() bool {
	lagging := s.nodes[laggingNode]
	hasStoppedSeparately := !lagging.isRunning && lagging.hasRunSeparately
	return lagging.lastIndex < s.acknowledgedIndex && !hasStoppedSeparately && !s.nodes[faultyNode].hasRunSeparately
}
