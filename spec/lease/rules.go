package lease

// rule is a mechanism of the implementation that a model can omit.
type rule uint8

const (
	noRule rule = iota

	// Exclusive leases.
	rejectVoteWhileSupporting
	rejectCampaignWhileSupporting
	expireLeaseBeforePromise
	acknowledgeTermInEpoch
	waitAfterRestart
	endLeaseAtTransfer
	abandonTransferWithTerm
	releaseOnlyForLaterTerm

	// Fresh reads.
	confirmTermForFreshRead

	// Timestamps.
	readBelowGrantedCeiling
	readBelowOwnCeiling
	grantDurableCeiling
	observeCeilingAtWithdrawal
	observeCeilingAtRestart
	observeClockOfVote
	observeClockOfVoteRequest
	observeClockOfTransfer
	observeClockOfAppend

	ruleCount
)
