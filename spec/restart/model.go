package restart

import "github.com/lemonfield-pay/parakv/spec/search"

const (
	commitIsKept search.Property = "every serving majority has every acknowledged commit"
	intactCounts search.Property = "without a power loss or a disk fault, every running replica counts"
)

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
		s.nodes[id] = node{disk: disk{contacts: peers}, isRunning: true, isConfirmed: true}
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
			// The third node keeps its contacts, which allows more than the code does.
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
	for _, n := range current.nodes {
		if n.isRunning && !n.isConfirmed && !current.hasLostPower {
			return intactCounts
		}
	}
	return ""
}

// IsFinal requires every replica that has a disk to count.
func (m *model) IsFinal(current state) bool {
	return current.nodes[1].isConfirmed && current.nodes[2].isConfirmed && (current.isEmptied || current.nodes[faultyNode].isConfirmed)
}

// stopOrStart mirrors node.Node.restore.
func (s system) stopOrStart(id int, steps *stepList) {
	n := &s.nodes[id]
	if n.isRunning {
		isConfirmed := s.hasRule(acceptProofOfContinuity) && (n.isConfirmed || !s.hasRule(keepUnconfirmedMark))
		*n = node{disk: n.disk, isConfirmed: isConfirmed}
		steps.AddFault(s.state, "node %d is killed or stops cleanly", id)
		n.isConfirmed, s.hasLostPower = false, true
		steps.AddFault(s.state, "node %d loses power", id)
	} else if id != faultyNode || !s.isEmptied {
		n.isRunning, n.isBehind = true, true
		steps.Add(s.state, "node %d starts", id)
	}
}

// exchangeHeartbeat mirrors liveness.Tracker.addContact.
func (s system) exchangeHeartbeat(id, peer int, steps *stepList) {
	n := &s.nodes[id]
	if n.contacts.contains(peer) && !s.hasRule(queryLastContact) {
		n.confirm()
	}
	if !n.isBehind || !s.hasRule(addContactOnlyIfCurrent) {
		n.contacts |= 1 << peer
	}
	n.hasRunSeparately = n.hasRunSeparately && id+peer != faultyNode+laggingNode
	steps.Add(s.state, "node %d gets a heartbeat reply from node %d", id, peer)
}

func (n *node) confirm() {
	n.isConfirmed, n.isBehind, n.responders, n.requiredIndex = true, false, 0, 0
}

// mayVouch mirrors replica.Replica.mayVouchFor.
func (s system) mayVouch(id, restarted int) bool {
	return !s.nodes[id].isBehind || s.nodes[id].contacts.contains(restarted) || !s.hasRule(vouchOnlyIfCurrent)
}

// expireContact mirrors liveness.Tracker.separateSilentContacts.
func (s system) expireContact(id, silentPeer int, steps *stepList) {
	n := &s.nodes[id]
	n.hasRunSeparately = n.hasRunSeparately || id+silentPeer == faultyNode+laggingNode
	if s.hasRule(dropSilentContact) {
		n.contacts &^= 1 << silentPeer
	}
	steps.AddFault(s.state, "node %d runs without node %d for the contact timeout", id, silentPeer)
}

// queryLog mirrors replica.Replica.updateConfirmation and tickResynchronization.
func (s system) queryLog(id, peer int, steps *stepList) {
	n := &s.nodes[id]
	if n.isConfirmed {
		if s.nodes[peer].isConfirmed && n.lastIndex >= s.nodes[peer].lastIndex {
			n.isBehind = false
			steps.Add(s.state, "node %d has reached the log of node %d", id, peer)
		}
		return
	}
	if s.isEmptied {
		n.requiredIndex = 0 // The report of an abandoned voter is discarded.
	}
	if n.responders |= 1 << peer; n.contacts.contains(peer) && s.mayVouch(peer, id) {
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
	follower.lastIndex, leader.isBehind = leader.lastIndex, false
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

	// A disk fault ends intactCounts as a power loss does.
	s.hasFailed, s.hasLostPower, s.diskCopy, *n = true, true, disk{}, node{disk: older, isConfirmed: !s.hasRule(checkLastBatch)}
	if !s.resemblesPowerLoss() {
		steps.AddFault(s.state, "the disk is rolled back without evidence")
	}
	if s.hasRule(dropContactsOfSuspectLog) {
		n.contacts = 0
	}
	steps.AddFault(s.state, "the log is damaged, truncated or restored from a copy of its files")
	n.isConfirmed = !s.hasRule(checkRunNumber)
	steps.AddFault(s.state, "the machine reboots with a snapshot of its data volume from an earlier clean stop")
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
