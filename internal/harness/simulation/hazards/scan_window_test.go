package hazards

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// A scan of windowRangeCount ranges that begin with emptyRangeCount empty ones finds its first row within a window of 256.
	windowRangeCount = 280
	emptyRangeCount  = 20
	// largeValueBytes exceeds the share of one range in that window.
	largeValueBytes = 40 << 10
)

func makeRangeStartKey(rangeIndex int) string { return fmt.Sprintf("%s/%03d", carol, rangeIndex) }

// writeWindowRows cycles through valueBytesByRange to fill all ranges but the empty ones at both ends. It returns the puts in key order.
func (s *script) writeWindowRows(valueBytesByRange ...[]int) (puts operations) {
	var splitKeys [][]byte
	for rangeIndex := range windowRangeCount {
		splitKeys = append(splitKeys, []byte(makeRangeStartKey(rangeIndex)))
	}
	s.editDirectory(func(next *directory.Directory) error {
		_, err := next.SplitRanges(splitKeys...)
		return err
	})
	for offset := range windowRangeCount - 2*emptyRangeCount {
		for rowIndex, valueBytes := range valueBytesByRange[offset%len(valueBytesByRange)] {
			puts = append(puts, makePut(makeRangeStartKey(emptyRangeCount+offset)+strings.Repeat("\x00", rowIndex), strings.Repeat("x", valueBytes)))
		}
	}
	s.commitBatch(slices.Clone(puts)...)
	s.waitUntilConverged()
	s.awaitDirectory(s.cluster.Hosts...)
	return puts
}

func isEmptyTruncatedResult(body wire.Message) bool {
	result, isResult := body.(*wire.ScanResult)
	return isResult && result.Truncated && len(result.Rows) == 0
}

// requireScannedRows follows the page tokens from firstPage, and compares all rows with puts.
func (s *script) requireScannedRows(firstPage call, submitScan func(*parakvv1.ScanRequest) call, limit uint32, reverse bool, puts operations) {
	s.Helper()
	page := firstPage.awaitPage()
	rows := page.Rows
	for len(page.NextPageToken) > 0 {
		requireBelow(s, "row_count", len(rows), len(puts)+1)
		page = submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol), Limit: limit, Reverse: reverse, PageToken: page.NextPageToken}).awaitPage()
		rows = append(rows, page.Rows...)
	}
	if reverse {
		slices.Reverse(rows)
	}
	requireEqual(s, "row_count", len(rows), len(puts))
	for index, row := range rows {
		requireEqual(s, "key", string(row.Key), string(puts[index].Key))
		requireEqual(s, "value_bytes", len(row.Value), len(puts[index].Value))
	}
}

func TestLimitedScanFetchesNoLargeRowBeyondItsPage(t *testing.T) {
	s := startScript(t)
	puts := s.writeWindowRows([]int{largeValueBytes})
	for _, expectedIndex := range []int{0, len(puts) - 1} {
		results := s.recordMessages(messages{class: matchKinds(wire.KindScanResult)})
		page := s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol), Limit: 1, IsLimitFinal: true, Reverse: expectedIndex > 0}).awaitPage()
		requireEqual(s, "row_count", len(page.Rows), 1)
		requireEqual(s, "key", string(page.Rows[0].Key), string(puts[expectedIndex].Key))
		s.runFor(stepTimeout)
		fetchedRowCount := 0
		for _, envelope := range results.envelopes {
			fetchedRowCount += len(envelope.Body.(*wire.ScanResult).Rows)
		}
		requireEqual(s, "fetched_row_count", fetchedRowCount, 1)
	}
}

func TestScanReturnsTheLargeRowsThatItsWindowOmitted(t *testing.T) {
	for name, valueBytesByRange := range map[string][][]int{
		"large row first":  {{largeValueBytes, 1, largeValueBytes}, {}, {1}, {largeValueBytes}},
		"large row second": {{1, largeValueBytes, 1}, {}, {}},
		"sparse":           append(make([][]int, 39), []int{1 << 20}),
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			puts := s.writeWindowRows(valueBytesByRange...)
			for _, reverse := range []bool{false, true} {
				for _, limit := range []uint32{0, 1, 50} {
					makeRequest := func() *parakvv1.ScanRequest {
						return &parakvv1.ScanRequest{Span: makePrefixSpan(carol), Limit: limit, Reverse: reverse}
					}
					s.requireScannedRows(s.submitScan(makeRequest()), s.submitScan, limit, reverse, puts)
					for _, isForUpdate := range []bool{false, true} {
						reader, request := s.beginTransaction(s.coordinator, alice), makeRequest()
						request.ForUpdate = isForUpdate
						s.requireScannedRows(reader.submitScan(request), reader.submitScan, limit, reverse, puts)
						reader.submitCommit(makePut(alice, "sum")).requireCommit()
					}
				}
			}
		})
	}
}

func TestScanReturnsAnOmittedRowAfterItsHandover(t *testing.T) {
	for _, reverse := range []bool{false, true} {
		t.Run(fmt.Sprintf("reverse=%t", reverse), func(t *testing.T) {
			s := startScript(t)
			puts := s.writeWindowRows([]int{largeValueBytes}, nil, nil)
			omittedKey := string(puts[0].Key)
			if reverse {
				omittedKey = string(puts[len(puts)-1].Key)
			}
			results := s.holdMessages(messages{class: isEmptyTruncatedResult})
			firstPage := s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol), Reverse: reverse})
			results.awaitMessage()
			s.handOver(omittedKey, bob)
			s.commitBatch(makeDelete(omittedKey)) // It commits above the scan's timestamp.
			results.releaseMessages()
			s.requireScannedRows(firstPage, s.submitScan, 0, reverse, puts)
		})
	}
}

// The lane has 16 pieces, and each range one row of an eighth of a piece.
func TestScanReadsSmallRangesInParallelIfItsWindowExceedsTheLane(t *testing.T) {
	const pieceBytes, minRangesPerRoundTrip = 1000, 8
	s := startScriptWith(t, simulation.Config{PieceBytes: pieceBytes})
	puts := s.writeWindowRows([]int{pieceBytes / 8})
	for _, reverse := range []bool{false, true} {
		scan := s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol), Reverse: reverse})
		s.requireScannedRows(scan, s.submitScan, 0, reverse, puts)
		requireEqual(s, "row_count of the first page", len(scan.awaitPage().Rows), len(puts))
		roundTripCount := int((scan.Completed - scan.Submitted) / (2 * s.cluster.Network.ZoneDelay))
		requireBelow(s, "round_trip_count", roundTripCount, windowRangeCount/minRangesPerRoundTrip)
	}
}

func TestSmallScanOfSeveralRangesNeedsNoReservationWithoutALimit(t *testing.T) {
	const rangeCount, scanCount = 16, 50
	s := startScriptWith(t, simulation.Config{})
	s.writeWindowRows([]int{8})
	span := &parakvv1.Span{Start: []byte(makeRangeStartKey(emptyRangeCount)), End: []byte(makeRangeStartKey(emptyRangeCount + rangeCount))}
	for _, limit := range []uint32{0, 1000} {
		for _, scan := range s.submitScans(scanCount, &parakvv1.ScanRequest{Span: span, Limit: limit}) {
			requireEqual(s, "row_count", len(scan.awaitPage().Rows), rangeCount)
		}
	}
	s.requireEventCount("large_read_queued", 0)
}
