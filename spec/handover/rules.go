package handover

// rule is a mechanism of the implementation that a model can omit.
type rule uint8

const (
	noRule rule = iota

	// Source leader.
	stopServingAtProposal
	awaitEveryConfirmation
	cancelThroughTarget
	cancelAfterTimeout
	cancelInheritedFreeze

	// Target leader.
	decideOnce
	confineToConfirmedNodes

	// Replica.
	syncBeforeConfirming
	replayFreezeFirst

	ruleCount
)
