package router

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A large message can be in transit for longer than relayResendInterval, and each copy would lengthen that queue.
// A wire.Locate on the same path waits behind it, and is repeated in its place.

// minLargePrepareBytes is several times the size of a transfer.
const minLargePrepareBytes = 16 << 10

// relayCheck is the state of those wire.Locate calls for one group.
type relayCheck struct {
	isPending bool
	// drainedBefore is the start of the latest one that has ended.
	drainedBefore time.Duration
}

// mayHaveLargeMessage covers the request and its response.
func (c *Call) mayHaveLargeMessage() bool {
	switch request := c.Request.(type) {
	case *wire.Read, *wire.Scan:
		return !c.waiting
	case *wire.Prepare:
		return request.CountBytes() >= minLargePrepareBytes
	default:
		return false
	}
}

// admitRelayedResend reports whether no large message of an overdue call is in transit. If that is unknown, it starts a check.
func (r *Router) admitRelayedResend(call *Call) bool {
	group, startedAt := call.Group, r.context.Now
	check := r.relayChecks[group]
	if !call.mayHaveLargeMessage() || call.sentAt < check.drainedBefore {
		return true
	}
	if !check.isPending {
		r.relayChecks[group] = relayCheck{isPending: true, drainedBefore: check.drainedBefore}
		r.Call(group, &wire.Locate{}, startedAt+parakvv1.MaxTimeout, func(wire.Message) { r.relayChecks[group] = relayCheck{drainedBefore: startedAt} })
	}
	return false
}
