package replica

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/eventloop"
	"github.com/lemonfield-pay/parakv/internal/wire"
)

// probeMemory is at least the time between two probes of a router.
const probeMemory = 100 * time.Millisecond

// probe is a router's search for the leaseholder, which this replica was not.
type probe struct {
	caller     eventloop.Caller
	receivedAt time.Duration
}

func (r *Replica) forgetOldProbes() {
	r.probes = slices.DeleteFunc(r.probes, func(p probe) bool { return r.context.Now-p.receivedAt > probeMemory })
}

func (r *Replica) rememberProbe(envelope *wire.Envelope) {
	if envelope.Body.GetKind() != wire.KindLocate {
		return
	}
	r.forgetOldProbes()
	if caller := eventloop.GetCaller(envelope); !slices.ContainsFunc(r.probes, func(p probe) bool { return p.caller == caller }) {
		r.probes = append(r.probes, probe{caller, r.context.Now})
	}
}

// announceLease answers the recent probes again, so that their calls need not
// wait for the router's next one.
func (r *Replica) announceLease() {
	if r.forgetOldProbes(); r.isServing() {
		for _, p := range r.probes {
			r.context.Respond(p.caller, &wire.Redirect{Leader: r.context.NodeID})
		}
	}
	r.probes = nil
}
