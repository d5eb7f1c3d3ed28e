package hazards

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestSpanLockQueuesBehindAnOlderWaitingWriter(t *testing.T) {
	s := startScript(t)
	scan := func(scanner *transaction) *transaction {
		scanner.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol)}).awaitSuccess()
		return scanner
	}
	holder := scan(s.beginTransaction(s.coordinator, alice))
	replies := s.holdMessages(messages{class: prepareReplies, key: bob, to: s.coordinator})
	holder.submitCommit(makeTransfer(10)...)
	replies.awaitMessage()
	s.awaitLockCount(carol, 1)
	writer := s.submitBatch(s.rival, makePut(carol+"/row", "1"))
	s.awaitEvent("lock_wait")

	younger := scan(s.beginTransaction(s.rival, audit)).submitCommit(makePut(audit, "row"))
	younger.requirePending()
	replies.releaseMessages()
	holder.requireCommit()
	writer.requireCommit()
	younger.requireError(parakvv1.ErrorReason_ERROR_REASON_CONFLICT)
}
