package commit

// rule is a mechanism of the implementation that a model can omit.
type rule uint8

const (
	noRule rule = iota

	// Coordinator.
	abortThroughRecord
	resolveAfterRecord
	listInFlightWrites
	listLockGroups
	recordAcknowledgedStamps

	// Leaseholder.
	replayAcceptedPrepare
	acknowledgeAppliedPrepare
	acknowledgeAppliedRefusal
	closeOnProposal
	closeOnReceipt
	closeAtDeadline
	refuseClosedRecord
	fenceAbsentWrite
	fenceAbsentRecord
	queryAppliedState
	confirmAppliedResolve
	reportExpiry
	retainRecordPastExpiry
	sweepLocks
	sweepRecords

	// Follower.
	delegateCommittedPrepare

	// Replicated state.
	keepCommittedRecord
	commitOnlyExistingRecord
	storeOutcome

	// Recovery and resolution.
	followRecordAnswer
	cleanUpAfterResolution

	ruleCount
)
