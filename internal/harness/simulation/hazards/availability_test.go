package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func TestMajorityKeepsServing(t *testing.T) {
	type hosts = []*simulation.Host
	for name, test := range map[string]struct {
		inject func(s *script, leader, firstFollower, secondFollower *simulation.Host)
		// keepsLease is set if the leader still has a working majority.
		keepsLease bool
		maxLatency time.Duration
	}{
		"leader cannot send":          {func(s *script, leader, _, _ *simulation.Host) { s.blockLinks(hosts{leader}, s.cluster.Hosts) }, false, time.Second},
		"leader cannot receive":       {func(s *script, leader, _, _ *simulation.Host) { s.blockLinks(s.cluster.Hosts, hosts{leader}) }, false, time.Second},
		"leader reaches only clients": {func(s *script, leader, first, second *simulation.Host) { s.partitionHost(leader, first, second) }, false, time.Second},
		"leader reaches one follower": {func(s *script, leader, first, _ *simulation.Host) { s.partitionHost(leader, first) }, true, time.Second},
		"leader reaches no client":    {func(s *script, leader, _, _ *simulation.Host) { s.partitionHost(leader, s.rival, s.observer) }, true, time.Second},
		// A stalled node first heartbeats for 600 ms, and only then does its lease run out.
		"leader disk stalls":   {func(s *script, leader, _, _ *simulation.Host) { s.stallDisk(leader) }, false, 1500 * time.Millisecond},
		"follower disk stalls": {func(s *script, _, first, _ *simulation.Host) { s.stallDisk(first) }, true, time.Second},
		"zone fails":           {func(s *script, leader, _, _ *simulation.Host) { crashHosts(s.cluster.Hosts[0], leader, s.coordinator) }, false, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			leader, firstFollower, secondFollower := s.getInitialMembers(bob)
			test.inject(s, leader, firstFollower, secondFollower)
			for range 10 {
				startedAt := s.cluster.Now()
				s.commitBatch(makeTransfer(1)...)
				requireBelow(s, "commit_latency", s.cluster.Now()-startedAt, test.maxLatency)
				s.runFor(quietPeriod)
			}
			s.requireBalances(90, 110)
			requireEqual(s, "leader_keeps_lease", s.awaitLeaseholder(bob).Host == leader, test.keepsLease)
		})
	}
}

// The read waits for a lock whose recovery calls two more leaseholders in the
// silent zone, each from a node that has not called it before.
func TestSilentZoneCostsOneSuspicionTimeoutForAChainOfCalls(t *testing.T) {
	s := startScript(t)
	recordLeader, _, _ := s.getInitialMembers(alice)
	writeLeader, _, _ := s.getInitialMembers(bob)
	silentHosts := []*simulation.Host{s.coordinator, recordLeader, writeLeader}
	s.holdMessages(messages{class: prepareReplies, to: s.coordinator})
	s.submitBatch(s.coordinator, append(makeTransfer(10), makePut(carol, "1"))...)
	s.awaitRecordCount(alice, 1)
	s.awaitLockCount(bob, 1)
	s.awaitLockCount(carol, 1)
	for _, host := range silentHosts {
		requireEqual(s, "zone", host.Zone, s.coordinator.Zone)
		host.Pause()
	}

	pausedAt := s.cluster.Now()
	s.submitGet(carol).requireRows("carol=1")
	// One failover takes about 600 ms, and each further suspicion timeout 250 ms.
	requireBelow(s, "read_latency", s.cluster.Now()-pausedAt, 800*time.Millisecond)
}

// The system group is on the same nodes as alice's group, so it is lost too.
func TestGroupWithoutAMajorityRejectsWhileOthersServe(t *testing.T) {
	s := startScript(t)
	_, firstFollower, secondFollower := s.getInitialMembers(alice)
	crashHosts(firstFollower, secondFollower)
	s.runFor(time.Second)

	s.submitGet(alice).requireError(reasonUnavailable)
	s.submitBatch(s.rival, makeAdd(alice, 1)).requireError(reasonUnavailable)
	s.submitBatch(s.rival, makeTransfer(10)...).requireError(reasonUnavailable)
	requireEqual(s, "lock_count", s.awaitLeaseholder(bob).LockCount, 0)
	s.commitBatch(makeAdd(bob, -1), makePut(carol, "1"))
	s.submitGet(bob, carol).requireRows("bob=99 carol=1")
}

func TestOverloadThatDelaysHeartbeatsGivesOnlyCorrectResponses(t *testing.T) {
	s := startScriptWith(t, simulation.Config{MaxActiveRequests: 16})
	delayed := s.holdMessages(messages{class: heartbeats})
	var transfers []*transaction
	for range 40 {
		for range 20 {
			transfers = append(transfers, s.submitBatch(s.coordinator, makeAdd(alice, 1), makeAdd(bob, 1)))
		}
		s.runFor(20 * time.Millisecond)
	}
	requireEqual(s, "is_queueing", s.coordinator.GetNode().GetAdmissionState().QueueLength > 0, true)
	s.requireEvent("promise_withdrawn")
	delayed.releaseMessages()
	releasedAt := s.cluster.Now()
	s.commitBatch(makeAdd(alice, 1), makeAdd(bob, 1))
	requireBelow(s, "resumption_delay", s.cluster.Now()-releasedAt, time.Second)

	balance := 101
	for _, transfer := range transfers {
		if response := transfer.awaitResponse(); response.GetCommitBatch() != nil {
			balance++
		} else {
			transfer.requireError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED)
		}
	}
	s.requireEvent("request_shed")
	s.requireBalances(balance, balance)
}
