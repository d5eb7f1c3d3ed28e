package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func (s *script) submitScans(count int, request *parakvv1.ScanRequest) (scans []call) {
	for range count {
		scans = append(scans, s.submitScan(request))
	}
	return scans
}

func TestExcessScansOfOneGroupAreRefusedAndDelayNoOtherRequest(t *testing.T) {
	const scanCount = 1000
	s := startScriptWith(t, simulation.Config{ShardCount: 1})
	held := s.holdMessages(messages{class: matchKinds(wire.KindScan), key: carol})
	scans := s.submitScans(scanCount, &parakvv1.ScanRequest{Span: makePrefixSpan(carol), Limit: 1, IsLimitFinal: true})
	s.runFor(quietPeriod)
	requireBelow(s, "sent_count", held.countMessages(), scanCount/8)
	s.submitScan(&parakvv1.ScanRequest{Span: fromBob, Limit: 1, IsLimitFinal: true}).requireLatency(0, 20*time.Millisecond)
	s.submitBatch(s.observer, makeTransfer(10)...).requireLatency(0, 20*time.Millisecond)
	scans[scanCount-1].requireOverload("more scans for group")
	held.releaseMessages()
	scans[0].awaitSuccess()
}

// The simulation counts no CPU time, so this shows the cause of the slow recovery: the whole backlog reaches the leaseholder.
func TestExcessScansInTransactionsWaitAtTheirCoordinator(t *testing.T) {
	const scanCount = 1000
	s := startScriptWith(t, simulation.Config{ShardCount: 1})
	held := s.holdMessages(messages{class: matchKinds(wire.KindScan), key: carol})
	var scans []call
	for range scanCount {
		scans = append(scans, s.beginTransaction(s.observer, carol).submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol), Limit: 1, IsLimitFinal: true}))
	}
	s.runFor(quietPeriod)
	requireBelow(s, "sent_count", held.countMessages(), scanCount/8)
	held.releaseMessages()
	for _, scan := range scans {
		scan.awaitSuccess()
	}
}

// fillScanSlots starts transactions whose scans of carol exceed the slots of their coordinator, and holds their messages.
func (s *script) fillScanSlots() (transactions []*transaction) {
	s.holdMessages(messages{class: func(body wire.Message) bool {
		scan, isScan := body.(*wire.Scan)
		return isScan && scan.Reverse
	}})
	for range 300 {
		open := s.beginTransaction(s.observer, carol)
		open.call = open.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol), Reverse: true})
		transactions = append(transactions, open)
	}
	s.runFor(quietPeriod)
	return transactions
}

func TestBacklogOfScansInTransactionsDelaysNoLockHolderOrLaterScan(t *testing.T) {
	s := startScriptWith(t, simulation.Config{ShardCount: 1})
	request := &parakvv1.ScanRequest{Span: makePrefixSpan(carol), Limit: 1, IsLimitFinal: true}
	holder, scanner := s.beginTransaction(s.observer, carol), s.beginTransaction(s.observer, carol)
	makeGetStep(true, alice)(holder).awaitSuccess()
	scanner.submitScan(request).awaitSuccess()
	s.fillScanSlots()
	for _, scan := range []call{holder.submitScan(request), scanner.submitScan(request), s.submitScan(request), s.submitBatch(s.observer, makePut(bob, "1")).call} {
		scan.requireLatency(0, 20*time.Millisecond)
	}
}

func TestRolledBackTransactionsLeaveTheScanQueueAndItsSlots(t *testing.T) {
	s := startScriptWith(t, simulation.Config{ShardCount: 1})
	transactions := s.fillScanSlots()
	for _, open := range slices.Backward(transactions) {
		open.submitRollback().awaitSuccess()
	}
	scans := s.recordMessages(messages{class: matchKinds(wire.KindScan)})
	s.beginTransaction(s.observer, carol).submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol), Limit: 1}).requireLatency(0, 20*time.Millisecond)
	requireEqual(s, "scan_count", len(scans.envelopes), 1)
}

func TestScansInTransactionsThatWaitForALockKeepNoSlot(t *testing.T) {
	s := startScriptWith(t, simulation.Config{ShardCount: 1})
	s.beginLongTransaction(s.coordinator, carol).submitWrites(makePut(carol+"/locked", "1")).awaitSuccess()
	var blocked call
	for range 200 {
		blocked = s.beginTransaction(s.observer, carol).submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol + "/locked"), ForUpdate: true})
	}
	s.runFor(quietPeriod)
	requireEqual(s, "is_done", blocked.IsDone(), false)
	s.beginTransaction(s.observer, carol).submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol + "/other")}).requireLatency(0, 20*time.Millisecond)
}

func TestSlowScansDoNotKeepTheSlotsOfTheirGroup(t *testing.T) {
	s := startScriptWith(t, simulation.Config{ShardCount: 1})
	held := s.holdMessages(messages{class: func(body wire.Message) bool {
		scan, isScan := body.(*wire.Scan)
		return isScan && scan.Reverse
	}})
	var slowScans []call
	for s.countEvents("scan_queued") == 0 {
		slowScans = append(slowScans, s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol), Reverse: true}))
		s.runFor(200 * time.Microsecond)
	}
	s.runFor(quietPeriod)
	for _, scan := range s.submitScans(500, &parakvv1.ScanRequest{Span: makePrefixSpan(carol)}) {
		scan.requireLatency(0, 2*quietPeriod)
	}
	held.releaseMessages()
	slowScans[0].awaitSuccess()
}

// With the longer page, the rest needs the bulk lane and a reservation.
func TestBacklogOfScansAboveASmallResultReadsNoRowTwice(t *testing.T) {
	for name, rowCount := range map[string]int{"two small results": 12, "four small results": 30} {
		t.Run(name, func(t *testing.T) {
			const scanCount = 1500
			s := startScriptWith(t, simulation.Config{ShardCount: 1, PieceBytes: 16 << 10})
			s.commitBatch(makePuts(carol, rowCount, largestValue[:90])...)
			s.waitUntilConverged()
			results := s.recordMessages(messages{class: matchKinds(wire.KindScanResult)})
			request := &parakvv1.ScanRequest{Span: makePrefixSpan(carol), Limit: uint32(rowCount), IsLimitFinal: true}
			for _, scan := range s.submitScans(scanCount, request) {
				requireEqual(s, "row_count", len(scan.awaitPage().Rows), rowCount)
			}
			readCount := 0
			for _, envelope := range results.envelopes {
				readCount += len(envelope.Body.(*wire.ScanResult).Rows)
			}
			requireEqual(s, "read_count", readCount, scanCount*rowCount)
		})
	}
}

// The simulation counts no CPU time, so this shows one cost that a backlog adds to a large scan.
func TestBacklogAddsNoRoundTripToALargeScan(t *testing.T) {
	const scanCount, rowCount = 200, 2000
	s := startScriptWith(t, simulation.Config{ShardCount: 1, PieceBytes: 512 << 10})
	s.commitBatch(makePuts(carol, rowCount, "1000000000")...)
	s.waitUntilConverged()
	request := &parakvv1.ScanRequest{Span: makePrefixSpan(carol), Limit: rowCount, IsLimitFinal: true}
	countCalls := func(count int) int {
		sent := s.recordMessages(messages{class: matchKinds(wire.KindScan)})
		for _, scan := range s.submitScans(count, request) {
			requireEqual(s, "row_count", len(scan.awaitPage().Rows), rowCount)
		}
		return len(sent.envelopes)
	}
	requireEqual(s, "call_count", countCalls(1), 1)
	var violation error
	if callCount := countCalls(scanCount); callCount > scanCount {
		violation = fmt.Errorf("call_count=%d for scan_count=%d", callCount, scanCount)
	}
	testcheck.ExpectFailure(t, "Large scans recover slowly from a pause", violation)
}
