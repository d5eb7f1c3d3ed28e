package delegation

import "math/bits"

// Capacities of the arrays in a state. A model may use fewer.
const (
	maxNodeCount          = 4
	maxTerm      term     = 3
	maxIndex     logIndex = 3
)

type (
	nodeID   uint8
	term     uint8
	logIndex uint8
)

// nodeSet has one bit per nodeID.
type nodeSet uint8

func (s nodeSet) contains(id nodeID) bool { return s&(1<<id) != 0 }
func (s nodeSet) countNodes() int         { return bits.OnesCount8(uint8(s)) }

func (s nodeSet) isMajorityOf(voters nodeSet) bool {
	return (s & voters).countNodes() > voters.countNodes()/2
}

// position identifies an entry. The zero value precedes every entry.
type position struct {
	term  term
	index logIndex
}

func (p position) isBefore(other position) bool {
	return p.term < other.term || (p.term == other.term && p.index < other.index)
}

// raftLog has the term of each entry from index 1, and then zeros.
type raftLog [maxIndex]term

func (l raftLog) contains(entry position) bool {
	return entry.index != 0 && l[entry.index-1] == entry.term
}

func (l raftLog) getLastPosition() (last position) {
	for last.index < maxIndex && l[last.index] != 0 {
		last = position{l[last.index], last.index + 1}
	}
	return last
}

// logRecord is the part of a replica that a sync makes durable.
type logRecord struct {
	term term
	log  raftLog
}

type node struct {
	logRecord
	durable  logRecord
	isLeader bool
	// hasAppliedChange is lost in every crash. The code loses it only before the next sync.
	hasAppliedChange bool
}

// directAcks is the volatile state of the replica in the coordinator's zone.
type directAcks struct {
	// unsyncedResponse is the term and index of the last MsgAppResp that waits for a sync.
	unsyncedResponse position
	syncedIndex      logIndex
	isPending        bool
}

// leadership is what the network retains of one term.
type leadership struct {
	hasLeader bool
	// log is the leader's log. An append with any prefix of it may arrive at any time.
	log raftLog
}

type state struct {
	nodes       [maxNodeCount]node
	leaderships [maxTerm + 1]leadership
	directAcks  directAcks
	// prepare and change are the entries of the Prepare and of the membership
	// change. Each is zero until it is proposed.
	prepare, change   position
	isChangeCommitted bool
	// hasDirectAck is set once the direct acknowledgement is sent. It may then arrive any number of times.
	hasDirectAck   bool
	isAcknowledged bool
}
