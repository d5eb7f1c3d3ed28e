package delegation

// rule is a mechanism of the implementation that a model can omit.
type rule uint8

const (
	noRule rule = iota

	// Leader.
	awaitLeaderSync
	directAckOnlyToVoter
	requireMajorityOfTwo

	// Follower.
	awaitFollowerSync
	matchDirectAckTerm
	discardDirectAckWithTerm
	resetSyncedIndexWithTerm
	ignoreSyncOfEarlierTerm

	ruleCount
)
