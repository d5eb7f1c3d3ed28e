package counter

// rule is a mechanism of the implementation that a model can omit.
type rule uint8

const (
	noRule rule = iota

	// Lock table and leaseholder.
	countPendingDebits
	ignorePendingCredits
	respectPendingBounds
	observeCommitTimestamp
	blockReadOnPendingAdd
	observeKnownCommit
	declineBelowUndecidedAdds
	declineAboveEarlierCommits

	// Replicated state.
	storeBelowPendingLockTimestamps

	ruleCount
)
