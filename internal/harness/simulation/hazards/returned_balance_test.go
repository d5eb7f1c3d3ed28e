package hazards

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func makeAddWithResult(key string, delta int64) *parakvv1.Operation {
	add := makeAdd(key, delta)
	add.WithResult = true
	return add
}

// requireReturnedBalances takes pairs of an operation index and a value, such as "0=90 1=".
func (c call) requireReturnedBalances(expected string) {
	c.script.Helper()
	response := c.awaitSuccess()
	var pairs []string
	for _, balance := range cmp.Or(response.GetCommitBatch(), response.GetStep().GetCommit()).GetBalances() {
		pairs = append(pairs, fmt.Sprintf("%d=%s", balance.OperationIndex, balance.Value))
	}
	requireEqual(c.script, "balances", strings.Join(pairs, " "), expected)
}

func TestReturnedBalanceTakesOneReadAndNoOtherRoundTrip(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: resolutions})
	s.holdMessages(messages{class: decisions})
	s.commitBatch(makeAdd(bob, 5), makePut(carol, "1"))
	readRequests := s.recordMessages(messages{class: reads, from: s.coordinator})
	replies := s.holdMessages(messages{class: prepareReplies, to: s.coordinator})
	transfer := s.submitBatch(s.coordinator, makeAddWithResult(alice, -10), makeAddWithResult(bob, 10))
	s.awaitLockCount(bob, 2)
	s.runFor(10 * time.Millisecond)

	// The leaseholders have learned of the earlier credit during the commit, and learn of the transfer from its reads.
	s.holdMessages(messages{class: progressReports})
	replies.releaseMessages()
	transfer.requireReturnedBalances("0=90 1=115")
	requireEqual(s, "read_count", readRequests.countMessages(), 2)
}

func TestReturnedBalanceIncludesAnEarlierAddThatIsAcknowledgedLater(t *testing.T) {
	s := startScript(t)
	earlier, replies := s.stageTransfer(parakvv1.DefaultTransactionTimeout)
	later := s.submitBatch(s.rival, makeAddWithResult(bob, 1))
	later.requirePending()
	replies.releaseMessages()
	later.requireReturnedBalances("0=111")
	requireBelow(s, "commit_timestamp", earlier.requireCommit(), later.requireCommit())
}

func TestReturnedBalanceOmitsAnOpenAddAndALaterCommit(t *testing.T) {
	s := startScript(t)
	open := s.beginTransaction(s.observer, bob).submitWrites(makeAdd(bob, 1000))
	s.awaitLockCount(bob, 1)
	readRequests := s.holdMessages(messages{class: reads, from: s.coordinator})
	credit := s.submitBatch(s.coordinator, makeAddWithResult(bob, 1))
	readRequests.awaitMessage()
	s.commitBatch(makeAdd(bob, 10))
	readRequests.releaseMessages()
	credit.requireReturnedBalances("0=101")
	requireBelow(s, "commit_timestamp", credit.requireCommit(), open.submitCommit().requireCommit())
	s.requireBalances(100, 1111)
}

func TestCommitSucceedsWithAnUnknownBalanceIfItsReadFails(t *testing.T) {
	for _, timeout := range []time.Duration{200 * time.Millisecond, parakvv1.DefaultTransactionTimeout} {
		t.Run(timeout.String(), func(t *testing.T) {
			s := startScript(t)
			readRequests := s.holdMessages(messages{class: reads, from: s.coordinator})
			transfer := s.createTransaction(s.coordinator, alice, timeout).submitBatch(makeAddWithResult(alice, -10), makeAdd(bob, 10))
			transfer.requireReturnedBalances("0=")
			requireBelow(s, "latency", transfer.Completed-transfer.Submitted, min(timeout, time.Second))
			s.requireEventCount("balance_unknown", 1)
			readRequests.releaseMessages()
			s.submitGetAt(transfer.requireCommit(), alice).requireRows("alice=90")
		})
	}
}

func TestReturnedBalanceNeedsNoReadIfTheTransactionKnowsIt(t *testing.T) {
	s := startScript(t)
	transfer := s.beginTransaction(s.coordinator, alice)
	transfer.submitGet(alice).requireRows("alice=100")
	transfer.submitWrites(makeAddWithResult(alice, -10), makePut(bob, "7"), makeAddWithResult(bob, 1))
	transfer.submitCommit(makeAdd(alice, -1), makePut(carol, "1"), makeAddWithResult(carol, 1), makeDelete(carol)).requireReturnedBalances("0=89 2=8 5=")
	s.requireEventCount("balance_read", 0)
}

func TestReturnedBalanceSurvivesALeaseTransfer(t *testing.T) {
	s := startScript(t)
	readRequests := s.holdMessages(messages{class: matchKinds(wire.KindRead), from: s.coordinator})
	transfer := s.submitBatch(s.coordinator, makeAdd(alice, -10), makeAddWithResult(bob, 10))
	readRequests.awaitMessage()
	s.moveLease(bob)
	s.commitBatch(makeAdd(bob, 1))
	readRequests.releaseMessages()
	transfer.requireReturnedBalances("1=110")
}

func TestRepeatedTransferLearnsTheCommitTimestampOfItsOriginal(t *testing.T) {
	s := startScript(t)
	transfer := append(operations{makePutIfAbsent(audit, "receipt")}, makeTransfer(10)...)
	original := s.commitBatch(transfer...)
	s.commitBatch(makeTransfer(5)...)
	condition := s.submitBatch(s.coordinator, transfer...).requireError(reasonConditionFailed).Condition
	requireEqual(s, "commit_timestamp", condition.CommitTimestamp, uint64(original))
	s.submitGetAt(original, alice).requireRows("alice=90")
}
