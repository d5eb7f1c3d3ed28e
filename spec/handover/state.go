package handover

// The first sourceNodeCount nodes have both groups. The last may join the target.
const (
	sourceNodeCount = 3
	nodeCount       = sourceNodeCount + 1
	maxWriteCount   = 2
	maxLogLength    = maxWriteCount + 2
)

// nodeSet has one bit per node.
type nodeSet uint8

const sourceNodes nodeSet = 1<<sourceNodeCount - 1

// entry is a command in the source's log. The zero value ends the log.
type entry uint8

const (
	entryWrite entry = iota + 1
	entryFreeze
	entryUnfreezeAccepted
	entryUnfreezeCancelled
)

type sourceLog [maxLogLength]entry

func (l sourceLog) countEntries(length uint8, expected entry) (count uint8) {
	for _, e := range l[:length] {
		if e == expected {
			count++
		}
	}
	return count
}

func (l sourceLog) contains(length uint8, expected entry) bool {
	return l.countEntries(length, expected) > 0
}

type decision uint8

const (
	undecided decision = iota
	accepted
	cancelled
)

type node struct {
	// appliedLength is the prefix of the source's log whose rows the store has.
	appliedLength uint8
	// isFreezeSynced is set once the log records that the Freeze is committed.
	isFreezeSynced bool
	// hasAdopted is set once the target's replica has applied an accepting Adopt.
	hasAdopted bool
	// hasSnapshotRows is set by a snapshot of the target that includes the range.
	hasSnapshotRows bool
}

// leader is the volatile state of the source's leader.
type leader struct {
	hasOwnFreeze bool
	confirmed    nodeSet
	decision     decision
}

type state struct {
	log                     sourceLog
	length, committedLength uint8
	leader                  leader
	// decision is the target's, and targetNodes are its members.
	decision    decision
	targetNodes nodeSet
	nodes       [nodeCount]node
	// deadNodes never respond again.
	deadNodes nodeSet
	// A message that was sent may arrive any number of times. offeredNodes is
	// zero until the handover state is offered.
	sentConfirmations, offeredNodes nodeSet
	isCancellationSent              bool
	// hasTargetServed is set once the target has accepted.
	hasTargetServed bool
}
