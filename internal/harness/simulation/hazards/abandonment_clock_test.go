package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const lostClockLead = 20 * time.Second

// startWaitingGroupWithClockLead leaves alice's group waiting for the only node with the commit at lostAt, which leads every other clock.
// The system group waits too.
func startWaitingGroupWithClockLead(s *script) (g *waitingGroup, lostAt hlc.Timestamp) {
	absent, faulty, lagging := s.getInitialMembers(alice)
	others := slices.DeleteFunc(slices.Clone(s.cluster.Hosts), func(host *simulation.Host) bool {
		return host == absent || host == faulty || host == lagging
	})
	g = startWaitingGroupIn(s, alice, func(s *script, _ *simulation.Host) func() {
		crashHosts(others...)
		absent.WallClockOffset, faulty.WallClockOffset = lostClockLead, lostClockLead
		s.runFor(3 * time.Second)
		lostAt = s.submitBatch(absent, makeAdd(alice, 10)).requireCommit()
		crashHosts(absent, faulty)
		absent.WallClockOffset, faulty.WallClockOffset = 0, 0
		s.restartHosts(others...)
		return absent.Restart
	})
	requireEqual(s, "leads_cluster_time", lostAt > s.readClusterTime().Add(lostClockLead/4), true)
	return g, lostAt
}

// holdAbandonmentRecord holds the reports that the resumed system group awaits.
func (s *script) holdAbandonmentRecord() *capture {
	return s.holdMessages(messages{class: matchKinds(wire.KindNodeReport)})
}

func (s *script) openSnapshotOn(host *simulation.Host) hlc.Timestamp {
	s.Helper()
	response := s.submitRequest(host, &parakvv1.Request{Body: &parakvv1.Request_OpenSnapshot{OpenSnapshot: &parakvv1.OpenSnapshotRequest{}}}).awaitResponse()
	requireEqual(s, "error", response.GetError(), nil)
	return hlc.Timestamp(response.GetOpenSnapshot().GetReadTimestamp())
}

func TestAbandonmentEndsTheSnapshotOfALostCommitFromClocksThatWereAhead(t *testing.T) {
	g, lostAt := startWaitingGroupWithClockLead(startScript(t))
	g.abandonAbsentNode()
	g.commitBatch(makeAdd(alice, 1))
	g.runFor(lostClockLead)
	g.submitGetAt(lostAt, alice).requireError(reasonHistoryExpired)
	g.submitGetAt(g.openSnapshotOn(g.observer), alice).requireRows("alice=101")
}

func TestAbandonmentEndsTheFeedPositionOfALostCommitFromClocksThatWereAhead(t *testing.T) {
	g, lostAt := startWaitingGroupWithClockLead(startFeedScript(t, simulation.Config{}))
	g.abandonAbsentNode()
	g.runFor(separationPeriod)
	position := g.commitBatch(makeAdd(alice, 1))
	g.runFor(lostClockLead)
	g.openFeed(lostAt).requireGap()

	g.restartRemainingHosts()
	g.openFeed(lostAt).requireGap()
	g.openFeed(position).requireTransactions(g.commitBatch(makeAdd(alice, 1)), "alice=102")
}

func TestUnrecordedAbandonmentEndsOnlyTheEarlierSnapshots(t *testing.T) {
	g, lostAt := startWaitingGroupWithClockLead(startFeedScript(t, simulation.Config{}))
	reports := g.holdAbandonmentRecord()
	g.abandonAbsentNode()
	g.commitBatch(makeAdd(alice, 1))
	g.runFor(lostClockLead)
	requireEqual(g.script, "abandonment_count", len(g.observer.GetNode().GetDirectory().Abandonments), 0)
	g.submitGetAt(lostAt, alice).requireError(reasonHistoryExpired)
	snapshot := g.openSnapshotOn(g.observer)
	g.submitGetAt(snapshot, alice).requireRows("alice=101")
	early := g.openFeed(snapshot)
	g.waitUntil("the feed has ended", early.HasEnded)
	requireEqual(g.script, "reason", early.Failure.GetReason(), reasonUnavailable)

	reports.releaseMessages()
	// The record aborts the open transactions of each node that gets it, and g.rival coordinates the next commit.
	for _, host := range []*simulation.Host{g.observer, g.rival} {
		g.waitUntil("the directory has the abandonment", func() bool { return len(host.GetNode().GetDirectory().Abandonments) > 0 })
	}
	g.submitGetAt(snapshot, alice).requireRows("alice=101")
	g.openFeed(snapshot).requireTransactions(g.commitBatch(makeAdd(alice, 1)), "alice=102")
}

// restartRemainingHosts restarts every host but the abandoned one, in turn.
func (g *waitingGroup) restartRemainingHosts() {
	for _, host := range g.cluster.Hosts {
		if host != g.absent {
			crashHosts(host)
			g.restartHosts(host)
			g.runFor(separationPeriod)
		}
	}
}

func TestRestartKeepsTheTimeOfAnUnrecordedAbandonment(t *testing.T) {
	g, _ := startWaitingGroupWithClockLead(startScript(t))
	reports := g.holdAbandonmentRecord()
	g.abandonAbsentNode()
	g.runFor(separationPeriod)
	later := g.commitBatch(makeAdd(alice, 1))
	g.submitGetAt(later, alice).requireRows("alice=101")
	g.restartRemainingHosts()
	requireEqual(g.script, "abandonment_count", len(g.observer.GetNode().GetDirectory().Abandonments), 0)
	reports.releaseMessages()
	g.waitUntil("the directory has the abandonment", func() bool { return len(g.observer.GetNode().GetDirectory().Abandonments) > 0 })
	var violation error
	if failure := g.submitGetAt(later, alice).awaitResponse().GetError(); failure != nil {
		requireEqual(g.script, "reason", failure.Reason, reasonHistoryExpired)
		violation = fmt.Errorf("read_timestamp=%d follows the abandonment: %s", later, failure.Message)
	}
	testcheck.ExpectFailure(t, "A restart moves the time of a pending abandonment", violation)
}

func TestUnrecordedAbandonmentKeepsALaterTimestampOfAnEarlierRelease(t *testing.T) {
	g, _ := startWaitingGroupWithClockLead(startScript(t))
	g.holdAbandonmentRecord()
	g.abandonAbsentNode()
	// v0.1.2 and v0.2.0 add no offset until the record.
	later := hlc.MakeTimestamp(g.commitBatch(makeAdd(alice, 1)).Microseconds()+1, uint32(g.lagging.GetID()))
	g.runFor(separationPeriod)
	var violation error
	if failure := g.submitGetAt(later, alice).awaitResponse().GetError(); failure != nil {
		requireEqual(g.script, "reason", failure.Reason, reasonHistoryExpired)
		violation = fmt.Errorf("read_timestamp=%d follows the abandonment: %s", later, failure.Message)
	}
	testcheck.ExpectFailure(t, "Beside an earlier release, timestamps expire until an abandonment is recorded", violation)
}

// omitAbandonmentsFromHeartbeats keeps receiver unaware of them, as the time between two heartbeats does.
func (s *script) omitAbandonmentsFromHeartbeats(receiver *simulation.Host) {
	intercept := s.cluster.Network.Interceptor
	s.heals = append(s.heals, func() { s.cluster.Network.Interceptor = intercept })
	s.cluster.Network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		if frame.To == receiver.GetID() {
			header, envelopes := frame.Decode()
			frame.Data = codec.Append(nil, &header)
			for _, envelope := range envelopes {
				switch body := envelope.Body.(type) {
				case *wire.Heartbeat:
					body.AbandonedNodes = nil
				case *wire.HeartbeatReply:
					body.AbandonedNodes = nil
				}
				frame.Data = codec.Append(frame.Data, &envelope)
			}
		}
		return intercept(frame)
	}
}

// The observer gets no directory. If it misses the abandonment too, the system group waits for it and records nothing.
func TestNodeThatMissedAnAbandonmentServesNoTimestampOfALostCommit(t *testing.T) {
	for name, isRecorded := range map[string]bool{"recorded": true, "unrecorded": false} {
		t.Run(name, func(t *testing.T) {
			g, lostAt := startWaitingGroupWithClockLead(startFeedScript(t, simulation.Config{}))
			g.holdMessages(messages{class: matchKinds(wire.KindDirectoryOffer, wire.KindDirectoryResult), to: g.observer})
			if !isRecorded {
				g.omitAbandonmentsFromHeartbeats(g.observer)
			}
			g.abandonAbsentNode()
			g.runFor(lostClockLead)
			requireEqual(g.script, "is_recorded", len(g.lagging.GetNode().GetDirectory().Abandonments) > 0, isRecorded)
			last := g.submitBatch(g.lagging, makeAdd(alice, 1)).requireCommit()
			consumer := g.openFeed(lostAt)
			g.submitGetAt(lostAt, alice).requireError(reasonUnavailable)
			requireEqual(g.script, "has_passed_the_commit", consumer.getPosition() >= last, false)
		})
	}
}

// startLaggingObserver changes the node ID offset on the nodes of bob's group. The result holds the observer's directory.
func startLaggingObserver(t *testing.T) (s *script, earlier hlc.Timestamp, offers *capture) {
	s = startFeedScript(t, simulation.Config{})
	first, member, last := s.getInitialMembers(bob)
	earlier = s.commitBatch(makeAdd(bob, 1))
	offers = s.holdMessages(messages{class: matchKinds(wire.KindDirectoryOffer, wire.KindDirectoryResult), to: s.observer})
	member.GetNode().EditDirectory(func(d *directory.Directory) (*directory.Directory, error) {
		next := d.RecordAbandonment(nil, directory.MakeHistoryID(earlier.Add(-time.Second), 0))
		next.EndEarlierTimestamps()
		return next, nil
	}, func(current, _ *directory.Directory) bool { return len(current.Abandonments) > 0 }, func(error) {})
	s.waitUntil("the offset has changed", func() bool {
		return !slices.ContainsFunc([]*simulation.Host{first, member, last}, func(host *simulation.Host) bool {
			return host.GetNode().GetDirectory().HasIssuerOf(earlier)
		})
	})
	s.submitBatch(member, makeAdd(bob, 1)).requireCommit()
	requireEqual(s, "observer_accepts_earlier_timestamp", s.observer.GetNode().GetDirectory().HasIssuerOf(earlier), true)
	return s, earlier, offers
}

func TestRequestsContinueOnceTheDirectoryWithANewOffsetArrives(t *testing.T) {
	s, earlier, offers := startLaggingObserver(t)
	latest, historical, consumer := s.submitGet(bob), s.submitGetAt(earlier, bob), s.openFeed(earlier)
	s.runFor(20 * time.Millisecond)
	offers.releaseMessages()
	s.waitUntil("the observer has the offset", func() bool { return !s.observer.GetNode().GetDirectory().HasIssuerOf(earlier) })
	adoptedAt := s.readClusterTime()
	latest.requireRows("bob=102")
	historical.requireError(reasonHistoryExpired)
	if delay := s.readClusterTime().Sub(adoptedAt); delay > 100*time.Millisecond {
		t.Errorf("the reads ended delay=%v after the directory arrived, expected no wait for a resend", delay)
	}
	consumer.requireGap()
	requireEqual(s, "position", consumer.getPosition(), earlier)
}
