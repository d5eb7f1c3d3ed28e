package hazards

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// The node is alone in its zone, so a link that is slow from its start counts as distance.
func TestLeaderWhoseRoundTripsExceedTheLeaseFromItsStartIsReplaced(t *testing.T) {
	q := startRestartSequence(t, 3, *seed)
	defer q.cluster.Close()
	distant, voter, returning := q.cluster.Hosts[0], q.cluster.Hosts[1], q.cluster.Hosts[2]
	key, network := q.findKeyLedBy(distant), q.cluster.Network
	q.observer = voter
	killHosts(distant, returning)
	network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		if frame.From == distant.GetID() {
			network.DeliverFrame(frame, 420*time.Millisecond)
			return simulation.FrameDrop
		}
		frame.ExtractEnvelopes(func(envelope *wire.Envelope) bool {
			message, isRaft := envelope.Body.(*wire.Raft)
			return isRaft && message.GetType() == raftpb.MsgPreVote && frame.To == distant.GetID()
		})
		return simulation.FrameDeliver
	}
	term := q.inspectReplica(key, voter).Term
	q.restartHosts(distant)
	q.runFor(2 * stepTimeout)
	requireBelow(q.script, "previous_term", term, q.inspectReplica(key, voter).Term)

	q.restartHosts(returning)
	requireEqual(q.script, "is_leader_replaced", q.awaitLeaseholder(key).Host != distant, true)
}
