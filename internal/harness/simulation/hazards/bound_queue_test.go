package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Three debits of alice wait for the failover of bob's group. Each later debit depends on their outcomes.
func TestDebitsOfANearlyEmptyAccountWaitForAFailoverOfAnotherGroup(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(batch, "1000000"))
	crashHosts(s.awaitLeaseholder(bob).Host)
	for range 3 {
		s.submitBatch(s.coordinator, makeTransfer(33)...)
	}
	s.awaitLockCount(alice, 3)
	debits := s.startStream(makeBatchStream("debits", 4*time.Millisecond, makeAdd(alice, -50), makeAdd(batch, 50)))
	credits := s.startStream(makeBatchStream("credits", 4*time.Millisecond, makeAdd(alice, 10), makeAdd(batch, -10)))
	for end := s.cluster.Now() + time.Second; s.cluster.Now() < end; {
		read := s.submitGet(alice, batch)
		read.awaitSuccess()
		requireBelow(s, "read_latency", read.Completed-read.Submitted, time.Second)
	}
	s.stopStreams(time.Second, debits, credits)
	requireEqual(s, "overloaded_count", debits.failures[parakvv1.ErrorReason_ERROR_REASON_OVERLOADED], 0)
}
