package restart

// rule is a mechanism of the implementation that a model can omit.
type rule uint8

const (
	noRule rule = iota

	// Node.
	acceptProofOfContinuity
	checkLastBatch
	checkRunNumber
	keepUnconfirmedMark
	dropSilentContact
	dropContactsOfSuspectLog
	addContactOnlyIfCurrent

	// Replica.
	queryLastContact
	vouchOnlyIfCurrent
	queryAllVoters
	reachLongestLog
	skipAbandonedVoter

	ruleCount
)
