package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestTransfersBetweenTwoNearlyEmptyAccountsAreAllDecided(t *testing.T) {
	const maxLatency = 1500 * time.Millisecond
	s := startScript(t)
	s.commitBatch(makePut(alice, "2"), makePut(bob, "2"))
	forth := s.startStream(makeBatchStream("forth", 2900*time.Microsecond, makeTransfer(1)...))
	back := s.startStream(makeBatchStream("back", 3100*time.Microsecond, makeTransfer(-1)...))
	for end := s.cluster.Now() + 2*maxLatency; s.cluster.Now() < end; {
		read := s.submitGet(alice, bob)
		read.awaitSuccess()
		requireBelow(s, "read_latency", read.Completed-read.Submitted, maxLatency)
	}
	s.stopStreams(maxLatency, forth, back)
	requireEqual(s, "overloaded_count", forth.failures[parakvv1.ErrorReason_ERROR_REASON_OVERLOADED], 0)
	requireEqual(s, "timeout_count", forth.failures[reasonUnavailable]+back.failures[reasonUnavailable], 0)
}

func TestWaitingRequestsOfAFailedCoordinatorTakeNoLock(t *testing.T) {
	for name, step := range map[string]loadStep{"put": makeWriteStep(makePut(bob, "1")), "get for update": makeGetStep(true, bob)} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " restarts=", restarts), func(t *testing.T) {
				s := startScript(t)
				for range 30 {
					step(s.beginTransaction(s.coordinator, alice))
					s.runFor(time.Millisecond)
				}
				if crashHosts(s.coordinator); restarts {
					s.coordinator.Restart()
				}
				put := s.submitBatch(s.rival, makePut(bob, "2"))
				put.requireCommit()
				requireBelow(s, "latency", put.Completed-put.Submitted, time.Second)
			})
		}
	}
}

func TestReadDoesNotWaitForAnOpenWriterThroughAStagedTransfer(t *testing.T) {
	for name, submit := range map[string]func(*script) call{
		"get":  func(s *script) call { return s.submitGet(alice) },
		"scan": func(s *script) call { return s.submitScan(&parakvv1.ScanRequest{}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			open := s.beginTransaction(s.coordinator, bob).submitWrites(makePut(bob, "5"))
			s.awaitLockCount(bob, 1)
			var transfers []*transaction
			for range 50 {
				transfers = append(transfers, s.submitBatch(s.rival, makeTransfer(1)...))
			}
			s.awaitLockCount(alice, len(transfers))
			read := submit(s)
			read.awaitSuccess()
			requireBelow(s, "latency", read.Completed-read.Submitted, time.Second)
			for _, transfer := range transfers {
				transfer.requireError(reasonConflict)
			}
			open.submitCommit().requireCommit()
			s.requireBalances(100, 5)
		})
	}
}

func TestConditionsContinueWhileAWriterWaitsForAnOpenCondition(t *testing.T) {
	s := startScript(t)
	open := s.beginTransaction(s.coordinator, bob).submitWrites(makeCheckExists(bob))
	s.awaitLockCount(bob, 1)
	writer := s.submitBatch(s.observer, makeDelete(bob))
	s.runFor(stalledLockAge)
	s.submitBatch(s.rival, makeCheckExists(bob), makeAdd(alice, 1)).requireFairLatency()
	open.submitCommit().requireCommit()
	writer.requireCommit()
}

func TestWriterOfSeveralKeysHoldsBackNoAddsWhileItIsStalled(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(dollarFees, "0"))
	open := s.beginTransaction(s.coordinator, bob).submitWrites(makeAdd(dollarFees, 1))
	earlier := s.startFeeStreams(euroFees)
	sweep := s.submitBatch(s.observer, makePut(euroFees, "0"), makePut(dollarFees, "0"))
	s.runFor(stalledLockAge)
	later := s.startStream(makeBatchStream("later", 2*time.Millisecond, makeAdd(euroFees, 1), makeAdd(dollarFees, 1)))
	waitCount := s.countEvents("lock_wait")
	sweep.requirePending()
	s.requireEventCount("lock_wait", waitCount)
	open.submitCommit().requireCommit()
	sweep.requireCommit()
	requireBelow(s, "sweep_delay", sweep.Completed-open.Completed, 100*time.Millisecond)
	s.stopStreams(stalledLockAge, earlier...)
	s.requireStreamsCommit(later)
}

func TestExcessScansForUpdateAreRefusedInsteadOfTimingOut(t *testing.T) {
	s := startScript(t)
	scans := s.startStream(&requestStream{name: "scan", interval: 5 * time.Millisecond, timeout: time.Second, listSteps: func(uniqueKey string, _ bool) []loadStep {
		return []loadStep{makeScanStep(&parakvv1.ScanRequest{Span: makePrefixSpan(bob), ForUpdate: true}), makeCommitStep(makePut(bob+"/"+uniqueKey, ""))}
	}})
	s.runFor(3 * scans.timeout)
	s.stopStreams(scans.timeout, scans)
	requireEqual(s, "timeout_count", scans.failures[reasonUnavailable], 0)
	requireBelow(s, "refused_count", scans.failures[parakvv1.ErrorReason_ERROR_REASON_OVERLOADED], scans.startedCount*4/5)
}
