package hazards

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// stageTransferAt returns the hold that keeps a transfer of 10 through host undecided.
func (s *script) stageTransferAt(host *simulation.Host, expectedLockCount int) *capture {
	s.Helper()
	replies := s.holdMessages(messages{class: prepareReplies, to: host})
	s.submitBatch(host, makeTransfer(10)...)
	s.awaitLockCount(alice, expectedLockCount)
	s.awaitLockCount(bob, expectedLockCount)
	return replies
}

func TestWaitingReadIgnoresLaterLocksAfterAHandover(t *testing.T) {
	for rows, keys := range map[string][]string{"bob=110": {bob}, "alice=90 bob=110": {alice, bob}} {
		t.Run(rows, func(t *testing.T) {
			s := startScript(t)
			earlierReplies := s.stageTransferAt(s.coordinator, 1)
			read := s.submitGet(keys...)
			read.requirePending()
			s.stageTransferAt(s.rival, 2)
			s.handOver(bob, carol)
			earlierReplies.releaseMessages()
			s.runFor(quietPeriod)
			requireEqual(s, "is_read_done", read.IsDone(), true)
			read.requireRows(rows)
		})
	}
}
