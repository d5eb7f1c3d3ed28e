package restart

// rule is a mechanism of the implementation that a model can omit.
type rule uint8

const (
	noRule rule = iota

	// Node.
	dropSilentWitness
	dropWitnessesOfSuspectLog
	addWitnessOnlyIfConfirmed

	// Replica.
	queryWitness
	queryAllVoters
	reachLongestLog
	skipAbandonedVoter

	ruleCount
)
