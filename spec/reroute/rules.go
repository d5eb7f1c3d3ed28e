package reroute

// rule is a mechanism of the implementation that a model can omit.
type rule uint8

const (
	noRule rule = iota

	// Coordinator.
	sendLocatorLast

	// Leaseholder.
	matchReplayByLocator
	checkMarkerBeforeMoved
	rejectAfterReturn
	checkResolveGeneration

	// HandoverState.
	copyFences

	ruleCount
)
