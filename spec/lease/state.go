package lease

// Capacities of the arrays in a state. A model may use fewer terms and requests.
const (
	nodeCount       = 3
	maxTerm         = 4
	maxRequestCount = 3
)

type nodeID uint8

type term uint8

// timestamp is a cluster time, relative to the timestamp of one read. The
// protocol only compares timestamps and takes their maximum or minimum, so any
// violation shows in these two classes.
type timestamp uint8

const (
	belowRead timestamp = iota
	coversRead
)

func (t timestamp) String() string { return [...]string{"below the read", "covering the read"}[t] }

type role uint8

const (
	follower role = iota
	candidate
	leader
)

// support mirrors replica.support. It is the zero value unless isSupporting holds.
type support struct {
	leader nodeID
	term   term
}

// promise is what a node has promised to a peer in the current epoch.
type promise struct {
	isActive bool
	ceiling  timestamp
}

// heldPromise is a leader's unexpired view of a follower's promise.
type heldPromise struct {
	promise
	// isAcknowledged is set if the follower acknowledged the term in the promise's epoch.
	isAcknowledged bool
}

type node struct {
	term                  term
	role                  role
	clock, durableCeiling timestamp
	isRestarting          bool
	isTransferring        bool
	support               support
	// granted and held are indexed by peer.
	granted [nodeCount]promise
	held    [nodeCount]heldPromise
}

func (n *node) isSupporting() bool { return n.support != support{} }

func (n *node) observeClock(observed timestamp) { n.clock = max(n.clock, observed) }

type requestKind uint8

const (
	kindNone requestKind = iota
	kindPreVote
	kindVote
	kindTransferVote
)

func (k requestKind) String() string {
	return [...]string{"nothing", "pre-vote", "vote", "transfer vote"}[k]
}

// voteRequest may arrive at any node, any number of times, at any time.
type voteRequest struct {
	kind  requestKind
	from  nodeID
	term  term
	clock timestamp
}

// election is the result of one term. It stands for that leader's appends,
// which may arrive at any time.
type election struct {
	hasLeader bool
	leader    nodeID
	// clock is the leader's at its election, the lowest that an append carries.
	clock timestamp
}

// transfer is a MsgTimeoutNow, which may arrive any number of times. The zero value is none.
type transfer struct {
	target nodeID
	term   term
	clock  timestamp
}

type state struct {
	nodes [nodeCount]node
	// elections is indexed by term.
	elections    [maxTerm + 1]election
	requests     [maxRequestCount]voteRequest
	requestCount uint8
	transfer     transfer
	restartCount uint8
	// readTerm is the term in which the read was served, or zero.
	readTerm term
}
