package hazards

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

const missedDeletionKey = "bob/deleted"

// startScriptWithMissedDeletion returns the only replica with an unresolved row. It has just missed the deletion of missedDeletionKey.
func startScriptWithMissedDeletion(t *testing.T) (*script, *simulation.Host) {
	s, complete := startScriptWithOnlyCopy(t)
	s.commitBatch(makePut(missedDeletionKey, "1"))
	s.commitBatch(makeTransfer(1)...)
	s.runFor(quietPeriod)
	killHosts(complete)
	s.fillGroup()
	deletedAt := s.commitBatch(makeDelete(missedDeletionKey))
	for _, host := range s.listMembersOfBob()[:2] {
		s.waitUntil("the deletion is collected", func() bool { return host.GetHorizons().Deletion >= deletedAt })
	}
	s.restartHosts(complete)
	s.runFor(detectionPeriod)
	return s, complete
}

func TestCopyDoesNotBringBackADisputeThatEndsDuringItsExchange(t *testing.T) {
	s, complete := startScriptWithMissedDeletion(t)
	s.submitGet(missedDeletionKey).requireDispute(missedDeletionKey)
	// The leaseholder lacks that row, so only its list of disputes has the key.
	listing := s.holdMessages(messages{from: s.awaitLeaseholder(bob).Host, to: complete, class: func(body wire.Message) bool {
		message, isVerification := body.(*wire.Verification)
		return isVerification && message.IsResponse && bytes.Contains(message.Payload, []byte(bobSavings))
	}})
	listing.awaitMessage()
	s.requireVerification(kv.MakePointSpan([]byte(missedDeletionKey)), verification.KeepDeletions, 1, 1)
	listing.releaseMessages()
	s.runFor(10 * time.Millisecond)
	s.submitGet(missedDeletionKey).requireRows(missedDeletionKey + "=absent")
	s.requireVerification(savingsSpan, verification.KeepRows, 2, 0)
}

func TestKeyThatWasDeletedDuringAnAbsenceServesBesideAnUnresolvedRow(t *testing.T) {
	s, complete := startScriptWithMissedDeletion(t)
	var violation error
	if failure := s.submitGet(missedDeletionKey).awaitResponse().GetError(); failure != nil {
		s.requireDisputeError(failure, missedDeletionKey)
		violation = fmt.Errorf("the get of the deleted key has error=%v", failure)
	}
	testcheck.ExpectFailure(t, "An unresolved row and a long absence make a group refuse further keys", violation)

	_, err := s.observer.RunVerification(kv.MakePointSpan([]byte(missedDeletionKey)), verification.KeepDeletions)
	s.requireSuccess(err)
	s.requireVerification(savingsSpan, verification.KeepRows, 2, 0)
	s.awaitClosedRowGaps(complete)
	s.submitGet(missedDeletionKey).requireRows(missedDeletionKey + "=absent")
}

func TestOutcomeOnWhichTheReplicasDifferIsNotAnswered(t *testing.T) {
	s := startScript(t)
	transfer := s.submitBatch(s.coordinator, makePut(bobSavings, "0"))
	transfer.awaitSuccess()
	committedAt := transfer.queryOutcome().requireOutcome(parakvv1.Outcome_OUTCOME_COMMITTED)
	id, err := parakvv1.DecodeTransactionID(transfer.id)
	s.requireSuccess(err)
	meta := coordinator.ConvertFromClientID(id)
	s.runFor(meta.ID.Deadline.Sub(s.readClusterTime()) + quietPeriod)
	s.commitBatch(makeTransfer(0)...)
	s.waitUntilConverged()
	storeOutcome := func(session *mvcc.Session) { session.PutOutcome(meta.RecordKey, meta.ID, committedAt+1) }
	s.awaitLeaseholder(bob).Host.EditStore(storeOutcome)
	s.requireVerification(savingsSpan, verification.KeepNeither, 0, 1)
	var violation error
	if outcome := transfer.queryOutcome().awaitResponse().GetGetOutcome(); outcome != nil && outcome.CommitTimestamp != uint64(committedAt) {
		violation = fmt.Errorf("commit_timestamp=%d, expected %d or a refusal", outcome.CommitTimestamp, committedAt)
	}
	testcheck.ExpectFailure(t, "`GetOutcome` answers from an outcome on which the replicas differ", violation)
	s.requireVerification(savingsSpan, verification.KeepRows, 1, 0)
}
