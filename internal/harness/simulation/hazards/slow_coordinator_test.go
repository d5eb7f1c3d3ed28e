package hazards

import (
	"testing"
	"time"
)

func TestReadsPassTheOpenTransactionOfASlowCoordinator(t *testing.T) {
	s := startSlowScript(t)
	makeSendFault(200*time.Millisecond)(s, s.coordinator)
	s.awaitEvent("slowness_detected")
	open := s.beginTransaction(s.coordinator, alice).submitWrites(makeTransfer(10)...)
	s.awaitLockCount(bob, 1)
	for range 5 {
		s.submitGet(alice, bob).requireRows("alice=100 bob=100")
	}
	open.submitCommit()
	for !open.IsDone() {
		s.submitGet(alice, bob).awaitSuccess()
	}
	open.requireCommit()
}

func TestReaderRecoversAllItsBlockersOfAStalledCoordinatorAtOnce(t *testing.T) {
	const transactionCount = 200
	for rows, startAdd := range map[string]func(*slowScript){
		"bob=100": func(s *slowScript) { s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(bob, 1)) },
		"bob=300": func(s *slowScript) { s.submitBatch(s.coordinator, makeAdd(alice, 1), makeAdd(bob, 1)) },
	} {
		t.Run(rows, func(t *testing.T) {
			s := startSlowScript(t)
			s.holdMessages(messages{class: prepareReplies, to: s.coordinator})
			for range transactionCount {
				startAdd(s)
			}
			s.awaitLockCount(bob, transactionCount)
			s.coordinator.StallShard(0, 2*slowNodeReactionTime)
			s.coordinator.StallShard(1, 2*slowNodeReactionTime)
			read := s.submitGet(bob)
			read.requireRows(rows)
			requireBelow(s.script, "read_latency", read.Completed-read.Submitted, slowNodeReactionTime)
		})
	}
}
