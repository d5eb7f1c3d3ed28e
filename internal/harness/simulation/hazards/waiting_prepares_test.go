package hazards

import (
	"testing"
	"time"
)

func TestTransactionHasABoundedNumberOfWaitingPrepares(t *testing.T) {
	const stepCount = 10_000
	s := startScript(t)
	holder := s.beginLongTransaction(s.rival, bob).submitWrites(makePut(bob, "0"))
	s.awaitLockCount(bob, 1)
	waiter := s.beginTransaction(s.coordinator, alice)
	for range stepCount {
		waiter.submitWrites(makeAdd(bob, 1))
	}
	s.runFor(time.Second)
	requireBelow(s, "lock_wait_count", s.countEvents("lock_wait"), 1100)
	holder.submitCommit().requireCommit()
	waiter.submitCommit().requireCommit()
	s.requireBalances(100, stepCount)
}
