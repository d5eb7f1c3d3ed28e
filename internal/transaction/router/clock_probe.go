package router

import "github.com/lemonfield-pay/parakv/internal/network/wire"

// handleClockProbe sends the echo on the path of the probe, which may have a relay.
func (r *Router) handleClockProbe(envelope *wire.Envelope, probe *wire.ClockProbe) {
	r.context.Send(envelope.From, wire.Envelope{Origin: envelope.Origin, Group: envelope.Group, Body: &probe.Echo})
	if call := r.findCall(envelope.CallID); call != nil && call.target == envelope.From {
		r.resend(call)
	}
}
