package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// deposeLeaderByFalseRefusal returns a running leaseholder of bob whose lease has not expired, and the
// timestamp at which its successor has committed bob=200.
func (s *script) deposeLeaderByFalseRefusal() (*simulation.Host, hlc.Timestamp) {
	s.Helper()
	leader, _, _ := s.getInitialMembers(bob)
	s.partitionHost(leader, s.cluster.Hosts...)
	s.cluster.Network.RefuseDials(s.cluster.Hosts, leader)
	timestamp := s.commitBatch(makeAdd(bob, 100))
	s.requireEvent("promise_shortened")
	requireEqual(s, "has_lease", s.inspectReplica(bob, leader).HasLease, true)
	return leader, timestamp
}

func TestLeaderThatAFalseRefusalDeposedServesNoStaleGet(t *testing.T) {
	s := startScript(t)
	s.observer, _ = s.deposeLeaderByFalseRefusal()
	read, step := s.submitGet(bob), s.beginTransaction(s.observer, bob).submitGet(bob)
	s.runFor(quietPeriod)
	s.healFaults()
	read.requireRows("bob=200")
	step.requireRows("bob=200")
}

func TestLeaderThatAFalseRefusalDeposedServesOnlyReadsBelowItsSuccessor(t *testing.T) {
	s := startScript(t)
	leader, follower, _ := s.getInitialMembers(bob)
	ceiling := s.recordMessages(messages{class: heartbeatReplies, from: follower, to: leader}).awaitPromise()
	s.runFor(5 * time.Millisecond)
	_, commitTimestamp := s.deposeLeaderByFalseRefusal()
	requireBelow(s, "ceiling", ceiling, commitTimestamp)
	readAt := func(timestamp hlc.Timestamp) wire.Kind {
		responses := s.recordMessages(messages{class: matchKinds(wire.KindReadResult, wire.KindRedirect), from: leader})
		defer responses.stopCapturing()
		s.injectFrame(s.observer, leader, 0, wire.Envelope{Group: s.findGroup(bob), CallID: 1 << 8, Body: &wire.Read{Keys: [][]byte{[]byte(bob)}, Timestamp: timestamp}})
		return responses.awaitMessage().GetKind()
	}
	requireEqual(s, "response_below_ceiling", readAt(ceiling.Add(-50*time.Millisecond)), wire.KindReadResult)
	requireEqual(s, "response_at_commit", readAt(commitTimestamp), wire.KindRedirect)
}

func TestFalseRefusalOfAConnectedLeaderMovesNoLease(t *testing.T) {
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	s.cluster.Network.RefuseDials(s.cluster.Hosts, leader)
	s.runFor(time.Second)
	s.requireEvent("promise_shortened")
	s.requireEventCount("election_started", 0)
	s.submitGet(bob).requireRows("bob=100")
}

func TestLockWithoutARecordIsReleasedSoonAfterItsCoordinatorIsKilled(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: prepares, key: alice})
	s.submitBatch(s.coordinator, makeTransfer(10)...)
	s.awaitLockCount(bob, 1)
	killedAt := s.cluster.Now()
	s.coordinator.Crash(simulation.CrashProcess)
	s.submitGet(bob).requireRows("bob=100")
	requireBelow(s, "read_time", s.cluster.Now()-killedAt, 50*time.Millisecond)
}
