package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// relayTimeout allows for three lost pushes, and leaves time to recover the transaction within a second.
const relayTimeout = 4 * retryInterval

// relayContact is the path to a coordinator that a partial partition hides from this node's heartbeats.
type relayContact struct {
	// relay is zero, or the follower that passed on the transaction's latest request.
	relay kv.NodeID
	// contactAt is the time of the latest message from the coordinator.
	contactAt time.Duration
}

func (l *Leaseholder) recordDelivery(r *request, caller eventloop.Caller) {
	if r.caller, r.deliveredAt = caller, l.Context.Now; r.participant != nil {
		r.participant.relayContact = relayContact{relay: caller.GetRelay(), contactAt: l.Context.Now}
	}
}

// checkRelayContact reports whether the coordinator has recently responded through a relay, and pushes it if that is due.
func (l *Leaseholder) checkRelayContact(p *participant) (hasContact bool) {
	now := l.Context.Now
	if hasContact = p.relay != 0 && now-p.contactAt < relayTimeout; hasContact && now-max(p.contactAt, p.pushedAt) >= retryInterval {
		l.sendPush(p, nil)
	}
	return hasContact
}

func (l *Leaseholder) sendToCoordinator(p *participant, push wire.Push) {
	l.push = push
	to, envelope := push.ID.Coordinator(), wire.Envelope{Group: l.group, CallID: wire.CallID(push.ID.Nonce), Body: &l.push}
	if p.relay != 0 && !l.Context.IsNodeHealthy(to) {
		to, envelope.Origin = p.relay, l.Context.NodeID
	}
	l.Context.Send(to, envelope)
}
