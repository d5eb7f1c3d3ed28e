package router

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A message can be in transit for longer than relayResendInterval, if it is large or one of many, and each copy
// would lengthen that queue. A wire.Locate on the same path waits behind it, and is repeated in its place.

// relayCheck is the state of those wire.Locate calls for one group.
type relayCheck struct {
	isPending bool
	// drainedBefore is the start of the latest one that has ended.
	drainedBefore time.Duration
}

// mayCarryRows reports whether the request or its response may be in transit with the client's data.
func (c *Call) mayCarryRows() bool {
	switch c.Request.(type) {
	case *wire.Read, *wire.Scan, *wire.Prepare:
		return !c.waiting
	default:
		return false
	}
}

// admitRelayedResend reports whether no rows of an overdue call are in transit. If that is unknown, it starts a check.
func (r *Router) admitRelayedResend(call *Call) bool {
	group, startedAt := call.Group, r.context.Now
	check := r.relayChecks[group]
	if !call.mayCarryRows() || call.sentAt < check.drainedBefore {
		return true
	}
	if !check.isPending {
		r.relayChecks[group] = relayCheck{isPending: true, drainedBefore: check.drainedBefore}
		r.Call(group, &wire.Locate{}, startedAt+parakvv1.MaxTimeout, func(wire.Message) { r.relayChecks[group] = relayCheck{drainedBefore: startedAt} })
	}
	return false
}
