package hazards

import (
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

var deletionRequests = matchKinds(wire.KindDeleteRows)

func TestCountOmitsARowWhoseNewerVersionIsNotStoredYet(t *testing.T) {
	s := startScript(t)
	requests := s.holdMessages(messages{class: deletionRequests})
	count := s.startSpanDeletion(bob, true)
	requests.awaitMessage()
	// The sum of the committed add stays in memory while the open add is pending.
	open := s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(bob, 5))
	s.awaitLockCount(bob, 1)
	s.commitBatch(makeAdd(bob, 1))
	s.runFor(quietPeriod)
	requests.releaseMessages()

	requireEqual(s, "row_count", count.awaitRowCount(), 0)
	open.submitRollback().awaitSuccess()
}

func TestCountOmitsARowWhoseAcknowledgedPutIsNotResolvedYet(t *testing.T) {
	s := startScript(t)
	requests := s.holdMessages(messages{class: deletionRequests})
	count := s.startSpanDeletion(bob, true)
	requests.awaitMessage()
	leader, _, _ := s.getInitialMembers(bob)
	s.holdMessages(messages{class: resolutions, to: leader})
	s.commitBatch(makePut(alice, "1"), makePut(bob, "1"))
	// A count begins with this snapshot. The empty prefix has keys in every group.
	isOpen := false
	s.observer.GetNode().OpenDeletionSnapshot(nil, func(*parakvv1.Response) { isOpen = true })
	s.waitUntil("the snapshot is open", func() bool { return isOpen })
	requests.releaseMessages()

	requireEqual(s, "row_count", count.awaitRowCount(), 0)
}

func TestSpanDeletionCountsAPageThatFollowsLargeCommits(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePuts(bob, 200, "1")...)
	s.runFor(quietPeriod)
	leader, _, _ := s.getInitialMembers(bob)
	requests := s.holdMessages(messages{class: deletionRequests})
	deletion := s.startSpanDeletion(bob+"/", false)
	requests.awaitMessage()
	entries := s.holdMessages(messages{class: appends, key: bob, from: leader})
	var commits []*transaction
	for _, prefix := range []string{"bob1", "bob2", "bob3", "bob4", "bob5"} {
		commits = append(commits, s.submitBatch(s.coordinator, makePuts(prefix, 4, strings.Repeat("v", 1000_000))...))
	}
	s.runFor(quietPeriod / 2)
	requests.releaseMessages()
	s.runFor(quietPeriod / 2)
	entries.releaseMessages()

	requireEqual(s, "row_count", deletion.awaitRowCount(), 200)
	for _, commit := range commits {
		commit.requireCommit()
	}
}

func TestSpanDeletionCountsAPageThatIsSentAgainDuringItsSearch(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePuts(bob, 20, "1")...)
	leader := s.awaitLeaseholder(bob).Host
	leader.BackgroundResultDelay = 1500 * time.Millisecond
	responses := s.recordMessages(messages{class: matchKinds(wire.KindDeleteRowsResult)})
	deletion := s.startSpanDeletion(bob+"/", false)
	requireEqual(s, "row_count", deletion.awaitRowCount(), 20)
	s.runFor(leader.BackgroundResultDelay)
	leader.BackgroundResultDelay = 0
	requireEqual(s, "response_count", responses.countMessages(), 1)
}

func TestStreamOfShortReadersStarvesNoSpanDeletion(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePuts(bob, 50, "1")...)
	var readers []*transaction
	runReaders := func(roundCount int) {
		for range roundCount {
			reader := s.beginTransaction(s.coordinator, alice)
			reader.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(bob)})
			readers = append(readers, reader.submitCommit(makeAdd(alice, 1)))
			s.runFor(time.Millisecond)
		}
	}
	requests := s.holdMessages(messages{class: deletionRequests})
	deletion := s.startSpanDeletion(bob+"/", false)
	runReaders(30)
	requests.releaseMessages()
	runReaders(200)

	s.requireEvent("deletion_skipped_lock")
	requireEqual(s, "has_ended", deletion.result != nil, true)
	requireEqual(s, "row_count", deletion.result.RowCount, 50)
	s.requireEventCount("transaction_wounded", 0)
	for _, reader := range readers {
		reader.awaitResponse()
	}
}

func TestDeletionThatWaitsForAnOpenTransactionDoesNotAbortIt(t *testing.T) {
	s := startScript(t)
	requests := s.holdMessages(messages{class: deletionRequests})
	deletion := s.startSpanDeletion(bob, false)
	open := s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(bob, 5))
	s.awaitLockCount(bob, 1)
	requests.releaseMessages()
	s.awaitEvent("lock_wait")
	s.runFor(3 * time.Second)

	open.submitCommit().requireCommit()
	requireEqual(s, "row_count", deletion.awaitRowCount(), 0)
	s.requireBalances(100, 105)
}

func TestSnapshotOfADeletionAbortsNoCommitThatWaitsForALock(t *testing.T) {
	s := startScript(t)
	holder, replies := s.stageTransfer(parakvv1.DefaultTransactionTimeout)
	waiter := s.submitBatch(s.rival, makePut(carol, "1"), makePut(bob, "0"))
	s.awaitLockCount(carol, 1)
	var response *parakvv1.Response
	s.observer.GetNode().OpenDeletionSnapshot([]byte(carol), func(result *parakvv1.Response) { response = result })
	s.runFor(900 * time.Millisecond)
	replies.releaseMessages()

	holder.requireCommit()
	commitTimestamp := waiter.requireCommit()
	s.waitUntil("the snapshot is open", func() bool { return response != nil })
	requireBelow(s, "commit_timestamp", uint64(commitTimestamp), response.GetOpenSnapshot().GetReadTimestamp()+1)
}
