package hazards

import (
	"fmt"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const feedPieceBytes = 2000

var (
	changeReads   = matchKinds(wire.KindReadChanges)
	changeResults = matchKinds(wire.KindChangesResult)
)

func startFeedScript(t *testing.T, config simulation.Config) *script {
	config.Settings.ChangeRetention = time.Hour
	return startScriptWith(t, config)
}

func (s *script) setChangeRetention(retention time.Duration) {
	s.Helper()
	s.requireSuccess(s.cluster.ChangeSettings(s.observer, func(settings *directory.Settings) { settings.ChangeRetention = retention }))
	s.runFor(time.Second)
}

// feed is a consumer on the observer.
type feed struct {
	*simulation.FeedStream
	script *script
}

// openFeed starts after a timestamp. The feed ends with the test.
func (s *script) openFeed(after hlc.Timestamp) feed {
	stream := s.observer.OpenFeedStream(&history.Feed{After: history.Timestamp(after), Through: history.Timestamp(after)}, feedPieceBytes)
	s.heals = append(s.heals, stream.Close)
	return feed{stream, s}
}

func (s *script) readClusterTime() hlc.Timestamp { return s.observer.GetNode().ReadClusterTime() }

func (f feed) getPosition() hlc.Timestamp { return hlc.Timestamp(f.Feed.Through) }

func (f feed) awaitPosition(position hlc.Timestamp) {
	f.script.Helper()
	f.script.waitUntil("the feed reaches its position", func() bool { return f.HasEnded() || f.getPosition() >= position })
	requireEqual(f.script, "failure", f.Failure, nil)
}

// requireTransactions waits for position, and takes text such as "alice=90 bob=110; carol=deleted".
func (f feed) requireTransactions(position hlc.Timestamp, expected string) {
	f.script.Helper()
	f.awaitPosition(position)
	var transactions []string
	for _, transaction := range f.Feed.Transactions {
		var changes []string
		for _, change := range transaction.Changes {
			if change.IsDeleted {
				change.Value = "deleted"
			}
			changes = append(changes, change.Key+"="+change.Value)
		}
		transactions = append(transactions, strings.Join(changes, " "))
	}
	requireEqual(f.script, "transactions", strings.Join(transactions, "; "), expected)
}

func (f feed) requireGap() {
	f.script.Helper()
	f.script.waitUntil("the feed ends", f.HasEnded)
	requireEqual(f.script, "reason", f.Failure.GetReason(), reasonHistoryExpired)
	requireEqual(f.script, "transaction_count", len(f.Feed.Transactions), 0)
}

func TestFeedKeepsItsChangesThroughAPowerLossAndAReplicaCopy(t *testing.T) {
	s := startFeedScript(t, smallLogs)
	start := s.readClusterTime()
	leader, lagging, _ := s.getInitialMembers(bob)
	crashHosts(lagging)
	s.commitBatch(makeTransfer(10)...)
	end := s.commitBatch(makeDelete(bob), makePut(carol, "1"))
	s.fillGroup()
	crashHosts(s.cluster.Hosts...)
	s.healFaults()
	s.requireEvent("snapshot_installed")
	s.transferLease(bob, lagging)
	crashHosts(leader)
	consumer := s.openFeed(start)
	consumer.awaitPosition(end)
	consumer.Feed.Transactions = consumer.Feed.Transactions[:2] // The others are those of fillGroup.
	consumer.requireTransactions(end, "alice=90 bob=110; bob=deleted carol=1")
}

func TestFeedResumesAtEachTransactionWithoutARepeatOrAGap(t *testing.T) {
	s := startFeedScript(t, simulation.Config{})
	first, second := s.commitBatch(makeTransfer(10)...), s.commitBatch(makeTransfer(20)...)
	s.openFeed(first-1).requireTransactions(second, "alice=90 bob=110; alice=70 bob=130")
	s.openFeed(first).requireTransactions(second, "alice=70 bob=130")
	s.openFeed(second).requireTransactions(second+1, "")
}

func TestFeedPassesAnOpenWriterWithoutAbortingIt(t *testing.T) {
	s := startFeedScript(t, simulation.Config{})
	consumer := s.openFeed(s.readClusterTime())
	open := s.beginTransaction(s.coordinator, bob).submitWrites(makeAdd(bob, 1000), makePut(carol, "1"))
	s.awaitLockCount(bob, 1)
	// The sums of these adds stay deltas in memory while the open add is pending.
	s.commitBatch(makeTransfer(10)...)
	consumer.requireTransactions(s.commitBatch(makeTransfer(10)...), "alice=90 bob=110; alice=80 bob=120")
	s.runFor(2 * time.Second)
	consumer.requireTransactions(open.submitCommit().requireCommit(), "alice=90 bob=110; alice=80 bob=120; bob=1120 carol=1")
	s.requireEventCount("transaction_wounded", 0)
}

func TestFeedStaysBelowALockThatIsOnlyProposed(t *testing.T) {
	s := startFeedScript(t, simulation.Config{})
	consumer := s.openFeed(s.readClusterTime())
	leader, _, _ := s.getInitialMembers(bob)
	entries := s.holdMessages(messages{class: appends, key: bob, from: leader})
	delayed := s.submitBatch(s.coordinator, makeAdd(bob, 1))
	s.awaitProposal(bob, leader)
	later := s.commitBatch(makeAdd(alice, 1))
	s.runFor(quietPeriod)
	consumer.requireTransactions(0, "")
	entries.releaseMessages()
	delayed.requireCommit()
	consumer.requireTransactions(later, "bob=101; alice=101")
}

func TestFeedNamesTheLockThatStallsIt(t *testing.T) {
	s := startFeedScript(t, simulation.Config{})
	consumer := s.openFeed(s.readClusterTime())
	transfer, replies := s.stageTransfer(parakvv1.DefaultTransactionTimeout)
	later := s.commitBatch(makePut(carol, "1"))
	s.waitUntil("the feed reports its stall", func() bool { return consumer.StallCause != "" })
	if !strings.Contains(consumer.StallCause, `on key="alice"`) && !strings.Contains(consumer.StallCause, `on key="bob"`) {
		s.Fatalf("stall_cause=%q, expected a key of the transfer", consumer.StallCause)
	}
	consumer.requireTransactions(0, "")
	replies.releaseMessages()
	transfer.requireCommit()
	consumer.requireTransactions(later, "alice=90 bob=110; carol=1")
}

func TestFeedDeliversALargeTransactionWholeFromSmallPeerMessages(t *testing.T) {
	s := startFeedScript(t, simulation.Config{PieceBytes: smallPieceBytes})
	results := s.recordMessages(messages{class: changeResults})
	consumer := s.openFeed(s.readClusterTime())
	// Its rows are stored in pieces, ahead of the entry that releases its locks.
	s.commitBatch(append(makePuts(carol, 1000, pieceValue), makeAdd(alice, 1))...)
	consumer.awaitPosition(s.commitBatch(makeAdd(alice, 1)))
	s.requireEvent("commit_piece_stored")
	requireEqual(s, "transaction_count", len(consumer.Feed.Transactions), 2)
	requireEqual(s, "change_count", len(consumer.Feed.Transactions[0].Changes), 1001)
	for _, envelope := range results.envelopes {
		requireBelow(s, "result_bytes", len(envelope.Body.(*wire.ChangesResult).Changes), feedPieceBytes+2*len(pieceValue))
	}
}

func TestFeedMissesNoKeyIfItReadsTheTargetBeforeAHandoverAndTheSourceAfterIt(t *testing.T) {
	s := startFeedScript(t, simulation.Config{}).openSavings()
	start := s.readClusterTime()
	end := s.commitBatch(makeSplitTransfer()...)
	sourceReads := s.holdMessages(messages{class: changeReads, key: bob})
	targetResults := s.recordMessages(messages{class: changeResults, key: carol})
	offers := s.isolateDirectory(s.observer)
	consumer := s.openFeed(start)
	targetResults.awaitMatch("a result above the transfer", func(body wire.Message) bool { return body.(*wire.ChangesResult).Resolved >= end })
	s.handOver(bobSavings, carol)
	sourceReads.releaseMessages()
	s.runFor(quietPeriod)
	offers.releaseMessages()
	consumer.requireTransactions(s.commitBatch(makeAdd(bobSavings, 1)), "alice=80 bob=110 bob/savings=10; bob/savings=11")
}

func TestFeedReportsAGapBeforeItsRecordingAndPastItsRetention(t *testing.T) {
	s := startScript(t)
	unrecorded := s.commitBatch(makeTransfer(10)...)
	s.openFeed(unrecorded).requireGap()
	s.setChangeRetention(time.Hour)
	s.openFeed(unrecorded - 1).requireGap()

	beforePause := s.commitBatch(makeTransfer(10)...)
	s.openFeed(beforePause-1).requireTransactions(beforePause, "alice=80 bob=120")
	s.setChangeRetention(0)
	s.commitBatch(makeTransfer(10)...)
	s.setChangeRetention(shortRetention)
	s.setChangeRetention(time.Hour)
	s.openFeed(beforePause).requireGap()

	// The rows are gone, although the raised retention covers them again.
	expired := s.commitBatch(makeTransfer(10)...)
	s.setChangeRetention(shortRetention)
	s.runFor(2 * collectionDelay)
	s.setChangeRetention(time.Hour)
	s.openFeed(expired - 1).requireGap()
}

func TestFeedStartsAfterARestoreAndOmitsItsOriginalTimestamps(t *testing.T) {
	s := startFeedScript(t, simulation.Config{})
	before := s.readClusterTime()
	s.setRestore(true, before)
	for index := range 3 {
		s.submitRestoredRow(restoreID, makePut(fmt.Sprintf("%s/%d", bob, index), "1"), before.Add(-time.Duration(index)*time.Second)).requireCommit()
	}
	s.setRestore(false, 0)
	s.openFeed(before).requireGap()
	consumer := s.openFeed(s.observer.GetNode().GetDirectory().Maintenance.HistoryStart)
	commit := s.commitBatch(makeAdd(bob+"/1", 1))
	consumer.requireTransactions(commit, "bob/1=2")
	requireEqual(s, "commit_timestamp", hlc.Timestamp(consumer.Feed.Transactions[0].CommitTimestamp), commit)
}
