package reroute

const (
	keyCount         = 2
	groupCount       = 2
	maxHandoverCount = 4
)

// keySet has one bit per key. The record lists the Prepare by locatorKey alone.
type keySet uint8

const (
	locatorKey keySet = 1
	otherKey   keySet = 2
	bothKeys          = locatorKey | otherKey
)

// getLocator mirrors wire.Prepare.GetLocator for a part with these keys.
func (k keySet) getLocator() keySet { return k & -k }

// generation counts the handovers, since each involves both groups.
type generation uint8

// layout is the keys of each group at one generation.
type layout [groupCount]keySet

func (l layout) findGroup(key keySet) int {
	if l[0]&key != 0 {
		return 0
	}
	return 1
}

type group struct {
	loss, lossBeforeGain          generation
	hasResolutionMarker, hasFence bool
}

type outcome uint8

const (
	staging outcome = iota
	committed
	aborted
)

// call is the coordinator's request for one part, and where it was routed.
type call struct {
	isOutstanding bool
	generation    generation
}

type coordinator struct {
	// calls is indexed by the keys of the part.
	calls [bothKeys + 1]call
	// replicated was acknowledged, and unsent waits for the other part.
	replicated, unsent keySet
	hasStopped         bool
}

// resolution is one attempt to resolve all locks, routed at generation.
type resolution struct {
	isStarted  bool
	generation generation
	confirmed  [groupCount]bool
}

type state struct {
	generation generation
	layouts    [maxHandoverCount + 1]layout
	groups     [groupCount]group
	// locked keys have their lock in whichever group owns them now.
	locked keySet
	// everLocked, applied and appliedTwice are history for the properties.
	everLocked, applied, appliedTwice keySet
	// sent has, by the keys of a part, one bit per generation at which it was routed.
	sent        [bothKeys + 1]uint8
	coordinator coordinator
	// sawReplicated and sawFenced are the responses that recoveries have received.
	sawReplicated, sawFenced bool
	outcome                  outcome
	resolution               resolution
	isCleanedUp              bool
}
