package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

func TestAddsResolvedInReverseOrderAreExactAtEveryTimestamp(t *testing.T) {
	s := startScript(t)
	slowResolution := s.holdMessages(messages{class: resolutions, key: bob, from: s.coordinator})
	first := s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
	secondResolved := s.recordMessages(messages{class: confirmations, key: bob})
	second := s.commitBatch(makeTransfer(1)...)
	secondResolved.awaitMessage()
	slowResolution.releaseMessages()
	s.awaitEvent("add_resolved_out_of_order")

	s.submitGetAt(first-1, alice, bob).requireRows("alice=100 bob=100")
	s.submitGetAt(first, alice, bob).requireRows("alice=90 bob=110")
	s.submitGetAt(second-1, alice, bob).requireRows("alice=90 bob=110")
	s.submitGetAt(second, alice, bob).requireRows("alice=89 bob=111")
}

func TestDebitWaitsForThePendingCreditThatItNeeds(t *testing.T) {
	startDebit := func(s *script) (credit, debit *transaction) {
		credit = s.beginTransaction(s.coordinator, bob).submitWrites(makeAdd(bob, 50))
		s.awaitLockCount(bob, 1)
		debit = s.submitBatch(s.rival, makeAdd(bob, -150))
		debit.requirePending()
		return credit, debit
	}
	t.Run("credit aborts", func(t *testing.T) {
		s := startScript(t)
		credit, debit := startDebit(s)
		credit.submitRollback()
		requireEqual(s, "failure", debit.requireError(reasonConditionFailed).Condition.Failure, parakvv1.ConditionFailure_CONDITION_FAILURE_BELOW_MINIMUM)
		s.requireBalances(100, 100)
	})
	t.Run("credit commits", func(t *testing.T) {
		s := startScript(t)
		credit, debit := startDebit(s)
		requireBelow(s, "credit_timestamp", credit.submitCommit().requireCommit(), debit.requireCommit())
		s.requireBalances(100, 0)
	})
}

func TestUnboundedDebitWaitsForAPendingDebitWhoseBoundItWouldBreak(t *testing.T) {
	s := startScript(t)
	bounded := s.beginTransaction(s.coordinator, bob).submitWrites(makeAdd(bob, -100))
	s.awaitLockCount(bob, 1)
	overdraft := makeAdd(bob, -50)
	overdraft.AllowNegative = true
	unbounded := s.submitBatch(s.rival, overdraft)
	unbounded.requirePending()

	requireBelow(s, "bounded_timestamp", bounded.submitCommit().requireCommit(), unbounded.requireCommit())
	s.requireBalances(100, -50)
}

func TestAddsContinueWhileAWriterWaitsOnAnUndecidableAdd(t *testing.T) {
	s := startScript(t)
	_, replies := s.stageTransfer(stepTimeout)
	recordLeader, recordFollower, _ := s.getInitialMembers(alice)
	crashHosts(s.coordinator, recordLeader, recordFollower)
	replies.dropMessages()
	writer := s.submitBatch(s.observer, makePut(bob, "0"))
	s.awaitEvent("lock_wait")

	var lastAdd hlc.Timestamp
	for range 3 {
		startedAt := s.cluster.Now()
		lastAdd = s.commitBatch(makeAdd(bob, 1))
		requireBelow(s, "add_latency", s.cluster.Now()-startedAt, time.Second)
		writer.requirePending()
	}
	s.restartHosts(recordLeader)
	writer.requireCommit()
	s.submitGetAt(lastAdd, alice, bob).requireRows("alice=90 bob=113")
	s.requireBalances(90, 0)
}

func TestStreamOfAddsStarvesNoReaderOrExclusiveWriter(t *testing.T) {
	for name, submit := range map[string]func(*script) call{
		"get":  func(s *script) call { return s.submitGet(alice, bob) },
		"scan": func(s *script) call { return s.submitScan(&parakvv1.ScanRequest{}) },
		"put":  func(s *script) call { return s.submitBatch(s.rival, makePut(bob, "0")).call },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			const addCount, interval = 600, 500 * time.Microsecond
			var adds []*transaction
			for index := range addCount {
				s.cluster.Schedule(time.Duration(index)*interval, func() {
					adds = append(adds, s.submitBatch(s.coordinator, makeAdd(alice, 1), makeAdd(bob, 1)))
				})
			}
			s.runFor(50 * time.Millisecond)
			requireEqual(s, "adds_overlap", s.awaitLeaseholder(bob).LockCount > 1, true)

			startedAt := s.cluster.Now()
			submit(s).awaitSuccess()
			requireBelow(s, "latency", s.cluster.Now()-startedAt, addCount*interval/3)
			s.requireEvent("lock_wait")
			s.runFor(addCount * interval)
			for _, add := range adds {
				add.requireCommit()
			}
			s.submitGet(alice).requireRows(fmt.Sprintf("alice=%d", 100+addCount))
		})
	}
}
