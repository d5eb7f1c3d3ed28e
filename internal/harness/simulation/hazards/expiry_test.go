package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/expiry"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

const (
	expiryAge = 2 * time.Second
	// expiryDelay is the documented bound on the time from a row's expiry to its deletion.
	expiryDelay = expiryAge / 5
)

// setExpiryRule changes the rule of the prefix bob/.
func (s *script) setExpiryRule(age time.Duration) {
	s.Helper()
	s.requireSuccess(s.cluster.ReplaceExpiryRule(s.observer, directory.ExpiryRule{Prefix: "bob/", Age: age}))
}

// awaitDeletion returns the commit timestamp of the key's deletion.
func (s *script) awaitDeletion(key string) (deletedAt hlc.Timestamp) {
	s.Helper()
	s.waitUntil(key+" is deleted", func() bool {
		s.runFor(50 * time.Millisecond)
		row := s.submitGet(key).awaitSuccess().GetGet().Rows[0]
		deletedAt = hlc.Timestamp(row.CommitTimestamp)
		return !row.Exists
	})
	return deletedAt
}

// spanDeletion is a running span deletion. result is nil until it has ended.
type spanDeletion struct {
	*script
	result *expiry.Progress
}

func (s *script) startSpanDeletion(prefix string, isCountOnly bool) *spanDeletion {
	s.runFor(quietPeriod) // The observer's clock then exceeds all earlier commits.
	deletion := &spanDeletion{script: s}
	selection := expiry.Selection{Prefix: []byte(prefix), Before: s.observer.GetNode().ReadClusterTime(), IsCountOnly: isCountOnly}
	s.observer.StartSpanDeletion(selection, func(progress expiry.Progress) { deletion.result = &progress })
	return deletion
}

func (d *spanDeletion) awaitRowCount() uint64 {
	d.Helper()
	d.requireSuccess(d.cluster.RunUntil(convergenceTimeout, func() bool { return d.result != nil }))
	requireEqual(d.script, "failure", d.result.Failure, nil)
	return d.result.RowCount
}

func (d *spanDeletion) requireUnfinished() {
	d.Helper()
	d.runFor(quietPeriod)
	requireEqual(d.script, "result", d.result, nil)
}

func TestRuleDeletesEachRowOfItsPrefixSoonAfterItsAge(t *testing.T) {
	s := startScriptWith(t, simulation.Config{Settings: directory.Settings{ChangeRetention: time.Hour}})
	existingAt := s.commitBatch(makePut("bob/existing", "1"))
	s.setExpiryRule(expiryAge)
	s.runFor(expiryAge / 2)
	laterAt := s.commitBatch(makePut("bob/later", "1"))

	var deletions []history.FeedTransaction
	for index, key := range []string{"bob/existing", "bob/later"} {
		writtenAt, deletedAt := []hlc.Timestamp{existingAt, laterAt}[index], s.awaitDeletion(key)
		requireBelow(s, "expiry_timestamp", writtenAt.Add(expiryAge), deletedAt)
		requireBelow(s, "deletion_timestamp", deletedAt, writtenAt.Add(expiryAge+expiryDelay))
		s.submitGetAt(deletedAt-1, key).requireRows(key + "=1")
		change := history.Change{Key: key, IsDeleted: true, DeletionCause: parakvv1.DeletionCause_DELETION_CAUSE_EXPIRY}
		deletions = append(deletions, history.FeedTransaction{CommitTimestamp: history.Timestamp(deletedAt), Changes: []history.Change{change}})
	}
	s.requireBalances(100, 100)
	s.requireEventCount("row_expired", 2)

	feed := &history.Feed{Through: history.Timestamp(laterAt)}
	defer s.observer.OpenFeedStream(feed, eventloop.DefaultPieceBytes).Close()
	s.waitUntil("the feed has both deletions", func() bool { return len(feed.Transactions) >= len(deletions) })
	requireEqual(s, "feed", fmt.Sprint(feed.Transactions), fmt.Sprint(deletions))
}

func TestDeletionSparesARowThatIsRewrittenDuringItsSearch(t *testing.T) {
	for name, rewrite := range map[string]func(s *script, leaseholder *simulation.Host){
		"put": func(s *script, _ *simulation.Host) { s.commitBatch(makePut(bob, "101")) },
		"add": func(s *script, _ *simulation.Host) { s.commitBatch(makeAdd(bob, 1), makeAdd(alice, -1)) },
		"flushed put": func(s *script, leaseholder *simulation.Host) {
			s.commitBatch(makePut(bob, "101"))
			s.runFor(quietPeriod)
			leaseholder.FlushStore()
		},
		"put in another term": func(s *script, leaseholder *simulation.Host) {
			s.moveLease(bob)
			s.commitBatch(makePut(bob, "101"))
			s.transferLease(bob, leaseholder)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			s.commitBatch(makePut("bob/old", "1"))
			leaseholder := s.awaitLeaseholder(bob).Host
			leaseholder.BackgroundResultDelay = 4 * quietPeriod
			deletion := s.startSpanDeletion(bob, false)
			deletion.requireUnfinished()
			leaseholder.BackgroundResultDelay = 0
			rewrite(s, leaseholder)

			requireEqual(s, "row_count", deletion.awaitRowCount(), 1)
			s.submitGet(bob, "bob/old").requireRows("bob=101 bob/old=absent")
		})
	}
}

func TestDeletionSkipsALockedRowAndReturnsToIt(t *testing.T) {
	for expectedRows, isCommitted := range map[string]bool{"bob=105": true, "bob=absent": false} {
		t.Run(expectedRows, func(t *testing.T) {
			s := startScript(t)
			s.commitBatch(makePut("bob/unlocked", "1"))
			// The add must be above the deletion's timestamp, and precede its request.
			requests := s.holdMessages(messages{class: matchKinds(wire.KindDeleteRows)})
			deletion := s.startSpanDeletion(bob, false)
			requests.awaitMessage()
			open := s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(bob, 5))
			s.awaitLockCount(bob, 1)
			requests.releaseMessages()
			s.awaitDeletion("bob/unlocked")
			s.requireEvent("deletion_skipped_lock")
			deletion.requireUnfinished()

			if isCommitted {
				open.submitCommit().requireCommit()
			} else {
				open.submitRollback().awaitSuccess()
			}
			deletion.awaitRowCount()
			s.submitGet(bob).requireRows(expectedRows)
		})
	}
}

func TestAddThatMeetsAProposedDeletionDoesNotBringTheValueBack(t *testing.T) {
	s := startScript(t)
	leaseholder, first, second := s.getInitialMembers(bob)
	s.stallDisk(first)
	s.stallDisk(second)
	deletion := s.startSpanDeletion(bob, false)
	s.awaitProposal(bob, leaseholder)
	credit := makeAdd(bob, 5)
	credit.CreateIfAbsent = true
	add := s.submitBatch(s.coordinator, credit)
	s.awaitEvent("lock_wait")
	first.ResumeDisk()
	second.ResumeDisk()

	add.requireCommit()
	deletion.awaitRowCount()
	s.submitGet(bob).requireRows("bob=5")
}

func TestSpanDeletionWaitsForACommittedRowThatIsStillALock(t *testing.T) {
	s := startScript(t)
	unresolved, lostPushes := s.holdMessages(messages{class: outcomes}), s.holdMessages(messages{class: pushes})
	s.commitBatch(makePut(alice, "1"), makePut("bob/new", "1"))
	deletion := s.startSpanDeletion("bob/", false)
	deletion.requireUnfinished()
	unresolved.releaseMessages()
	lostPushes.releaseMessages()

	requireEqual(s, "row_count", deletion.awaitRowCount(), 1)
	s.submitGet("bob/new").requireRows("bob/new=absent")
}

func TestSpanDeletionCoversItsPrefixThroughAHandoverAndAFailover(t *testing.T) {
	const rowCount = 400
	s := startScriptWith(t, simulation.Config{PieceKeyCount: 1})
	s.commitBatch(append(makePuts(batch, rowCount/2, "1"), makePuts(bob, rowCount/2-1, "1")...)...)
	count := s.startSpanDeletion("b", true)
	requireEqual(s, "row_count", count.awaitRowCount(), rowCount)
	requireEqual(s, "sample_key_count", len(count.result.SampleKeys), parakvv1.MaxSampleKeyCount)
	s.requireBalances(100, 100)

	deletion := s.startSpanDeletion("b", false)
	s.awaitEvent("span_row_deleted")
	s.commitBatch(makePut("bob/later", "1"))
	s.handOver("bob/5", carol)
	requireEqual(s, "result", deletion.result, nil)
	crashHosts(s.awaitLeaseholder(bob).Host)

	deletion.awaitRowCount()
	requireEqual(s, "rows", formatRows(s.submitScan(&parakvv1.ScanRequest{}).awaitPage().Rows), "alice=100 bob/later=1")
}

func TestStepsOfClusterTimeDoNotCountTowardTheAgeOfARow(t *testing.T) {
	const age = 12 * time.Second
	s := startScriptWithShortRetention(t)
	s.setExpiryRule(age)
	writtenAt := s.commitBatch(makePut("bob/row", "1"))
	// The second step follows the first by more than every retention, so only the rule keeps the first on record.
	for _, offset := range []time.Duration{time.Hour, time.Hour + 5*time.Second} {
		for _, host := range s.cluster.Hosts {
			host.WallClockOffset = offset
		}
		s.runFor(age / 3)
		requireBelow(s, "timestamp plus the steps", writtenAt.Add(offset), s.submitGet("bob/row").requireRows("bob/row=1"))
	}
	s.runFor(age / 4)
	s.submitGet("bob/row").requireRows("bob/row=1")
	s.runFor(age / 4)
	s.awaitDeletion("bob/row")
}

func TestRestoredRowExpiresByItsOriginalTimestampOnceTheClusterIsOpen(t *testing.T) {
	s := startScript(t)
	now := s.coordinator.GetNode().ReadClusterTime()
	s.setRestore(true, now)
	s.setExpiryRule(time.Hour)
	s.submitRestoredRow(restoreID, makePut("bob/old", "1"), now.Add(-2*time.Hour)).requireCommit()
	s.submitRestoredRow(restoreID, makePut("bob/recent", "1"), now.Add(-time.Hour/2)).requireCommit()
	s.runFor(2 * stepTimeout)
	s.requireEventCount("expiry_page_read", 0)
	deletion := s.startSpanDeletion(bob, false)
	s.waitUntil("the span deletion has failed", func() bool { return deletion.result != nil && deletion.result.Failure != nil })

	s.setRestore(false, 0)
	s.awaitDeletion("bob/old")
	s.submitGet(bob, "bob/recent").requireRows("bob=100 bob/recent=1")
}

func TestLeaseholderThatMissesTheRemovalOfARuleExpiresNoFurtherRow(t *testing.T) {
	s := startScript(t)
	s.setExpiryRule(expiryAge)
	s.commitBatch(makePut("bob/row", "1"))
	s.awaitEvent("expiry_page_read")
	stale := s.awaitLeaseholder(bob).Host
	s.holdMessages(messages{to: stale, class: matchKinds(wire.KindDirectoryOffer, wire.KindDirectoryResult)})
	s.setExpiryRule(0)
	s.runFor(2 * stepTimeout) // Several refreshes of the directory time out.

	requireEqual(s, "age at the leaseholder", stale.GetNode().GetDirectory().GetExpiryAge("bob/"), expiryAge)
	requireEqual(s, "leaseholder", s.awaitLeaseholder(bob).Host, stale)
	s.submitGet("bob/row").requireRows("bob/row=1")
}

func TestRuleSurvivesAPowerLoss(t *testing.T) {
	s := startScriptWithShortRetention(t)
	s.setExpiryRule(expiryAge)
	s.commitBatch(makePuts(bob, 3000, "1")...)
	crashHosts(s.cluster.Hosts...)
	s.healFaults()
	s.waitUntil("all rows have expired", func() bool { return s.countEvents("row_expired") == 3000 })
	requireEqual(s, "rows", formatRows(s.submitScan(&parakvv1.ScanRequest{}).awaitPage().Rows), "alice=100 bob=100")
}
