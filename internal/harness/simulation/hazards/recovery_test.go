package hazards

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// The successor has exchanged no message with the coordinator.
func TestSuccessorSuspectsTheCoordinatorsOfASilentZoneAtItsElection(t *testing.T) {
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	requireEqual(s, "coordinator_zone", s.coordinator.Zone, leader.Zone)
	s.beginTransaction(s.coordinator, bob).submitWrites(makePut(bob, "0"))
	s.awaitLockCount(bob, 1)
	s.runFor(quietPeriod)
	for _, host := range s.cluster.Hosts {
		if host.Zone == leader.Zone {
			host.Pause()
		}
	}
	read := s.submitGet(bob)
	read.requireRows("bob=100")
	requireBelow(s, "read_latency", read.Completed-read.Submitted, 500*time.Millisecond)
}

func TestWriteThatRecoveryFoundAbsentIsRejectedLater(t *testing.T) {
	for name, movesLease := range map[string]bool{"same leaseholder": false, "new leaseholder": true} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			lateWrite := s.holdMessages(messages{class: prepares, key: bob})
			transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
			s.awaitRecordCount(alice, 1)
			// While the response is held, nothing but the fence can reject the write.
			responses := s.holdMessages(messages{class: queryReplies})
			recovery := transfer.queryOutcome()
			responses.awaitMessage()
			s.requireEventCount("write_fenced", 1)
			if movesLease {
				s.moveLease(bob)
			}
			replies := s.recordMessages(messages{class: prepareReplies, key: bob})
			lateWrite.releaseMessages()
			replies.awaitPrepareStatus(wire.PrepareClosed)

			responses.releaseMessages()
			recovery.requireOutcome(outcomeAborted)
			transfer.requireError(reasonUnavailable)
			s.requireBalances(100, 100)
		})
	}
}

func TestRecoveryDoesNotCountAWriteThatIsOnlyProposed(t *testing.T) {
	s := startScript(t)
	leader, _, _ := s.getInitialMembers(bob)
	appends := s.holdMessages(messages{class: replication, key: bob, from: leader})
	transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
	s.awaitProposal(bob, leader)
	s.awaitRecordCount(alice, 1)
	crashHosts(s.coordinator)
	query := s.recordMessages(messages{class: queries, to: leader})
	recovery := transfer.queryOutcome()
	query.awaitMessage()
	recovery.requirePending()

	crashHosts(leader)
	appends.dropMessages()
	recovery.requireOutcome(outcomeAborted)
	s.healFaults()
	s.requireBalances(100, 100)
}

func TestRacingRecoveriesReachOneOutcome(t *testing.T) {
	s := startScript(t)
	transfer, _ := s.stageTransfer(stepTimeout)
	firstRecoverer, _, _ := s.getInitialMembers(alice)
	slowQuery := s.holdMessages(messages{class: queries, from: firstRecoverer})
	first := transfer.queryOutcome()
	slowQuery.awaitMessage()
	s.moveLease(alice)
	recoveredAt := s.submitOutcomeQuery(s.rival, transfer.id).requireOutcome(outcomeCommitted)
	s.awaitRecordCount(alice, 0)
	s.requireEventCount("recovery_started", 2)

	slowQuery.releaseMessages()
	requireEqual(s, "commit_timestamp", first.requireOutcome(outcomeCommitted), recoveredAt)
	s.awaitEvent("write_fenced")
	s.requireBalances(90, 110)
	requireEqual(s, "commit_timestamp after the fence", transfer.queryOutcome().requireOutcome(outcomeCommitted), recoveredAt)
	s.requireEventCount("write_fenced", 1)
}

func TestFenceAfterTheCoordinatorCommittedAbortsNothing(t *testing.T) {
	s := startScript(t)
	replies := s.holdMessages(messages{class: prepareReplies, key: bob})
	slowQueries := s.holdMessages(messages{class: queries})
	s.holdMessages(messages{class: resolutions, key: carol, from: s.coordinator})
	transfer := s.submitBatch(s.coordinator, append(makeTransfer(10), makePut(carol, "fee"))...)
	s.awaitLockCount(bob, 1)
	s.awaitRecordCount(alice, 1)
	recovery := transfer.queryOutcome()
	slowQueries.awaitMessage()
	replies.releaseMessages()
	commitTimestamp := transfer.requireCommit()
	s.awaitLockCount(bob, 0)
	s.awaitLockCount(carol, 1)

	slowQueries.releaseMessages()
	requireEqual(s, "commit_timestamp", recovery.requireOutcome(outcomeCommitted), commitTimestamp)
	s.requireEventCount("write_fenced", 1)
	s.submitGet(alice, bob, carol).requireRows("alice=90 bob=110 carol=fee")
}

func TestDeposedLeaderDoesNotConfirmAResolution(t *testing.T) {
	s := startScript(t)
	leader, firstFollower, secondFollower := s.getInitialMembers(bob)
	resolution := s.holdMessages(messages{class: resolutions, key: bob})
	confirmed := s.recordMessages(messages{class: confirmations, from: leader})
	s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
	resolution.awaitMessage()
	s.partitionHost(leader, firstFollower, secondFollower)
	resolution.deliverMessages()
	s.awaitProposal(bob, leader)
	s.waitUntil("the leader is deposed", func() bool { return s.awaitLeaseholder(bob).Host != leader })
	requireEqual(s, "lock_count", s.awaitLeaseholder(bob).LockCount, 1)
	requireEqual(s, "record_count", s.awaitLeaseholder(alice).RecordCount, 1)

	resolution.dropMessages()
	s.awaitRecordCount(alice, 0)
	requireEqual(s, "confirmation_count", confirmed.countMessages(), 0)
	s.requireBalances(90, 110)
}

func TestDelayedMessagesAfterCleanupCreateNoRecord(t *testing.T) {
	s := startScript(t)
	staging := s.recordMessages(messages{class: prepares, key: alice})
	push := s.holdMessages(messages{class: pushes, key: bob})
	recoveryRequest := s.holdMessages(messages{class: recoveryRequests, key: alice})
	transfer, replies := s.stageTransfer(stepTimeout)
	s.submitGet(bob)
	push.awaitMessage()
	query := transfer.queryOutcome()
	recoveryRequest.awaitMessage()
	replies.releaseMessages()
	commitTimestamp := transfer.requireCommit()
	s.waitUntilConverged()
	s.requireEventCount("record_cleaned_up", 1)

	stagingReplies, pushResponses := s.recordMessages(messages{class: prepareReplies}), s.recordMessages(messages{class: pushReplies})
	staging.deliverMessages()
	stagingReplies.awaitPrepareStatus(wire.PrepareClosed)
	push.releaseMessages()
	pushResponses.awaitMessage()
	recoveryRequest.releaseMessages()
	requireEqual(s, "commit_timestamp", query.requireOutcome(outcomeCommitted), commitTimestamp)
	requireEqual(s, "record_count", s.awaitLeaseholder(alice).RecordCount, 0)
	s.requireBalances(90, 110)
}

func TestAbandonedLocksAreReleasedWithoutAReader(t *testing.T) {
	const idleTimeout = 300 * time.Millisecond
	for name, abandon := range map[string]func(*script){
		"coordinator silent": func(s *script) { crashHosts(s.coordinator) },
		"coordinator restarted": func(s *script) {
			crashHosts(s.coordinator)
			s.coordinator.Restart()
		},
		"client vanished": func(s *script) { s.awaitEvent("transaction_timed_out") },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			open := s.beginTransaction(s.coordinator, alice)
			open.begin.IdleTimeoutMicroseconds = uint64(idleTimeout.Microseconds())
			open.submitWrites(makeTransfer(10)...)
			s.awaitLockCount(alice, 1)
			s.awaitLockCount(bob, 1)
			abandonedAt := s.cluster.Now()
			abandon(s)

			s.awaitLockCount(alice, 0)
			s.awaitLockCount(bob, 0)
			requireBelow(s, "release_delay", s.cluster.Now()-abandonedAt, time.Second)
			s.requireBalances(100, 100)
		})
	}
}

func TestUnlistedWriteIsPresentWhenFirstReadPastRetention(t *testing.T) {
	s := startScriptWithShortRetention(t)
	s.holdMessages(messages{class: decisions, from: s.coordinator})
	s.holdMessages(messages{class: resolutions, key: bob})
	leaseholder, _, _ := s.getInitialMembers(bob)
	requests := s.holdMessages(messages{class: recoveryRequests, from: leaseholder})
	transfer := s.createTransaction(s.coordinator, alice, shortRetention).submitWrites(makeAdd(bob, 10))
	s.runFor(quietPeriod / 4) // The add is acknowledged, and too recent for a renewal, so the record does not list it.
	transfer.submitCommit(makeAdd(alice, -10)).requireCommit()
	crashHosts(s.coordinator)
	s.awaitEvent("recovery_committed")
	s.requireEventCount("recovery_query_sent", 0)

	s.runFor(3 * shortRetention)
	s.commitBatch(makeAdd(alice, 1)) // An entry advances the threshold that expires outcomes.
	requireEqual(s, "lock_count", s.awaitLeaseholder(bob).LockCount, 1)
	requests.dropMessages()
	s.requireBalances(91, 110)
}

func TestUncommittedLockPastRetentionIsRemoved(t *testing.T) {
	s := startScriptWithShortRetention(t)
	requests := s.holdMessages(messages{class: recoveryRequests})
	open := s.createTransaction(s.coordinator, alice, shortRetention).submitWrites(makeAdd(bob, 10))
	s.awaitLockCount(bob, 1)
	crashHosts(s.coordinator)
	s.runFor(3 * shortRetention)
	requireEqual(s, "lock_count", s.awaitLeaseholder(bob).LockCount, 1)

	requests.releaseMessages()
	s.requireBalances(100, 100)
	open.queryOutcome().requireOutcome(outcomeExpired)
}
