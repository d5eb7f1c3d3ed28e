package leaseholder_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/bulkshare"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func makeEntryKey(index int) string { return fmt.Sprintf("entry/%05d", index) }

func (g *testGroup) commitEntries(firstIndex, count int) {
	var writes []kv.Write
	for index := range count {
		writes = append(writes, makePut(makeEntryKey(firstIndex+index), "1"))
	}
	g.commitWrites(writes...)
}

func makeLatestEntriesScan(timestamp hlc.Timestamp) *wire.Scan {
	return &wire.Scan{Timestamp: timestamp, Reverse: true, MaxRowCount: 2, IsFresh: true, SkipMicroseconds: 10_000_000}
}

func (g *testGroup) requireRenewedRows(call wire.CallID, expectedKeys ...string) *wire.ScanResult {
	g.t.Helper()
	result := requireResponse[*wire.ScanResult](g, call)
	var keys []string
	for _, row := range result.Rows {
		keys = append(keys, string(row.Key))
		requireAscending(g.t, row.Version.Timestamp, result.NewerTimestamp)
	}
	requireEqual(g.t, "keys", strings.Join(keys, " "), strings.Join(expectedKeys, " "))
	requireEqual(g.t, "is_at_newer_timestamp", result.IsAtNewerTimestamp(), true)
	return result
}

func (g *testGroup) runForegroundTasks() {
	for g.loop.Bulk.CountTasks(bulkshare.Foreground) > 0 {
		g.runBulkTasks()
	}
}

func TestDelayedFreshScanPassesNoNewerRows(t *testing.T) {
	g := startGroup(t)
	g.commitEntries(0, 10)
	scan := makeLatestEntriesScan(g.loop.Clock.Now())
	g.commitEntries(10, 5000)
	g.loop.Clock.Observe(g.loop.Clock.Now().Add(time.Second))
	g.requireRenewedRows(g.sendRequest(scan), makeEntryKey(5009), makeEntryKey(5008))
}

func TestFreshScanThatWaitedReadsAboveTheAwaitedCommit(t *testing.T) {
	g := startGroup(t)
	g.commitEntries(0, 10)
	writer := g.makePrepare(makePut(makeEntryKey(10), "1"))
	commitTimestamp := g.replicatePrepare(writer).Add(time.Second)
	call := g.sendRequest(makeLatestEntriesScan(g.loop.Clock.Now()))
	g.requirePending(call)
	g.reportCommit(writer, commitTimestamp)
	g.requireRenewedRows(call, makeEntryKey(10), makeEntryKey(9))
}

func TestFreshScanContinuesPastARowThatTheAwaitedCommitDeleted(t *testing.T) {
	g := startGroup(t)
	g.commitEntries(0, 10)
	writer := g.makePrepare(kv.Write{Key: []byte(makeEntryKey(9)), Effect: kv.EffectDelete})
	commitTimestamp := g.replicatePrepare(writer).Add(time.Second)
	call := g.sendRequest(makeLatestEntriesScan(g.loop.Clock.Now()))
	g.reportCommit(writer, commitTimestamp)
	requireEqual(t, "resume_key", string(g.requireRenewedRows(call, makeEntryKey(8), makeEntryKey(7)).ResumeKey), "")
}

func TestScanThatPassesAFewHundredLocksStaysInTheForeground(t *testing.T) {
	g := startGroup(t)
	g.commitEntries(0, 10)
	scan := makeLatestEntriesScan(g.loop.Clock.Now())
	scan.IsFresh = false
	for index := range 400 {
		writer := g.makePrepare(makePut(makeEntryKey(10+index), "1"))
		g.reportCommit(writer, g.replicatePrepare(writer))
	}
	call := g.sendRequest(scan)
	g.requirePending(call)
	g.loop.Bulk.ObserveBacklog(g.loop.Now)
	g.loop.Bulk.Charge(bulkshare.Background, g.loop.Now, time.Second)
	g.runForegroundTasks()
	requireEqual(t, "row_count", len(requireResponse[*wire.ScanResult](g, call).Rows), 2)
}

func TestCopyOfAPausedValidationIsNotReportedAsALockWait(t *testing.T) {
	g := startGroup(t)
	g.commitEntries(0, 1000)
	from := g.loop.Clock.Now()
	validate := &wire.Validate{Reader: &g.makePrepare(makePut("record", "1")).Transaction, Spans: []kv.Span{{}}, From: from, To: g.loop.Clock.Now()}
	call := g.sendRequest(validate)
	g.lastCallID--
	g.sendRequest(validate)
	g.requirePending(call)
	notices := g.responses[call]
	requireEqual(t, "has_ended", notices[len(notices)-1].(*wire.Waiting).HasEnded, true)
}

func TestSlowScanOfDenseRowsReturnsThoseThatItHas(t *testing.T) {
	const rowCount = 2000
	g := startGroup(t)
	g.commitEntries(0, rowCount)
	call := g.sendRequest(&wire.Scan{Timestamp: g.loop.Clock.Now(), MaxRowCount: rowCount, SkipMicroseconds: 500_000})
	for len(g.listResults(call)) == 0 {
		g.loop.Now += time.Second
		g.runBulkTasks()
	}
	result := requireResponse[*wire.ScanResult](g, call)
	if !result.Truncated || len(result.Rows) == 0 || len(result.Rows) > rowCount/2 {
		t.Fatalf("truncated=%t with row_count=%d, expected the rows of the first pieces", result.Truncated, len(result.Rows))
	}
}

// runScanWithLongLockWait ends the wait of a scan after 600 ms and 300 new entries. Its visible rows are entries 1000 and 11.
func (g *testGroup) runScanWithLongLockWait() wire.CallID {
	g.commitEntries(0, 10)
	g.commitEntries(1000, 1)
	firstWriter, secondWriter := g.makePrepare(makePut(makeEntryKey(10), "1")), g.makePrepare(makePut(makeEntryKey(11), "1"))
	firstTimestamp := g.replicatePrepare(firstWriter)
	scan := makeLatestEntriesScan(g.loop.Clock.Now())
	scan.SkipMicroseconds = 500_000
	call := g.sendRequest(scan)
	secondTimestamp := g.replicatePrepare(secondWriter)
	g.reportCommit(firstWriter, firstTimestamp)
	g.requirePending(call)
	g.loop.Now += 600 * time.Millisecond
	g.commitEntries(12, 300)
	g.reportCommit(secondWriter, secondTimestamp)
	return call
}

// A ResumeKey would make the coordinator repeat the page at a timestamp that cannot be renewed.
func TestSmallFreshScanFillsItsPageAfterALongLockWait(t *testing.T) {
	g := startGroup(t)
	call := g.runScanWithLongLockWait()
	g.runForegroundTasks()
	requireEqual(t, "resume_key", string(requireResponse[*wire.ScanResult](g, call).ResumeKey), "")
	g.requireRenewedRows(call, makeEntryKey(1000), makeEntryKey(11))
}

func TestLockWaitAddsNoPieceToASmallFreshScan(t *testing.T) {
	g := startGroup(t)
	g.runScanWithLongLockWait()
	var violation error
	if taskCount := g.loop.Bulk.CountTasks(bulkshare.Foreground); taskCount > 0 {
		violation = fmt.Errorf("task_count=%d, expected 0: a scan of 2 rows needs a further piece for the keys that were written during its wait", taskCount)
	}
	testcheck.ExpectFailure(t, "Small scans of busy accounts recover slowly on saturated cores", violation)
}
