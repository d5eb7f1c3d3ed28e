package hazards

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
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

// congestZone raises the delay of the frames that leave zone so slowly that it passes as distance.
func (s *script) congestZone(zone string, delay time.Duration) {
	const growthDuration = 25 * time.Second
	startedAt, network := s.cluster.Now(), s.cluster.Network
	network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		if s.cluster.Hosts[frame.From-1].Zone != zone || s.cluster.Hosts[frame.To-1].Zone == zone {
			return s.interceptFrame(frame)
		}
		fraction := min(float64(s.cluster.Now()-startedAt)/float64(growthDuration), 1)
		network.DeliverFrame(frame, time.Duration(fraction*float64(delay)))
		return simulation.FrameDrop
	}
	s.heals = append(s.heals, func() { network.Interceptor = s.interceptFrame })
	s.runFor(growthDuration + stepTimeout)
}

// With these round trips, each promise arrives in time but expires before the next one.
var lapsingLeaseDelays = []time.Duration{340 * time.Millisecond, 355 * time.Millisecond, 365 * time.Millisecond}

func TestCongestedZoneWhoseLeasesLapseGivesThemUp(t *testing.T) {
	for _, delay := range lapsingLeaseDelays {
		t.Run(delay.String(), func(t *testing.T) {
			s := startScript(t)
			leader, _, _ := s.getInitialMembers(bob)
			s.congestZone(leader.Zone, delay)
			for range 10 {
				requireEqual(s, "is_leader_replaced", s.awaitLeaseholder(bob).Host != leader, true)
				s.requireSuccess(s.checkRead(bob))
				s.runFor(time.Second)
			}
		})
	}
}

func TestFreshReadOutlastsTheLeaseLapsesOfTheLastTwoVoters(t *testing.T) {
	for _, delay := range lapsingLeaseDelays {
		t.Run(delay.String(), func(t *testing.T) {
			s := startScriptWith(t, simulation.Config{Settings: directory.Settings{RepairDelay: time.Hour}})
			_, stopped, follower := s.getInitialMembers(bob)
			for _, host := range s.cluster.Hosts {
				if host.Zone == stopped.Zone {
					killHosts(host)
				}
			}
			s.congestZone(follower.Zone, delay)
			for range 5 {
				s.requireSuccess(s.checkRead(bob))
			}
		})
	}
}
