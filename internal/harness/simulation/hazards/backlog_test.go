package hazards

import (
	"fmt"
	"testing"
	"time"
)

// openTransactions leaves count transactions with one lock each in bob's group.
func (s *script) openTransactions(prefix string, count int) (transactions []*transaction) {
	for _, put := range makePuts(bob+"/"+prefix, count, "value") {
		transactions = append(transactions, s.beginTransaction(s.coordinator, alice).submitWrites(put))
	}
	return transactions
}

func TestPushCountIsIndependentOfTheBacklog(t *testing.T) {
	for _, transactionCount := range []int{500, 4000} {
		t.Run(fmt.Sprint(transactionCount), func(t *testing.T) {
			s := startScript(t)
			s.openTransactions("live", transactionCount)
			s.awaitLockCount(bob, transactionCount)
			s.runFor(2 * time.Second)
			requireBelow(s, "push_count", s.countEvents("push_sent"), 200)
			// One starved leaseholder makes all transactions old, so every pair of nodes then sends at the lasting rate.
			initialCount := s.countEvents("push_sent")
			s.runFor(time.Second)
			requireBelow(s, "push_count_per_second", s.countEvents("push_sent")-initialCount, 10)
			s.requireEventCount("recovery_requested", 0)
		})
	}
}

func TestLocksThatALiveCoordinatorForgotAreRemovedPastThePushBudget(t *testing.T) {
	const transactionCount = 3000
	s := startScript(t)
	transactions := s.openTransactions("forgotten", transactionCount)
	s.awaitLockCount(bob, transactionCount)
	s.holdMessages(messages{class: resolutions, from: s.coordinator})
	for _, t := range transactions {
		t.submitRollback()
	}
	startedAt := s.cluster.Now()
	s.awaitLockCount(bob, 0)
	requireBelow(s, "removal_time", s.cluster.Now()-startedAt, 4*time.Second)
}
