package hazards

import (
	"testing"
	"time"
)

// A waiver leaves the proof that takes a response of the leaseholder, and the one from the clocks of a majority.
func TestCommitWithWaivedStampsSucceedsAfterTheGroupOfItsAddLosesItsMajority(t *testing.T) {
	s := startScript(t)
	leader, successor, third := s.getInitialMembers(bob)
	alicePrepares := s.holdMessages(messages{class: prepares, key: alice})
	transfer := s.submitBatch(s.coordinator, makeTransfer(1)...)
	s.awaitLockCount(bob, 1)
	s.transferLease(bob, successor)
	s.submitBatch(successor, makeAdd(bob, 1)).requireCommit() // It passes the first add only after the waiver.
	crashHosts(leader, successor, third)
	releasedAt := s.cluster.Now()
	alicePrepares.releaseMessages()
	transfer.requireCommit()
	if wait := transfer.Completed - releasedAt; wait < 300*time.Millisecond || wait > time.Second {
		t.Fatalf("wait=%v, expected about the duration of one promise", wait)
	}
}
