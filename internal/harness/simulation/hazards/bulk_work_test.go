package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// runCommits submits 6,000 small commits per second through the coordinator, until isDone.
func (s *script) runCommits(isDone func() bool) {
	for index := 0; !isDone(); index++ {
		s.submitBatch(s.coordinator, makePut(fmt.Sprint(carol, "/commit/", index%2048), "1"))
		s.runFor(time.Second / 6000)
	}
}

func (s *script) warmUpCommits() {
	commitCount := 0
	s.runCommits(func() bool { commitCount++; return commitCount > 1500 })
}

func (s *script) submitBackgroundPuts(timeout time.Duration, batchCount int) (calls []call) {
	for index := range batchCount {
		batch := &parakvv1.CommitBatchRequest{Operations: []*parakvv1.Operation{makePut(fmt.Sprint(bob, "/", index), largestValue[:200_000])}}
		calls = append(calls, s.submitRequest(s.coordinator, &parakvv1.Request{
			Body: &parakvv1.Request_CommitBatch{CommitBatch: batch}, IsBackground: true, TimeoutMicroseconds: uint64(timeout.Microseconds()),
		}))
	}
	return calls
}

func haveResponses(calls []call) bool {
	return !slices.ContainsFunc(calls, func(c call) bool { return c.Response == nil })
}

func TestBackgroundBatchesYieldToCommitsAndTheirExcessIsRefused(t *testing.T) {
	const batchCount, timeout = 60, 800 * time.Millisecond
	s := startScript(t)
	for _, idle := range s.submitBackgroundPuts(timeout, batchCount) {
		idle.awaitSuccess()
	}
	s.warmUpCommits()
	calls := s.submitBackgroundPuts(timeout, batchCount)
	s.runCommits(func() bool { return haveResponses(calls) })
	calls[0].awaitSuccess()
	last := calls[batchCount-1]
	last.requireError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED)
	requireBelow(s, "latency of the refusal", last.Completed-last.Submitted, timeout)
}

// The scan has another coordinator than the commits, which learns of them from the leaseholder's frames.
func TestLargeScanYieldsToCommitsOfAnotherCoordinator(t *testing.T) {
	const rowCount = 8000
	s := startScript(t)
	s.commitBatch(makePuts(carol+"/row", rowCount, "1")...)
	s.waitUntilConverged()
	request := &parakvv1.ScanRequest{Span: makePrefixSpan(carol + "/row")}
	idle := s.submitScan(request)
	idle.awaitSuccess()
	s.warmUpCommits()
	busy := s.submitScan(request)
	s.runCommits(func() bool { return busy.Response != nil })
	requireEqual(s, "row_count", len(busy.awaitSuccess().GetScan().Rows), rowCount)
	requireBelow(s, "twice the latency without commits", 2*(idle.Completed-idle.Submitted), busy.Completed-busy.Submitted)
}

// At the background's share, each of these gets would take a quarter of its timeout alone.
func TestLargeGetsThatHaveBegunFinishBesideCommits(t *testing.T) {
	const getCount, valueCount = 8, 8
	s := startScript(t)
	s.commitBatch(makePut(alice, largestValue))
	s.warmUpCommits()
	var calls []call
	for range getCount {
		get := &parakvv1.GetRequest{Keys: slices.Repeat([][]byte{[]byte(alice)}, valueCount)}
		calls = append(calls, s.submitRequest(s.coordinator, &parakvv1.Request{Body: &parakvv1.Request_Get{Get: get}, TimeoutMicroseconds: 1_000_000}))
	}
	s.runCommits(func() bool { return haveResponses(calls) })
	for _, get := range calls {
		requireEqual(s, "row_count", len(get.awaitSuccess().GetGet().Rows), valueCount)
	}
}

func TestEveryScanOfABurstMakesProgressAndNoRowIsReadTwice(t *testing.T) {
	const scanCount, rowCount = 200, 200
	s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes})
	s.commitBatch(makePuts(alice+"/", rowCount, pieceValue)...)
	s.waitUntilConverged()
	s.cluster.Network.BytesPerSecond = 1 << 20
	results := s.recordMessages(messages{class: matchKinds(wire.KindScanResult)})
	request := &parakvv1.ScanRequest{Span: makePrefixSpan(alice + "/"), ReadTimestamp: uint64(s.observer.GetNode().ReadClusterTime())}
	var scans []call
	for range scanCount {
		scans = append(scans, s.submitScan(request))
	}
	returnedCount, readCount := 0, 0
	for _, scan := range scans {
		page := scan.awaitSuccess().GetScan()
		requireBelow(s, "min_row_count", 0, len(page.Rows))
		requireEqual(s, "has_token", len(page.NextPageToken) > 0, len(page.Rows) < rowCount)
		returnedCount += len(page.Rows)
	}
	for _, envelope := range results.envelopes {
		readCount += len(envelope.Body.(*wire.ScanResult).Rows)
	}
	requireBelow(s, "returned_count", returnedCount, scanCount*rowCount)
	requireEqual(s, "read_count", readCount, returnedCount)
	s.cluster.Network.BytesPerSecond = 0
}

func TestScanOverMoreEmptyRangesThanItsTimeoutPermitsMakesProgress(t *testing.T) {
	const rangeCount = 4000
	config := simulation.Config{GroupCount: 2, PieceBytes: smallPieceBytes}
	for index := range rangeCount {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("key/%05d", index))
	}
	cluster, err := simulation.NewCluster(config)
	s := &script{T: t, cluster: cluster}
	s.requireSuccess(err)
	defer cluster.Close()
	s.waitUntilConverged()
	s.coordinator, s.rival, s.observer = cluster.Hosts[0], cluster.Hosts[0], cluster.Hosts[0]
	expected := []string{"a", config.SplitKeys[17], config.SplitKeys[rangeCount-1]}
	s.commitBatch(makePut(expected[0], "1"), makePut(expected[1], "1"), makePut(expected[2], "1"))
	for _, isReverse := range []bool{false, true} {
		var keys []string
		request, emptyPageCount := &parakvv1.ScanRequest{Reverse: isReverse}, 0
		for isFirst := true; isFirst || len(request.PageToken) > 0; isFirst = false {
			page := s.submitRequest(s.coordinator, &parakvv1.Request{Body: &parakvv1.Request_Scan{Scan: request}, TimeoutMicroseconds: 100_000}).awaitSuccess().GetScan()
			for _, row := range page.Rows {
				keys = append(keys, string(row.Key))
			}
			if len(page.Rows) == 0 {
				emptyPageCount++
			}
			request.PageToken = page.NextPageToken
		}
		if isReverse {
			slices.Reverse(keys)
		}
		requireEqual(s, "keys", fmt.Sprint(keys), fmt.Sprint(expected))
		requireBelow(s, "min_empty_page_count", 0, emptyPageCount)
	}
}

func TestCommitDoesNotWaitForTheAdmissionSlotsOfLargeScans(t *testing.T) {
	const maxActiveRequests = 3
	s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes, MaxActiveRequests: maxActiveRequests, ShardCount: 1})
	s.commitBatch(makePuts(carol+"/row", 1000, pieceValue)...)
	s.waitUntilConverged()
	results := s.holdMessages(messages{class: func(body wire.Message) bool {
		scan, isScan := body.(*wire.Scan)
		return isScan && scan.IsBackground
	}})
	var scans []call
	for range maxActiveRequests {
		scans = append(scans, s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol + "/row")}))
	}
	scans[0].requirePending()
	transfer := s.submitBatch(s.observer, makeTransfer(10)...)
	transfer.requireCommit()
	requireBelow(s, "latency", transfer.Completed-transfer.Submitted, quietPeriod)
	results.releaseMessages()
	for _, scan := range scans {
		scan.awaitSuccess()
	}
}

// The page is read twice: as a fresh read of one range, and at a snapshot once it needs a token.
func TestPageThatStartsLateEndsLongBeforeItsTimeout(t *testing.T) {
	const timeout = 200 * time.Millisecond
	s := startScriptWith(t, simulation.Config{PieceBytes: 400, ShardCount: 1})
	s.commitBatch(makePuts(carol+"/row", 200, largestValue[:4000])...)
	s.waitUntilConverged()
	s.observer.StallShard(0, timeout/2)
	request := &parakvv1.ScanRequest{Span: makePrefixSpan(carol + "/row")}
	scan := s.submitRequest(s.observer, &parakvv1.Request{Body: &parakvv1.Request_Scan{Scan: request}, TimeoutMicroseconds: uint64(timeout.Microseconds())})
	page := scan.awaitPage()
	requireBelow(s, "min_row_count", 0, len(page.Rows))
	requireBelow(s, "min_token_bytes", 0, len(page.NextPageToken))
	requireBelow(s, "latency", scan.Completed-scan.Submitted, timeout*7/10)
}
