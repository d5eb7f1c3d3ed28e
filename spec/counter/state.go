package counter

// Capacities of the arrays in a state. A model may use fewer.
const (
	maxAddCount            = 4
	maxTimestamp timestamp = 8
)

type timestamp uint8

type amount int8

// operation adds delta to a value that must be at least minimum beforehand, like kv.Write.
type operation struct {
	delta, minimum amount
}

type phase uint8

const (
	// phaseUnused is a slot without an add, or with one that was aborted.
	phaseUnused phase = iota
	phasePending
	// phaseUnstored is a resolved add that is still a delta in memory.
	phaseUnstored
	phaseStored
)

type add struct {
	operation
	phase         phase
	lockTimestamp timestamp
	// commitTimestamp is chosen at acceptance, and the leaseholder learns it at
	// resolution or earlier. It is zero if the add will abort.
	commitTimestamp timestamp
	// isKnown is set while the add is pending and the leaseholder knows its commit.
	isKnown bool
}

type version struct {
	exists bool
	value  amount
}

type state struct {
	adds  [maxAddCount]add
	clock timestamp
	// arrival is the clock at the arrival of a debit that may be declined, if hasArrived is set. acknowledged
	// is the highest commit timestamp that a client can have received by then.
	arrival, acknowledged timestamp
	hasArrived            bool
	// low mirrors the first result of locktable.bounds.getRange.
	low amount
	// base is the sum that was stored last, and versions the store, indexed by timestamp.
	base     amount
	versions [maxTimestamp + 1]version
}
