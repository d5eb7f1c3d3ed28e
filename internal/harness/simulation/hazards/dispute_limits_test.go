package hazards

import (
	"bytes"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

const missedDeletionKey = "bob/deleted"

// startScriptWithMissedDeletion returns the only replica with an unresolved row. It has just missed the deletion of missedDeletionKey.
func startScriptWithMissedDeletion(t *testing.T, isUncompared bool) (*script, *simulation.Host) {
	s, complete := startScriptWithOnlyCopy(t)
	s.commitBatch(makePut(missedDeletionKey, "1"))
	s.commitBatch(makeTransfer(1)...)
	s.runFor(quietPeriod)
	if isUncompared {
		removeUncomparedMarks(complete)
	}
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
	s, complete := startScriptWithMissedDeletion(t, true)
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

// The report of the copy reaches the leaseholder after the deciding pass has ended that dispute.
func TestCopyDoesNotReportADecidedRowAgain(t *testing.T) {
	s, complete := startScriptWithMissedDeletion(t, true)
	reports := s.holdMessages(messages{from: complete, to: s.awaitLeaseholder(bob).Host, class: func(body wire.Message) bool {
		message, isVerification := body.(*wire.Verification)
		return isVerification && !message.IsResponse && bytes.Contains(message.Payload, []byte(missedDeletionKey))
	}})
	s.runFor(3 * time.Second)
	s.requireVerification(kv.MakePointSpan([]byte(missedDeletionKey)), verification.KeepDeletions, 1, 1)
	reports.releaseMessages()
	s.runFor(10 * time.Millisecond)
	s.submitGet(missedDeletionKey).requireRows(missedDeletionKey + "=absent")
	s.requireVerification(savingsSpan, verification.KeepRows, 2, 0)
}

// A repeated message stands for any dispute that returns behind the cursor of the deciding pass.
func TestDecidingPassEndsADisputeThatHasReturned(t *testing.T) {
	s, _ := startScriptWithMissedDeletion(t, true)
	leader := s.awaitLeaseholder(bob).Host
	namesKey := messages{from: s.observer, to: leader, class: func(body wire.Message) bool {
		message, isVerification := body.(*wire.Verification)
		return isVerification && bytes.Contains(message.Payload, []byte(missedDeletionKey))
	}}
	additions := s.recordMessages(namesKey)
	s.requireVerification(savingsSpan, verification.KeepNeither, 0, 2)
	additions.stopCapturing()
	isDone := false
	s.observer.GetNode().StartVerification(kv.MakeSpanSet([]kv.Span{kv.MakePointSpan([]byte(missedDeletionKey))}), verification.KeepDeletions, func(verification.Report) { isDone = true })
	s.requireSuccess(s.cluster.RunUntil(stepTimeout, func() bool { return s.countEvents("row_repaired") > 0 }))
	// The first request ends the disputes of the page.
	requests := s.recordMessages(messages{from: s.observer, to: leader, class: verificationMessages.class})
	s.requireSuccess(s.cluster.RunUntil(stepTimeout, func() bool { return requests.countMessages() == 2 }))
	additions.deliverMessages()
	s.waitUntil("the pass has finished", func() bool { return isDone })
	s.submitGet(missedDeletionKey).requireRows(missedDeletionKey + "=absent")
	s.requireVerification(savingsSpan, verification.KeepRows, 2, 0)
}

func TestKeyThatWasDeletedDuringAnAbsenceServesBesideAnUnresolvedRow(t *testing.T) {
	s, complete := startScriptWithMissedDeletion(t, false)
	s.submitGet(missedDeletionKey).requireRows(missedDeletionKey + "=absent")
	s.submitGet(bobSavings).requireDispute(bobSavings)
	s.requireVerification(savingsSpan, verification.KeepRows, 2, 0)
	s.awaitClosedRowGaps(complete)
	s.submitGet(missedDeletionKey).requireRows(missedDeletionKey + "=absent")
}

// awaitComparableOutcome returns the ID of batch once a pass would compare its outcome. Its record key must be bobSavings.
func (s *script) awaitComparableOutcome(batch *transaction) kv.TransactionID {
	s.Helper()
	clientID, err := parakvv1.DecodeTransactionID(batch.id)
	s.requireSuccess(err)
	id := coordinator.ConvertFromClientID(clientID).ID
	s.runFor(id.Deadline.Sub(s.readClusterTime()) + quietPeriod)
	s.commitBatch(makeTransfer(0)...)
	s.waitUntilConverged()
	return id
}

func putSavingsOutcome(host *simulation.Host, id kv.TransactionID, committedAt hlc.Timestamp) {
	host.EditStore(func(session *mvcc.Session) { session.PutOutcome([]byte(bobSavings), id, committedAt) })
}

func TestOutcomeOnWhichTheReplicasDifferIsNotAnswered(t *testing.T) {
	s := startScript(t)
	var batches [2]*transaction
	for index := range batches {
		batches[index] = s.submitBatch(s.coordinator, makePut(bobSavings, "0"))
		batches[index].awaitSuccess()
	}
	transfer, other := batches[0], batches[1]
	committedAt := transfer.queryOutcome().requireOutcome(parakvv1.Outcome_OUTCOME_COMMITTED)
	id := s.awaitComparableOutcome(transfer)
	putSavingsOutcome(s.awaitLeaseholder(bob).Host, id, committedAt+1)
	s.requireVerification(savingsSpan, verification.KeepNeither, 0, 1)
	transfer.queryOutcome().requireDispute(bobSavings)
	other.queryOutcome().requireOutcome(parakvv1.Outcome_OUTCOME_COMMITTED)
	s.requireSuccess(s.checkSavings())

	s.requireVerification(savingsSpan, verification.KeepRows, 1, 0)
	requireEqual(s, "commit_timestamp", transfer.queryOutcome().requireOutcome(parakvv1.Outcome_OUTCOME_COMMITTED), committedAt)
}

// No edit removes an outcome, so the followers get one for an aborted batch. They lack another one, so the lease stays.
func TestMissingOutcomeIsNotAnsweredBeforeItsRepair(t *testing.T) {
	s := startScript(t)
	committedAt := s.commitBatch(makePut(bobSavings, "0"))
	transfer := s.submitBatch(s.coordinator, makePutIfAbsent(bobSavings, "1"))
	transfer.awaitResponse()
	id, hosts := s.awaitComparableOutcome(transfer), s.listMembersOfBob()
	putSavingsOutcome(hosts[0], kv.TransactionID{Deadline: id.Deadline, Nonce: id.Nonce + 1}, committedAt)
	putSavingsOutcome(hosts[1], id, committedAt)
	putSavingsOutcome(hosts[2], id, committedAt)
	s.observer.GetNode().StartVerification(kv.MakeSpanSet([]kv.Span{savingsSpan}), verification.KeepNeither, func(verification.Report) {})
	s.requireSuccess(s.cluster.RunUntil(stepTimeout, func() bool { return s.inspectReplica(bob, hosts[0]).HasDifference }))
	held := s.holdMessages(verificationMessages)
	transfer.queryOutcome().requireDispute(bobSavings)
	held.releaseMessages()
	s.runFor(stepTimeout)
	requireEqual(s, "commit_timestamp", transfer.queryOutcome().requireOutcome(parakvv1.Outcome_OUTCOME_COMMITTED), committedAt)
}

// The ranges of one window are read in parallel, each with the whole remaining limit.
func TestLimitedScanEndsDirectlyBeforeAnUnresolvedRow(t *testing.T) {
	s := startScript(t)
	s.addBoundary("bob/b")
	s.addBoundary("bob/c")
	s.commitBatch(makePut("bob/a", "1"), makePut("bob/b", "1"), makePut("bob/c", "1"))
	createdAt := s.commitBatch(makePut(bobSavings, "0"))
	s.waitUntilConverged()
	s.awaitDirectory(s.coordinator)
	replaceSavingsValue(s.awaitLeaseholder(bob).Host, createdAt)
	s.requireVerification(savingsSpan, verification.KeepNeither, 0, 1)
	requireEqual(s, "rows", formatRows(s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob), Limit: 3}).awaitPage().Rows), "bob/a=1 bob/b=1 bob/c=1")
	s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob), Limit: 4}).requireDispute(bobSavings)
	s.requireVerification(savingsSpan, verification.KeepRows, 1, 0)
}
