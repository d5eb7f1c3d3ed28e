package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

var (
	termReports        = matchKinds(wire.KindTermReport)
	leaseConfirmations = matchKinds(wire.KindLeaseConfirmation)
)

// readInZoneOf makes a node without replicas the observer. It has read bob, so it knows that group's leaseholder.
func (s *script) readInZoneOf(follower *simulation.Host) {
	s.Helper()
	readers := s.cluster.Hosts[6:]
	s.observer = readers[slices.IndexFunc(readers, func(host *simulation.Host) bool { return host.Zone == follower.Zone })]
	s.submitGet(bob).requireRows("bob=100")
}

func TestFreshReadTakesOneRoundTripFromEveryNode(t *testing.T) {
	s := startScript(t)
	roundTrip := 2 * s.cluster.Network.ZoneDelay
	for _, s.observer = range s.cluster.Hosts {
		const readCount = 10
		var totalLatency time.Duration
		for range readCount {
			s.runFor(10 * time.Millisecond)
			read := s.submitGet(alice, bob)
			read.requireRows("alice=100 bob=100")
			totalLatency += read.Completed - read.Submitted
		}
		requireBelow(s, "mean_latency", totalLatency/readCount, 2*roundTrip)
	}
	s.requireEventCount("unconfirmed_read_repeated", 0)
}

func TestReadWithoutATermReportUsesTheLeaseQuery(t *testing.T) {
	s := startScript(t)
	_, follower, _ := s.getInitialMembers(bob)
	s.readInZoneOf(follower)
	s.holdMessages(messages{class: termReports})
	s.submitGet(bob).requireLatency(4*s.cluster.Network.ZoneDelay, 10*s.cluster.Network.ZoneDelay)
	s.requireEventCount("unconfirmed_read_repeated", 1)
}

func TestOnlyAnEqualTermReportOfTheSameCallConfirmsAResult(t *testing.T) {
	s := startScript(t)
	leader, follower, other := s.getInitialMembers(bob)
	earlier := s.recordMessages(messages{class: termReports})
	s.readInZoneOf(follower)
	earlier.stopCapturing()
	s.holdMessages(messages{class: leaseConfirmations, key: bob})
	reports := s.holdMessages(messages{class: termReports})
	read := s.submitGet(bob)
	report := reports.awaitMessage().(*wire.TermReport)
	requireEqual(s, "leader_run_id", report.LeaderRunID, s.latestHeaders[leader.GetID()].RunID)
	requireEqual(s, "voter_run_id", report.VoterRunID, s.latestHeaders[follower.GetID()].RunID)
	requireEqual(s, "earlier_report", *earlier.awaitMessage().(*wire.TermReport), *report)
	s.awaitEvent("unconfirmed_read_repeated")

	earlier.deliverMessages()
	for _, change := range []func(*wire.TermReport){
		func(r *wire.TermReport) { r.Term++ },
		func(r *wire.TermReport) { r.VoterRunID++ },  // The original of the follower's copied disk reports.
		func(r *wire.TermReport) { r.LeaderRunID++ }, // The follower has accepted a copy of the leader's disk.
		func(r *wire.TermReport) {
			r.Voter = s.cluster.Directory.Groups[s.findGroup(bob)].FindReplica(other.GetID())
		},
	} {
		envelope, changed := reports.envelopes[0], *report
		change(&changed)
		envelope.Body = &changed
		s.injectFrame(follower, s.observer, 0, envelope)
	}
	read.requirePending()
	reports.releaseMessages()
	read.requireRows("bob=100")
}

func TestUnconfirmedFollowerReportsNoTerm(t *testing.T) {
	s := startScript(t)
	_, follower, _ := s.getInitialMembers(bob)
	s.readInZoneOf(follower)
	logReports := s.holdMessages(messages{class: matchKinds(wire.KindLogReport), key: bob, to: follower})
	crashHosts(follower)
	s.restartHosts(follower)
	logReports.awaitMessage()
	s.runFor(quietPeriod)
	queries, reports := s.recordMessages(messages{class: matchKinds(wire.KindTermQuery), to: follower}), s.recordMessages(messages{class: termReports})
	s.submitGet(bob).requireRows("bob=100")
	requireEqual(s, "query_count", queries.countMessages(), 1)
	requireEqual(s, "report_count", reports.countMessages(), 0)
	s.healFaults()
	reports = s.recordMessages(messages{class: termReports})
	s.submitGet(bob).requireRows("bob=100")
	requireEqual(s, "report_count", reports.countMessages(), 1)
}

func TestFollowerOfOneSideOfAJointConfigurationConfirmsNoRead(t *testing.T) {
	s := startScriptWith(t, quickRepair)
	leader, outgoing, _ := s.getInitialMembers(bob)
	incoming := s.enterJointConfiguration(leader, outgoing)
	s.observer = s.cluster.Hosts[slices.IndexFunc(s.cluster.Hosts, func(host *simulation.Host) bool {
		return host.Zone == incoming.Zone && host != incoming && host != outgoing
	})]
	confirmations := s.holdMessages(messages{class: leaseConfirmations, key: bob})
	reports := s.recordMessages(messages{class: termReports, from: incoming})
	read := s.submitGet(bob)
	reports.awaitMessage()
	read.requirePending()
	confirmations.releaseMessages()
	read.requireRows("bob=100")
}

// freezeWithReader cuts the leaseholder of bob and the observer off from all other nodes, and stops both with their clocks
// during whileFrozen. The observer then still routes to that leaseholder, which takes its lease for valid.
func (s *script) freezeWithReader(whileFrozen func()) (reconnectReader func()) {
	leader, _, _ := s.getInitialMembers(bob)
	others := slices.DeleteFunc(slices.Clone(s.cluster.Hosts), func(host *simulation.Host) bool { return host == leader || host == s.observer })
	s.partitionHost(leader, others...)
	s.partitionHost(s.observer, others...)
	readerHeals := s.heals[len(s.heals)-2:]
	leader.PauseWithClock()
	s.observer.PauseWithClock()
	whileFrozen()
	leader.Resume()
	s.observer.Resume()
	return func() {
		for _, heal := range readerHeals {
			heal()
		}
	}
}

func TestResultOfAFrozenLeaderIsNotConfirmed(t *testing.T) {
	for name, reachesFollower := range map[string]bool{"the follower has a later term": true, "the follower is unreachable": false} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			leader, _, follower := s.getInitialMembers(bob)
			s.readInZoneOf(follower)
			reconnectReader := s.freezeWithReader(func() { s.commitBatch(makeAdd(bob, 100)) })
			if reachesFollower {
				reconnectReader()
			}
			results := s.recordMessages(messages{class: readReplies, from: leader})
			read := s.submitGet(bob)
			requireEqual(s, "stale_value", string(results.awaitMessage().(*wire.ReadResult).Versions[0].Value), "100")
			s.runFor(quietPeriod)
			s.healFaults()
			read.requireRows("bob=200")
		})
	}
}

// The deposed leader makes the read wait for an old lock, and then redirects it with a bound below the successor's lock.
func TestBoundOfADeposedLeaderHidesNoCommit(t *testing.T) {
	s := startScript(t)
	leader, _, follower := s.getInitialMembers(bob)
	s.readInZoneOf(follower)
	open := s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(bob, 1))
	s.awaitLockCount(bob, 1)
	var resolution *capture
	s.freezeWithReader(func() {
		open.submitCommit().requireCommit()
		s.runFor(quietPeriod)
		resolution = s.holdMessages(messages{class: outcomes, key: bob})
		s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
	})
	redirected := s.recordMessages(messages{class: redirects, from: leader, to: s.observer})
	s.holdMessages(messages{class: termReports})
	read := s.submitGet(bob)
	s.runFor(quietPeriod)
	for _, heal := range s.heals {
		heal()
	}
	redirected.awaitMatch("a redirect with a bound", func(body wire.Message) bool { return body.(*wire.Redirect).ReadBound != 0 })
	s.runFor(8 * quietPeriod)
	resolution.releaseMessages()
	read.requireRows("bob=111")
}

func TestUnconfirmedBoundOfAMovedResponseIsDropped(t *testing.T) {
	s := startScript(t)
	leader, follower, _ := s.getInitialMembers(bob)
	s.readInZoneOf(follower)
	requests, reports := s.holdMessages(messages{class: reads, from: s.observer}), s.recordMessages(messages{class: termReports})
	read := s.submitGet(bob)
	const bound = 1 << 20
	respondWithMoved := func(termIncrement uint64) *wire.Read {
		s.runFor(10 * time.Millisecond)
		requestCount := requests.countMessages() + 1
		witness := reports.awaitMessage().(*wire.TermReport).TermWitness
		witness.Term += termIncrement
		request := requests.envelopes[requestCount-2]
		s.injectFrame(leader, s.observer, 0, wire.Envelope{Group: request.Group, CallID: request.CallID, Body: &wire.Moved{ReadBound: bound, Witness: witness}})
		s.waitUntil("the read is sent again", func() bool { return requests.countMessages() == requestCount })
		return requests.envelopes[requestCount-1].Body.(*wire.Read)
	}
	requireEqual(s, "unconfirmed_bound", respondWithMoved(1).Bound, 0)
	requireEqual(s, "confirmed_bound", respondWithMoved(0).Bound, bound)
	requests.releaseMessages()
	read.requireRows("bob=100")
}
