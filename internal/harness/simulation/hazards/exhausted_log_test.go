package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// exhaustLog follows fillLogOnlyReplica. It commits without writes until that fails, and returns the last commit.
func (s *script) exhaustLog() (committed *transaction) {
	s.Helper()
	for range 100 {
		attempt := s.createTransaction(s.rival, bob, time.Second).submitCommit()
		if attempt.awaitResponse().GetError() != nil {
			attempt.requireError(reasonUnavailable)
			s.runFor(time.Second) // The last commit deletes its record.
			return committed
		}
		committed = attempt
	}
	s.Fatal("commit_count=100 commits without writes succeeded, expected a refusal")
	return nil
}

// holdWriteGateReports lets requests reach a leader whose gate refuses them.
func (s *script) holdWriteGateReports() {
	s.holdMessages(messages{class: matchKinds(wire.KindWriteGateReport)})
}

func TestExhaustedLogEndsTransactionsWithoutEntries(t *testing.T) {
	for name, run := range map[string]func(s *script, committed *transaction){
		"outcome of a commit": func(_ *script, committed *transaction) { committed.queryOutcome().requireOutcome(outcomeCommitted) },
		"outcome of an unused ID": func(s *script, _ *transaction) {
			query := s.createTransaction(s.coordinator, bob, time.Second).queryOutcome()
			query.requirePending()
			query.requireOutcome(outcomeAborted)
		},
		"outcome before a distant deadline": func(s *script, _ *transaction) {
			s.createTransaction(s.coordinator, bob, time.Minute).queryOutcome().requireError(reasonUnavailable)
		},
		"write with its record there": func(s *script, _ *transaction) {
			s.createTransaction(s.coordinator, bob, time.Second).submitBatch(makeTransfer(10)...).requireError(reasonUnavailable)
		},
		"write with its record elsewhere": func(s *script, _ *transaction) {
			s.submitBatch(s.coordinator, makeTransfer(10)...).requireError(reasonUnavailable)
		},
		"validation of a read": func(s *script, _ *transaction) {
			writer := s.beginTransaction(s.coordinator, alice)
			writer.submitGet(bob).requireRows("bob=110")
			writer.submitCommit(makePut(alice, "0")).requireError(reasonUnavailable)
		},
		"rollback of a reservation": func(s *script, _ *transaction) {
			for range 2 {
				reader := s.beginTransaction(s.coordinator, bob)
				read := reader.submitGetForUpdate(bob)
				read.requireRows("bob=110")
				requireBelow(s, "read_duration", read.Completed-read.Submitted, quietPeriod)
				reader.submitRollback().awaitSuccess()
			}
		},
		"recovery of a staged transfer": func(s *script, _ *transaction) {
			s.holdMessages(messages{class: prepares, key: bob})
			transfer := s.createTransaction(s.coordinator, alice, time.Second).submitBatch(makeTransfer(10)...)
			s.awaitLockCount(alice, 1)
			crashHosts(s.coordinator)
			s.awaitLockCount(alice, 0)
			transfer.queryOutcome().requireOutcome(outcomeAborted)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, smallRetainedLog)
			s.holdWriteGateReports()
			_, logOnlyHost, _ := s.fillLogOnlyReplica()
			committed := s.exhaustLog()
			lastIndex := s.inspectReplica(bob, logOnlyHost).LastIndex
			run(s, committed)
			s.runFor(time.Second)
			s.requireBalances(100, 110)
			requireEqual(s, "last_index", s.inspectReplica(bob, logOnlyHost).LastIndex, lastIndex)
		})
	}
}

// No fence keeps the delayed write out, so an earlier report of an abort would be wrong.
func TestExhaustedLogReportsNoAbortBeforeTheDeadline(t *testing.T) {
	for _, recordKey := range []string{alice, bob} {
		t.Run(recordKey, func(t *testing.T) {
			s := startScriptWith(t, smallRetainedLog)
			s.holdWriteGateReports()
			_, _, absent := s.fillLogOnlyReplica()
			s.exhaustLog()
			write := s.holdMessages(messages{class: prepares, key: bob})
			transfer := s.createTransaction(s.coordinator, recordKey, time.Minute).submitBatch(makeTransfer(10)...)
			write.awaitMessage()
			query := transfer.queryOutcome()
			s.runFor(time.Second)
			query.requirePending()
			s.restartHosts(absent)
			query.requireOutcome(outcomeAborted)
			write.releaseMessages()
			transfer.requireError(reasonUnavailable)
			s.requireBalances(100, 110)
		})
	}
}

func TestCommitsToAnExhaustedLogFailAtOnce(t *testing.T) {
	s := startScriptWith(t, smallRetainedLog)
	s.fillLogOnlyReplica()
	s.exhaustLog()
	for range 4 {
		commit := s.beginTransaction(s.coordinator, bob).submitCommit()
		commit.requireError(reasonUnavailable)
		requireBelow(s, "commit_duration", commit.Completed-commit.Submitted, quietPeriod)
		s.runFor(time.Second)
	}
}

func TestExhaustedLogTakesEntriesOnceTheGroupHasAnotherCopy(t *testing.T) {
	for name, endAbsence := range map[string]func(*simulation.Host){"return": (*simulation.Host).Restart, "repair": (*simulation.Host).Destroy} {
		t.Run(name, func(t *testing.T) {
			config := smallRetainedLog
			config.Settings.RepairDelay = 2 * stepTimeout
			s := startScriptWith(t, config)
			_, logOnlyHost, absent := s.fillLogOnlyReplica()
			s.exhaustLog()
			endAbsence(absent)
			s.awaitNewNodeID(logOnlyHost)
			s.runFor(stepTimeout)
			s.commitBatch(makeAdd(bob, 10))
			s.requireBalances(100, 120)
		})
	}
}

// checkRefusedTransfer requires that a transfer with its record in the exhausted log does not delay a read of alice.
func (s *script) checkRefusedTransfer() error {
	transfer := s.createTransaction(s.coordinator, bob, 2*time.Second).submitBatch(makeTransfer(10)...)
	s.runFor(20 * time.Millisecond)
	read := s.submitGet(alice)
	read.requireRows("alice=100")
	transfer.requireError(reasonUnavailable)
	if latency := read.Completed - read.Submitted; latency >= quietPeriod {
		return fmt.Errorf("read_latency=%v, expected below %v", latency, quietPeriod)
	}
	return nil
}

func TestTransfersToAnExhaustedLogLockNoHealthyKey(t *testing.T) {
	for name, isCutOffFromLeader := range map[string]bool{"direct": false, "through a follower": true} {
		t.Run(name, func(t *testing.T) {
			s := startScriptWith(t, smallRetainedLog)
			leader, logOnlyHost, absent := s.fillLogOnlyReplica()
			if isCutOffFromLeader {
				s.partitionHost(leader, s.coordinator)
			}
			s.exhaustLog()
			lastIndex := s.inspectReplica(bob, logOnlyHost).LastIndex
			for range 4 {
				s.requireSuccess(s.checkRefusedTransfer())
				s.runFor(6 * time.Second)
			}
			requireEqual(s, "last_index", s.inspectReplica(bob, logOnlyHost).LastIndex, lastIndex)

			absent.Restart()
			s.awaitNewNodeID(logOnlyHost)
			s.runFor(stepTimeout)
			s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
			s.requireBalances(90, 120)
		})
	}
}

func TestCommitsTakeTwoRoundsUntilAGateIsKnownToBeOpen(t *testing.T) {
	s := startScriptWith(t, smallRetainedLog)
	_, logOnlyHost, absent := s.fillLogOnlyReplica()
	s.exhaustLog()
	s.holdWriteGateReports()
	for range 3 {
		s.runFor(6 * time.Second) // The latest report has then expired.
		s.requireSuccess(s.checkRefusedTransfer())
	}

	absent.Restart()
	s.awaitNewNodeID(logOnlyHost)
	s.runFor(stepTimeout)
	for _, isStaged := range []bool{false, true} {
		sent := s.recordMessages(messages{class: prepares, key: alice})
		s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
		requireEqual(s, "is_staged", sent.awaitMessage().(*wire.PrepareBatch).Items[0].Prepare.Staging != nil, isStaged)
	}
	s.requireBalances(80, 130)
}
