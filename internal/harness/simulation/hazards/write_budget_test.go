package hazards

import (
	"fmt"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func (c call) requireOverload(expectedCause string) {
	c.script.Helper()
	if failure := c.requireError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED); !strings.Contains(failure.Message, expectedCause) {
		c.script.Fatalf("message=%q, expected cause=%q", failure.Message, expectedCause)
	}
}

// openLargeTransactions writes byteCount bytes in transactions of 8 MiB, and leaves them open.
func (s *script) openLargeTransactions(host *simulation.Host, prefix string, byteCount int) (open []*transaction) {
	const putCount = 8
	for index := range byteCount / putCount / len(largestValue) {
		key := fmt.Sprintf("%s/%d", prefix, index)
		open = append(open, s.beginTransaction(host, key).submitWrites(makePuts(key, putCount, largestValue)...))
		open[index].awaitSuccess()
	}
	return open
}

func TestOpenTransactionsAreBoundedInBytes(t *testing.T) {
	s := startScript(t)
	open := s.openLargeTransactions(s.coordinator, alice, limits.CoordinatorBudgetBytes/2)
	s.awaitLockCount(alice, limits.CoordinatorBudgetBytes/2/len(largestValue))

	// The coordinator rejects a large step, and the earlier step does not commit without it.
	partial := s.beginTransaction(s.coordinator, bob).submitWrites(makeAdd(bob, 10))
	partial.awaitSuccess()
	partial.submitWrites(makePut(carol, largestValue)).requireOverload("max_unfinished_transaction_bytes")
	partial.submitCommit().requireOverload("max_unfinished_transaction_bytes")

	// The group rejects a large write from any coordinator.
	rejected := s.submitBatch(s.rival, makeAdd(bob, 10), makePut("alice/large", largestValue))
	rejected.requireOverload("lock budget")
	rejected.queryOutcome().requireOutcome(outcomeAborted)
	s.requireBalances(100, 100)

	s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
	open[0].submitCommit().requireCommit()
	for _, remaining := range open[1:] {
		remaining.submitRollback().awaitSuccess()
	}
	s.awaitLockCount(alice, 0)
	s.runFor(quietPeriod)
	s.submitBatch(s.coordinator, makePut("alice/large", largestValue)).requireCommit()
}

func TestUnappliedEntriesAreBoundedInBytes(t *testing.T) {
	s := startScript(t)
	leader, follower, _ := s.getInitialMembers(alice)
	acknowledgements := s.holdMessages(messages{class: appendReplies, key: alice})
	appends := s.recordMessages(messages{class: replication, key: alice, from: leader, to: follower})
	var batches []*transaction
	for _, put := range makePuts(alice, 12, largestValue) {
		batches = append(batches, s.submitBatch(s.coordinator, put))
	}
	s.runFor(quietPeriod / 2)
	lastIndex := s.inspectReplica(alice, leader).LastIndex
	batches = append(batches, s.submitBatch(s.coordinator, makeAdd(alice, 1)))
	s.runFor(quietPeriod / 2)
	requireEqual(s, "last_index after a small write", s.inspectReplica(alice, leader).LastIndex, lastIndex+1)

	entryBytes := 0
	for _, envelope := range appends.envelopes {
		for _, entry := range envelope.Body.(*wire.Raft).Entries {
			entryBytes += len(entry.Data)
		}
	}
	requireBelow(s, "unapplied_bytes", entryBytes, 5*len(largestValue))
	acknowledgements.releaseMessages()
	for _, submitted := range batches {
		submitted.requireCommit()
	}
	s.requireEventCount("request_resent", 0)
}

func TestRepeatedReadFetchesAnEvictedValueFromTheSameSnapshot(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut(audit, largestValue), makePut(carol, largestValue))
	reader := s.beginTransaction(s.coordinator, audit)
	requests := s.recordMessages(messages{class: reads, from: s.coordinator})
	for _, key := range []string{audit, carol, audit, carol} {
		rows := reader.submitGet(key).awaitSuccess().GetStep().GetGet().GetRows()
		requireEqual(s, "is_value_intact", string(rows[0].Value) == largestValue, true)
	}
	requireEqual(s, "read_count", requests.countMessages(), 3)

	reader.submitGet(bob).requireRows("bob=100")
	reader.submitWrites(makeAdd(bob, 5)).awaitSuccess()
	reader.submitGet(bob).requireRows("bob=105")
	s.commitBatch(makePut(carol, "changed"))
	reader.submitGet(carol).requireError(reasonConflict)

	writer := s.beginTransaction(s.coordinator, audit)
	writer.submitGet(audit, bob).awaitSuccess()
	writer.submitWrites(makeAdd(bob, 5)).submitGet(bob).requireRows("bob=105")
	writer.submitCommit().requireCommit()
	s.requireBalances(100, 105)
}
