package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestIDWithAnotherIncarnationHasItsOwnOutcome(t *testing.T) {
	s := startScript(t)
	transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
	transfer.requireCommit()
	fields, err := parakvv1.DecodeTransactionID(transfer.id)
	s.requireSuccess(err)
	fields.Incarnation++
	var violation error
	if outcome := s.submitOutcomeQuery(s.observer, fields.Encode()).awaitSuccess().GetGetOutcome().Outcome; outcome != outcomeAborted {
		violation = fmt.Errorf("an unused ID has outcome=%v, expected %v", outcome, outcomeAborted)
	}
	testcheck.ExpectFailure(t, "IDs that differ only in their incarnation share an outcome", violation)
}

func TestLocksOfASilentClientWithoutHeartbeatsAreReleasedWithinASecond(t *testing.T) {
	s := startScript(t)
	s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(alice, -10))
	s.awaitLockCount(alice, 1)
	s.runFor(time.Second)
	var violation error
	if lockCount := s.awaitLeaseholder(alice).LockCount; lockCount > 0 {
		violation = fmt.Errorf("lock_count=%d after 1 s, expected 0", lockCount)
	}
	testcheck.ExpectFailure(t, "A silent client without heartbeats keeps its locks until its idle timeout", violation)
}
