package hazards

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// queueSpanLockBehindWriter returns a transaction with write that waits for a span
// lock, and a younger one whose span lock waits for it. commitHolder ends the first wait.
func (s *script) queueSpanLockBehindWriter(write *parakvv1.Operation) (writer, younger *transaction, commitHolder func()) {
	s.Helper()
	scan := func(scanner *transaction) *transaction {
		scanner.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol)}).awaitSuccess()
		return scanner
	}
	holder := scan(s.beginTransaction(s.coordinator, alice))
	replies := s.holdMessages(messages{class: prepareReplies, key: bob, to: s.coordinator})
	holder.submitCommit(makeTransfer(10)...)
	replies.awaitMessage()
	s.awaitLockCount(carol, 1)
	writer = s.submitBatch(s.rival, write)
	s.awaitEvent("lock_wait")

	younger = scan(s.beginTransaction(s.rival, audit)).submitCommit(makePut(audit, "row"))
	younger.requirePending()
	return writer, younger, func() {
		replies.releaseMessages()
		holder.requireCommit()
	}
}

func TestSpanLockQueuesBehindAnOlderWaitingWriter(t *testing.T) {
	writer, younger, commitHolder := startScript(t).queueSpanLockBehindWriter(makePut(carol+"/row", "1"))
	commitHolder()
	writer.requireCommit()
	younger.requireError(reasonConflict)
}

// A periodic sweep also retries the span lock, so the delays cover its interval.
func TestSpanLockProceedsOnceTheOlderWriterIsRejected(t *testing.T) {
	for delay := time.Duration(0); delay < 20*time.Millisecond; delay += 5 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			s := startScript(t)
			writer, younger, commitHolder := s.queueSpanLockBehindWriter(makeAdd(carol+"/absent", 1))
			s.runFor(delay)
			commitHolder()
			writer.requireError(reasonConditionFailed)
			younger.requireCommit()
			// The span lock needs one round of consensus after the rejection. A sweep would wake it up to 20 ms later.
			requireBelow(s, "span lock's delay", younger.Completed-writer.Completed, 4*time.Millisecond)
		})
	}
}
