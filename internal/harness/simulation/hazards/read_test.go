package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestReadSeesAnAcknowledgedIntentStampedAboveItsSnapshot(t *testing.T) {
	s := startScript(t)
	reader := s.beginTransaction(s.observer, carol)
	snapshotTimestamp := reader.submitGet(carol).requireRows("carol=absent")
	resolution := s.holdMessages(messages{class: outcomes, key: bob})
	replies := s.recordMessages(messages{class: prepareReplies, key: bob})
	s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
	requireBelow(s, "snapshot_timestamp", snapshotTimestamp, replies.awaitPrepareStatus(wire.PrepareReplicated))

	read := reader.submitGet(bob)
	read.requirePending()
	resolution.releaseMessages()
	read.requireRows("bob=110")
	reader.submitGet(alice).requireRows("alice=90")
}

func TestScanSeesACommitThatResolvesAboveTheLeaseholdersClock(t *testing.T) {
	// A page that may need a token asks for the clocks first.
	for name, variant := range map[string]struct {
		limit uint32
		write *parakvv1.Operation
	}{
		"put without clocks": {0, makePut(bob, "110")},
		"put with clocks":    {10, makePut(bob, "110")},
		"add without clocks": {0, makeAdd(bob, 10)},
		"add with clocks":    {10, makeAdd(bob, 10)},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			fastHost, _, _ := s.getInitialMembers(alice)
			slowHost, _, _ := s.getInitialMembers(bob)
			// Only the nodes of alice's group and the coordinator learn of the fast clock.
			s.blockLinks(s.cluster.Hosts[:3], append(slices.Clone(s.cluster.Hosts[3:6]), s.observer))
			s.injectFrame(s.rival, fastHost, fastHost.GetNode().ReadClusterTime().Add(200*time.Millisecond))
			resolution := s.holdMessages(messages{class: outcomes, key: bob})
			clockRaise := s.holdMessages(messages{class: clockReads, key: bob, from: s.coordinator})
			aliceReplies := s.recordMessages(messages{class: prepareReplies, key: alice})
			transfer := s.submitBatch(s.coordinator, makeAdd(alice, -10), variant.write)
			commitTimestamp := aliceReplies.awaitPrepareStatus(wire.PrepareReplicated)
			// A committed add has no response until the slow clock is raised.
			s.waitUntil("the transfer is committed", func() bool { return transfer.IsDone() || clockRaise.countMessages() > 0 })
			scan := s.submitScan(&parakvv1.ScanRequest{Span: &parakvv1.Span{Start: []byte(bob), End: []byte(carol)}, Limit: variant.limit})
			s.awaitEvent("lock_wait")
			requireBelow(s, "leaseholder_clock", slowHost.GetNode().ReadClusterTime(), commitTimestamp)
			requireBelow(s, "observer_clock", s.observer.GetNode().ReadClusterTime(), commitTimestamp)

			resolution.releaseMessages()
			requireEqual(s, "rows", formatRows(scan.awaitPage().Rows), "bob=110")
			clockRaise.releaseMessages()
			requireEqual(s, "commit_timestamp", transfer.requireCommit(), commitTimestamp)
		})
	}
}

func TestMultiKeyReadSeesNoPartOfATransaction(t *testing.T) {
	s := startScript(t)
	aliceReplies := s.recordMessages(messages{class: readReplies, key: alice})
	slowRead := s.holdMessages(messages{class: reads, key: bob})
	read := s.submitGet(alice, bob)
	aliceReplies.awaitMessage()
	s.commitBatch(makeTransfer(10)...)

	slowRead.releaseMessages()
	read.requireRows("alice=90 bob=110")
	s.requireEventCount("read_second_round", 1)
}

func TestScanPastRetentionFailsInsteadOfChangingItsSnapshot(t *testing.T) {
	s := startScriptWithShortRetention(t)
	request := &parakvv1.ScanRequest{Limit: 1}
	request.PageToken = s.submitScan(request).awaitPage().NextPageToken
	s.commitBatch(makeTransfer(10)...)
	requireEqual(s, "rows", formatRows(s.submitScan(request).awaitPage().Rows), "bob=100")

	s.runFor(shortRetention)
	s.submitScan(request).requireError(reasonHistoryExpired)
}

func TestTransactionScansItsOwnWritesInPagesAndBothDirections(t *testing.T) {
	s := startScript(t)
	s.commitBatch(makePut("audit/1", "old"), makePut("audit/2", "old"), makePut("audit/3", "old"), makePut("batch/1", "kept"), makePut("carol/2", "old"))
	writer := s.beginTransaction(s.coordinator, alice)
	writer.submitWrites(makePut("a", "first"), makeAdd(alice, -10), makeDelete("audit/1"), makeDelete("audit/2"), makePut("audit/3", "new"))
	writer.submitWrites(makeAdd(bob, 4), makePut("bob/1", "temporary"), makePut("carol/1", "5"), makeDelete("carol/2"))
	writer.submitWrites(makeAdd(bob, 6), makeDelete("bob/1"), makeAdd("carol/1", 2), makePut("z", "last"))
	const expected = "a=first alice=90 audit/3=new batch/1=kept bob=110 carol/1=7 z=last"

	for _, reverse := range []bool{false, true} {
		for _, limit := range []uint32{0, 1, 2, 3, 7} {
			var rows []*parakvv1.Row
			for request := (&parakvv1.ScanRequest{Reverse: reverse, Limit: limit}); request != nil; {
				page := writer.submitScan(request).awaitPage()
				if limit > 0 {
					requireBelow(s, "page_row_count", len(page.Rows), int(limit)+1)
				}
				if rows, request.PageToken = append(rows, page.Rows...), page.NextPageToken; len(page.NextPageToken) == 0 {
					request = nil
				}
			}
			if reverse {
				slices.Reverse(rows)
			}
			requireEqual(s, fmt.Sprintf("reverse=%t limit=%d rows", reverse, limit), formatRows(rows), expected)
		}
	}
	writer.submitGet(bob, "audit/1", "carol/1").requireRows("bob=110 audit/1=absent carol/1=7")
	writer.submitCommit().requireCommit()
	requireEqual(s, "committed_rows", formatRows(s.submitScan(&parakvv1.ScanRequest{}).awaitPage().Rows), expected)
}
