package hazards

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Each transaction reads what the other writes, and both commit at once.
func TestOnlyOneSideOfAReadWriteCycleCommits(t *testing.T) {
	for name, test := range map[string]struct {
		suffix string
		read   func(reader *transaction, prefix string) call
	}{
		"write skew": {"", func(reader *transaction, prefix string) call { return reader.submitGet(prefix) }},
		"absent key": {"/new", func(reader *transaction, prefix string) call { return reader.submitGet(prefix + "/new") }},
		"phantom": {"/new", func(reader *transaction, prefix string) call {
			return reader.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(prefix)})
		}},
	} {
		for schedule, isConcurrent := range map[string]bool{"in turn": false, "at once": true} {
			t.Run(name+" "+schedule, func(t *testing.T) {
				s := startScript(t)
				older, younger := s.beginTransaction(s.coordinator, alice), s.beginTransaction(s.rival, bob)
				test.read(older, bob).awaitSuccess()
				test.read(younger, alice).awaitSuccess()
				if isConcurrent {
					// Both writes are replicated before either validation arrives.
					validations := []*capture{
						s.holdMessages(messages{class: prepares, key: bob, from: s.coordinator}),
						s.holdMessages(messages{class: prepares, key: alice, from: s.rival}),
					}
					older.submitCommit(makePut(alice+test.suffix, "older"))
					younger.submitCommit(makePut(bob+test.suffix, "younger"))
					s.awaitRecordCount(alice, 1)
					s.awaitRecordCount(bob, 1)
					for _, validation := range validations {
						validation.releaseMessages()
					}
				} else {
					older.submitCommit(makePut(alice+test.suffix, "older")).awaitResponse()
					younger.submitCommit(makePut(bob+test.suffix, "younger"))
				}

				older.requireCommit()
				younger.requireError(reasonConflict)
				younger.queryOutcome().requireOutcome(outcomeAborted)
			})
		}
	}
}

func TestOppositeTransfersBetweenEmptyAccountsDoNotDeadlock(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(alice, "0"), makePut(bob, "0"))
	s.waitUntilConverged()
	older := s.beginTransaction(s.coordinator, bob).submitWrites(makeAdd(bob, 10))
	s.awaitLockCount(bob, 1)
	younger := s.beginTransaction(s.rival, alice).submitWrites(makeAdd(alice, 10))
	s.awaitLockCount(alice, 1)
	younger.submitCommit(makeAdd(bob, -10)).requirePending()
	older.submitCommit(makeAdd(alice, -10))

	younger.requireError(reasonConflict)
	older.requireError(reasonConditionFailed)
	s.requireEventCount("transaction_wounded", 1)
	s.requireEventCount("transaction_timed_out", 0)
	s.requireBalances(0, 0)
}

func TestTransactionsThatReadEachOthersWriteDoNotDeadlock(t *testing.T) {
	s := startScript(t)
	older := s.beginTransaction(s.coordinator, alice).submitWrites(makePut(alice, "1"))
	s.awaitLockCount(alice, 1)
	younger := s.beginTransaction(s.rival, bob).submitWrites(makePut(bob, "2"))
	s.awaitLockCount(bob, 1)
	blockedRead := younger.submitGet(alice)
	blockedRead.requirePending()

	older.submitGet(bob).requireRows("bob=100")
	blockedRead.requireError(reasonConflict)
	older.submitCommit().requireCommit()
	s.requireEventCount("transaction_wounded", 1)
	s.requireEventCount("transaction_timed_out", 0)
	s.requireBalances(1, 100)
}
