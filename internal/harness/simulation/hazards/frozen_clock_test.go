package hazards

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// deposeFrozenLeader returns a running leaseholder of bob whose clock shows a valid lease, and the
// timestamp at which its successor has committed bob=200. No frame has told it of that successor.
func (s *script) deposeFrozenLeader() (*simulation.Host, hlc.Timestamp) {
	s.Helper()
	leader, _, _ := s.getInitialMembers(bob)
	s.partitionHost(leader, s.cluster.Hosts...)
	leader.PauseWithClock()
	timestamp := s.commitBatch(makeAdd(bob, 100))
	leader.Resume()
	requireEqual(s, "has_lease", s.inspectReplica(bob, leader).HasLease, true)
	return leader, timestamp
}

func TestFrozenLeaderServesNoStaleGet(t *testing.T) {
	s := startScript(t)
	s.observer, _ = s.deposeFrozenLeader()
	read, step := s.submitGet(bob), s.beginTransaction(s.observer, bob).submitGet(bob)
	s.runFor(quietPeriod)
	s.healFaults()
	read.requireRows("bob=200")
	step.requireRows("bob=200")
}

func TestFrozenLeaderServesNoStaleScan(t *testing.T) {
	s := startScript(t)
	s.observer, _ = s.deposeFrozenLeader()
	span := &parakvv1.Span{Start: []byte(bob), End: []byte(carol)}
	scans := []call{
		s.submitScan(&parakvv1.ScanRequest{Span: span}),
		s.submitScan(&parakvv1.ScanRequest{Span: span, Limit: 1, IsLimitFinal: true}),
		s.beginTransaction(s.observer, bob).submitScan(&parakvv1.ScanRequest{Span: span}),
	}
	s.runFor(quietPeriod)
	s.healFaults()
	for _, scan := range scans {
		requireEqual(s, "rows", formatRows(scan.awaitPage().Rows), "bob=200")
	}
}

// Such a read needs no confirmation, because the successor's commits are above the ceiling of the lease.
func TestFrozenLeaderServesNoReadAtTheTimestampOfItsSuccessor(t *testing.T) {
	s := startScript(t)
	leader, timestamp := s.deposeFrozenLeader()
	responses := s.recordMessages(messages{class: matchKinds(wire.KindReadResult, wire.KindRedirect), from: leader})
	s.injectFrame(s.observer, leader, 0, wire.Envelope{Group: s.findGroup(bob), CallID: 1 << 8, Body: &wire.Read{Keys: [][]byte{[]byte(bob)}, Timestamp: timestamp}})
	requireEqual(s, "response_kind", responses.awaitMessage().GetKind(), wire.KindRedirect)
}

func TestFrozenLeaderReportsNoStaleFailedCondition(t *testing.T) {
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	s.partitionHost(leader, s.cluster.Hosts...)
	leader.PauseWithClock()
	s.commitBatch(makeDelete(bob))
	leader.Resume()
	insertion := s.beginTransaction(leader, bob).submitWrites(makePutIfAbsent(bob, "1"))
	s.runFor(quietPeriod)
	s.healFaults()
	if failure := insertion.awaitResponse().GetError(); failure.GetReason() == reasonConditionFailed {
		t.Fatalf("error=%v, although the key was deleted before the request", failure)
	}
}

func TestReadsSurviveALostLeaseQuery(t *testing.T) {
	s := startScript(t)
	s.observer, _, _ = s.getInitialMembers(bob)
	queries := s.holdMessages(messages{class: matchKinds(wire.KindLeaseQuery), key: bob})
	first, second := s.submitGet(bob), s.submitGet(bob)
	first.requirePending()
	queries.dropMessages()
	first.requireRows("bob=100")
	second.requireRows("bob=100")
	s.requireEventCount("request_resent", 0)
}

func TestLeaseConfirmationOfAnEarlierQueryReleasesNoRead(t *testing.T) {
	s := startScript(t)
	s.observer, _, _ = s.getInitialMembers(bob) // A reader in another zone needs no lease query.
	earlier := s.recordMessages(messages{class: matchKinds(wire.KindLeaseConfirmation), key: bob})
	s.submitGet(bob).requireRows("bob=100")
	earlier.stopCapturing()
	queries := s.holdMessages(messages{class: matchKinds(wire.KindLeaseQuery), key: bob})
	read := s.submitGet(bob)
	queries.awaitMessage()
	earlier.deliverMessages()
	read.requirePending()
	queries.releaseMessages()
	read.requireRows("bob=100")
}
