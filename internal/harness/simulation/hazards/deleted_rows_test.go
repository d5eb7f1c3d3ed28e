package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
)

func TestExpiryOfADeletionCausesNoConflict(t *testing.T) {
	s := startScriptWithShortRetention(t)
	s.commitBatch(makeDelete(bob))
	s.waitUntil("the deletion has expired", func() bool {
		committed, declined := s.beginTransaction(s.coordinator, alice), s.beginTransaction(s.coordinator, alice)
		deletion := committed.submitGet(bob).awaitSuccess().GetStep().GetGet().Rows[0]
		declined.submitGet(bob).awaitSuccess()
		s.runFor(shortRetention / 2)
		committed.submitCommit(makePut(audit, "row"))
		declined.submitCommit(makeAdd(alice, -1000)).requireError(reasonConditionFailed)
		committed.requireCommit()
		return deletion.CommitTimestamp == 0
	})
}

func TestScanOverMoreDeletedRowsThanOneTimeoutAllowsContinuesInPages(t *testing.T) {
	const deletedCount, timeout = 10_000, 30 * time.Millisecond
	for _, reverse := range []bool{false, true} {
		t.Run(fmt.Sprint("reverse=", reverse), func(t *testing.T) {
			s := startScriptWith(t, simulation.Config{PieceKeyCount: 1})
			writes := makePuts(bob, deletedCount, "")
			s.commitBatch(writes...)
			for _, write := range writes {
				write.Type = parakvv1.OperationType_OPERATION_TYPE_DELETE
			}
			s.commitBatch(writes...)
			s.commitBatch(makePut("bob/", "a"), makePut("bob/5", "b"), makePut("bob/z", "c"))
			s.waitUntilConverged()
			var rows []*parakvv1.Row
			request := &parakvv1.ScanRequest{Span: makePrefixSpan(bob), Reverse: reverse}
			s.waitUntil("the scan ends", func() bool {
				page := s.submitRequest(s.observer, &parakvv1.Request{TimeoutMicroseconds: uint64(timeout.Microseconds()), Body: &parakvv1.Request_Scan{Scan: request}}).awaitPage()
				rows, request.PageToken = append(rows, page.Rows...), page.NextPageToken
				return len(page.NextPageToken) == 0
			})
			if reverse {
				slices.Reverse(rows)
			}
			requireEqual(s, "rows", formatRows(rows), "bob/=a bob/5=b bob/z=c")
		})
	}
}

func TestScanFindsARepairedRowAmongDeletedKeysThatItHasSkipped(t *testing.T) {
	s := startScriptWith(t, simulation.Config{PieceKeyCount: 1})
	s.commitBatch(makeDelete("bob/1"), makePut("bob/2", "row"), makeDelete("bob/3"))
	s.waitUntilConverged()
	incomplete, request := s.awaitLeaseholder(bob).Host, &parakvv1.ScanRequest{Span: makePrefixSpan(bob)}
	incomplete.ClearRows(kv.MakePointSpan([]byte("bob/2")))
	for range 2 {
		requireEqual(s, "row_count before the repair", len(s.submitScan(request).awaitPage().Rows), 0)
	}
	s.requireEvent("deleted_span_skipped")

	s.requireVerification(simulation.AllKeys, verification.KeepNeither, 1, 0)
	s.transferLease(bob, incomplete)
	requireEqual(s, "rows", formatRows(s.submitScan(request).awaitPage().Rows), "bob/2=row")
}
