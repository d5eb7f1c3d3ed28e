package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// holdSilenceReports makes a failover wait until the promises expire, as in a cluster whose heartbeats are often late.
func (s *script) holdSilenceReports() {
	s.holdMessages(messages{class: matchKinds(wire.KindSilenceReport)})
}

func TestLeaderThatResumesDeposedWithinItsLeaseGivesNoStaleAnswer(t *testing.T) {
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	leader.Pause()
	s.partitionHost(leader, s.cluster.Hosts...)
	s.commitBatch(makeAdd(bob, 100))
	s.requireEvent("silence_confirmed")
	leader.Resume()
	requireEqual(s, "has_lease", s.inspectReplica(bob, leader).HasLease, true)

	s.observer = leader
	read := s.submitGet(bob)
	// Only the successor's balance covers this debit.
	debit := s.submitBatch(leader, makeAdd(bob, -150))
	s.runFor(quietPeriod / 2)
	read.requirePending()
	debit.requirePending()
	s.healFaults()
	debit.requireCommit()
	if rows := formatRows(read.awaitResponse().GetGet().GetRows()); rows != "bob=200" {
		requireEqual(s, "rows", rows, "bob=50")
	}
}

func TestLeaderThatOnlyOneFollowerReportsSilentIsNotDeclaredFailed(t *testing.T) {
	s := startScript(t)
	leader, follower, _ := s.getInitialMembers(bob)
	s.partitionHost(leader, follower)
	s.runFor(time.Second)
	s.requireEventCount("silence_confirmed", 0)
	s.requireEventCount("leader_elected", 0)
}

func TestLeaseReturnsAfterOnePauseAboveTheSilenceTimeout(t *testing.T) {
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	leader.Pause()
	s.cluster.Schedule(300*time.Millisecond, leader.Resume)
	credit := s.submitBatch(s.coordinator, makeAdd(bob, 10))
	credit.requireCommit()
	requireBelow(s, "commit_latency", credit.Completed-credit.Submitted, 200*time.Millisecond)
	s.runFor(stepTimeout)
	requireEqual(s, "leaseholder", s.awaitLeaseholder(bob).Host, leader)
	s.requireEventCount("slowness_detected", 0)
}
