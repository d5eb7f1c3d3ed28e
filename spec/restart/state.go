package restart

const (
	nodeCount = 3
	// faultyNode has the only disk that fails.
	faultyNode = 0
	// laggingNode misses the commits. The other intact node is symmetric to it.
	laggingNode = 2
)

// nodeSet has one bit per node.
type nodeSet uint8

const allNodes nodeSet = 1<<nodeCount - 1

func (s nodeSet) contains(id int) bool { return s&(1<<id) != 0 }

func getPeers(id int) nodeSet { return allNodes &^ (1 << id) }

func getThirdNode(first, second int) int { return nodeCount - first - second }

// disk is the state that survives a restart.
type disk struct {
	lastIndex uint8
	contacts  nodeSet
	// hasRunSeparately is a history variable of faultyNode and laggingNode: the node has
	// run without the other for the contact timeout since their last heartbeat.
	hasRunSeparately bool
}

type node struct {
	disk
	isRunning bool
	// isConfirmed outlives a stop that leaves proof of continuity.
	isConfirmed bool
	// isBehind is set from a start until the log has reached that of a confirmed peer.
	isBehind bool
	// responders have reported their logs, of which the longest ends at requiredIndex.
	responders    nodeSet
	requiredIndex uint8
}

type state struct {
	nodes             [nodeCount]node
	acknowledgedIndex uint8
	// diskCopy is an earlier disk of faultyNode.
	diskCopy                           disk
	hasFailed, isEmptied, isCommitLost bool
	hasLostPower                       bool
}
