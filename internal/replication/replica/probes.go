package replica

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// probeRetention exceeds the time between two probes of a router. That is up to 100 ms and a tick, or
// twice as much if the previous leaseholder has sent a frame in between.
const probeRetention = 250 * time.Millisecond

// probe is a router's search for the leaseholder, which this replica was not.
type probe struct {
	caller     eventloop.Caller
	receivedAt time.Duration
}

func (r *Replica) expireProbes() {
	r.probes = slices.DeleteFunc(r.probes, func(p probe) bool { return r.context.Now-p.receivedAt > probeRetention })
}

func (r *Replica) recordProbe(envelope *wire.Envelope) {
	if envelope.Body.GetKind() != wire.KindLocate {
		return
	}
	r.expireProbes()
	if caller := eventloop.GetCaller(envelope); !slices.ContainsFunc(r.probes, func(p probe) bool { return p.caller == caller }) {
		r.probes = append(r.probes, probe{caller, r.context.Now})
	}
}

// announceLease responds to the recent probes again, so that their calls need not
// wait for the router's next one.
func (r *Replica) announceLease() {
	if r.expireProbes(); r.isServing() {
		for _, p := range r.probes {
			r.context.Respond(p.caller, &wire.Redirect{Leader: r.context.NodeID})
		}
	}
	r.probes = nil
}

// getUnlistedPeerNode returns where an empty replica sends a router, or zero. The directory
// may list no replica that follows the leader.
func (r *Replica) getUnlistedPeerNode() kv.NodeID {
	if r.isInitialized() || r.unlistedPeer == 0 || r.context.Liveness.Watch(r.unlistedPeer.Node(), r.context.Now) {
		return 0
	}
	return r.unlistedPeer.Node()
}
