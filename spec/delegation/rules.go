package delegation

// rule is a mechanism of the implementation that a model can omit.
type rule uint8

const (
	noRule rule = iota

	// Leader.
	awaitLeaderSync
	delegateOnlyToVoter
	requireMajorityOfTwo

	// Follower.
	awaitFollowerSync
	matchDelegationTerm
	discardDelegationWithTerm
	resetSyncedIndexWithTerm
	ignoreSyncOfEarlierTerm

	ruleCount
)
