package hazards

import (
	"fmt"
	"math"
	"slices"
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

func (s *script) congestZone(zone string, delay time.Duration) { s.congestZones(delay, zone) }

// congestZones raises the delay of the frames that leave each of zones so slowly that it passes as distance.
func (s *script) congestZones(delay time.Duration, zones ...string) {
	const growthDuration = 25 * time.Second
	startedAt, network := s.cluster.Now(), s.cluster.Network
	network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		if zone := s.cluster.Hosts[frame.From-1].Zone; !slices.Contains(zones, zone) || s.cluster.Hosts[frame.To-1].Zone == zone {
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

// At 365 ms, a lease is valid for 15 ms of each heartbeat interval. A retry arrives one
// round trip after the probe that found it valid, which is 15 ms later in that interval.
func TestLapsingLeaseServesACoordinatorInAnotherZone(t *testing.T) {
	for name, checkRequest := range map[string]func(*script) error{
		"get": func(s *script) error { return s.checkRead(bob) },
		"put": func(s *script) error {
			put := s.submitBatch(s.observer, makePut(bob, "1"))
			if s.runFor(stepTimeout); put.Response.GetCommitBatch() == nil {
				return fmt.Errorf("response=%v after %v, expected a commit", put.Response, stepTimeout)
			}
			return nil
		},
	} {
		checkAtRoundTrip := func(t *testing.T, roundTrip time.Duration) error {
			s := startScript(t)
			leader, first, second := s.getInitialMembers(bob)
			requireEqual(s, "is_observer_in_leader_zone", s.observer.Zone == leader.Zone, false)
			s.congestZones(roundTrip/2, leader.Zone, first.Zone, second.Zone)
			// The first attempts arrive in five phases of the heartbeat interval.
			const heartbeatInterval = 50 * time.Millisecond
			for phase := time.Duration(0); phase < heartbeatInterval; phase += heartbeatInterval / 5 {
				s.runFor(heartbeatInterval - s.cluster.Now()%heartbeatInterval + phase)
				if err := checkRequest(s); err != nil {
					return err
				}
			}
			return nil
		}
		for _, roundTrip := range []time.Duration{355 * time.Millisecond, 365 * time.Millisecond, 370 * time.Millisecond, 375 * time.Millisecond} {
			t.Run(fmt.Sprint(name, "/", roundTrip), func(t *testing.T) {
				if err := checkAtRoundTrip(t, roundTrip); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

// A replica that gave up before the other's response would start a campaign, which can split the vote.
func TestLastTwoVotersCompleteALeaseTransferOnASlowLink(t *testing.T) {
	const roundTrip = 340 * time.Millisecond
	s := startScriptWith(t, simulation.Config{Settings: directory.Settings{RepairDelay: time.Hour}})
	first, stopped, second := s.getInitialMembers(bob)
	killHosts(stopped)
	s.congestZones(roundTrip/2, first.Zone, stopped.Zone, second.Zone)
	for range 5 {
		for _, target := range []*simulation.Host{second, first} {
			s.startLeaseTransfer(bob, target)
			startedAt := s.cluster.Now()
			s.awaitLeaseholder(bob)
			requireBelow(s, "transfer_duration", s.cluster.Now()-startedAt, 3*roundTrip)
			s.runFor(time.Second)
		}
	}
}

// With a shorter delay between their campaigns than between their zones, both survivors would vote for themselves.
func TestFailoverOnSlowLinksTakesOneElection(t *testing.T) {
	for _, roundTrip := range []time.Duration{140 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			s := startScript(t)
			leader, first, second := s.getInitialMembers(bob)
			s.congestZones(roundTrip/2, leader.Zone, first.Zone, second.Zone)
			leaseholder := s.awaitLeaseholder(bob)
			killHosts(leaseholder.Host)
			requireEqual(s, "term", s.awaitLeaseholder(bob).Term, leaseholder.Term+1)
		})
	}
}

// GetLeastRoundTrip still has the samples from before the delay when the leader fails.
const maxSlowLinkFailoverTime = 2500 * time.Millisecond

// startFailoverOverSlowLink kills a leader killDelay after the link between its followers has got delay.
func startFailoverOverSlowLink(t *testing.T, delay, killDelay time.Duration) (s *slowScript, first, second *simulation.Host) {
	s = startSlowScript(t)
	leader, first, second := s.getInitialMembers(bob)
	s.runFor(5 * time.Second)
	s.delayFrames(delay, func(from, to *simulation.Host) bool {
		return from == first && to == second || from == second && to == first
	})
	s.runFor(killDelay)
	leader.Crash(simulation.CrashProcess)
	return s, first, second
}

func measureFailoverOverSlowLink(t *testing.T, delay, killDelay time.Duration) time.Duration {
	s, first, _ := startFailoverOverSlowLink(t, delay, killDelay)
	get := s.submitGets(first, 1, 1, bob)[0]
	s.runFor(20 * time.Second)
	requireEqual(s.script, "has_response", get.Response != nil, true)
	if get.Response.GetError() != nil {
		return math.MaxInt64
	}
	return get.Completed - get.Submitted
}

func TestFailoverOverANewlySlowLinkIsPrompt(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 150 * time.Millisecond} {
		for _, killDelay := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second} {
			t.Run("delay="+delay.String()+",kill_delay="+killDelay.String(), func(t *testing.T) {
				if latency := measureFailoverOverSlowLink(t, delay, killDelay); latency >= maxSlowLinkFailoverTime {
					t.Fatalf("latency=%v, expected below %v", latency, maxSlowLinkFailoverTime)
				}
			})
		}
	}
}

func TestFailoverAtTheOnsetOfASlowLinkIsPrompt(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 150 * time.Millisecond} {
		for _, killDelay := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond} {
			t.Run("delay="+delay.String()+",kill_delay="+killDelay.String(), func(t *testing.T) {
				if latency := measureFailoverOverSlowLink(t, delay, killDelay); latency >= maxSlowLinkFailoverTime {
					t.Fatalf("latency=%v, expected below %v", latency, maxSlowLinkFailoverTime)
				}
			})
		}
	}
}

func TestReplicaThatHasYieldedWinsIfThePreferredOneCannot(t *testing.T) {
	s, preferred, other := startFailoverOverSlowLink(t, 50*time.Millisecond, 0)
	deliverFrame := s.cluster.Network.Interceptor
	s.cluster.Network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		frame.ExtractEnvelopes(func(envelope *wire.Envelope) bool {
			message, isRaft := envelope.Body.(*wire.Raft)
			return isRaft && message.GetType() == raftpb.MsgPreVoteResp && frame.To == preferred.GetID()
		})
		return deliverFrame(frame)
	}
	killedAt := s.cluster.Now()
	requireEqual(s.script, "leaseholder", s.awaitLeaseholder(bob).Host.GetID(), other.GetID())
	requireBelow(s.script, "failover_time", s.cluster.Now()-killedAt, maxSlowLinkFailoverTime)
}

// With a round trip of 350 ms, the new lease lapses during each heartbeat interval.
func TestLapsingLeaseServesAfterAFailoverOverANewlySlowLink(t *testing.T) {
	for _, killDelay := range []time.Duration{50 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(killDelay.String(), func(t *testing.T) {
			s, first, _ := startFailoverOverSlowLink(t, 175*time.Millisecond, killDelay)
			killedAt := s.cluster.Now()
			var gets []*simulation.Call
			for range 60 {
				gets = append(gets, s.submitGets(first, 1, 1, bob)...)
				s.runFor(100 * time.Millisecond)
			}
			s.runFor(20 * time.Second)
			for _, get := range gets {
				if get.Submitted-killedAt >= maxSlowLinkFailoverTime {
					requireEqual(s.script, "has_rows", get.Response.GetGet() != nil, true)
					requireBelow(s.script, "latency", get.Completed-get.Submitted, time.Second)
				}
			}
		})
	}
}
