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
	recordAcknowledgedLockTimestamps

	// Leaseholder.
	replayAcceptedPrepare
	acknowledgeAppliedPrepare
	acknowledgeAppliedRejection
	closeOnProposal
	closeOnMarker
	closeAtDeadline
	rejectClosedRecord
	fenceAbsentWrite
	fenceAbsentRecord
	queryAppliedState
	confirmAppliedResolve
	reportExpiry
	retainRecordPastExpiry
	sweepLocks
	sweepRecords
	keepAcknowledgedPrepare
	keepRepeatedPrepare
	keepQueriedPrepare
	hideRevokedFromQuery
	hideRevokedFromReplay

	// Follower.
	directAckCommittedPrepare

	// Replicated state.
	keepCommittedRecord
	commitOnlyExistingRecord
	storeOutcome

	// Recovery and resolution.
	followRecordResponse
	cleanUpAfterResolution

	ruleCount
)
