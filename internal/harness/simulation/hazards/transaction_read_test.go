package hazards

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestGetForUpdateLocksAKeyThatWasAlreadyRead(t *testing.T) {
	s := startScript(t)
	holder := s.beginTransaction(s.coordinator, alice)
	holder.submitGet(alice).requireRows("alice=100")
	holder.submitGetForUpdate(alice).requireRows("alice=100")
	credit := s.submitBatch(s.rival, makeAdd(alice, 1))
	credit.requirePending()
	holder.submitCommit(makePut(alice, "50")).requireCommit()
	credit.requireCommit()
	s.requireBalances(51, 100)

	late := s.beginTransaction(s.coordinator, alice)
	late.submitGet(alice).requireRows("alice=51")
	s.commitBatch(makeAdd(alice, 1))
	late.submitGetForUpdate(alice).requireError(reasonConflict)
}

// scanFirstRows follows page tokens until it has limit rows.
func (t *transaction) scanFirstRows(span *parakvv1.Span, limit int, isReverse bool) (rows []*parakvv1.Row, pageCount int) {
	t.script.Helper()
	for token := []byte(nil); pageCount == 0 || len(token) > 0; pageCount++ {
		page := t.submitScan(&parakvv1.ScanRequest{Span: span, Limit: uint32(limit - len(rows)), IsLimitFinal: true, Reverse: isReverse, PageToken: token}).awaitPage()
		rows, token = append(rows, page.Rows...), page.NextPageToken
	}
	return rows, pageCount
}

func TestQueueConsumerReadsEachRowABoundedNumberOfTimes(t *testing.T) {
	for _, isReverse := range []bool{false, true} {
		t.Run(fmt.Sprintf("reverse=%v", isReverse), func(t *testing.T) {
			const rowCount, valueBytes = 100, 1000
			s := startScript(t)
			s.commitBatch(makePuts(audit, rowCount, largestValue[:valueBytes])...)
			results := s.recordMessages(messages{class: matchKinds(wire.KindScanResult)})
			consumer := s.beginTransaction(s.coordinator, audit)
			for range rowCount {
				rows, pageCount := consumer.scanFirstRows(makePrefixSpan(audit), 1, isReverse)
				requireEqual(s, "page_count", pageCount, 1)
				consumer.submitWrites(makeDelete(string(rows[0].Key)))
			}
			consumer.submitCommit().requireCommit()
			resultBytes := 0
			for _, frame := range results.frames {
				resultBytes += len(frame.Data)
			}
			requireBelow(s, "result_bytes", resultBytes, 3*rowCount*valueBytes)
			requireEqual(s, "remaining_row_count", len(s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(audit)}).awaitPage().Rows), 0)
		})
	}
}

func TestLimitedScanPassesManyOwnDeletionsInFewPages(t *testing.T) {
	s := startScript(t)
	puts := makePuts(audit, 1000, "row")
	s.commitBatch(append(puts, makePut(audit+"/last", "row"))...)
	consumer := s.beginTransaction(s.coordinator, audit)
	var deletions operations
	for _, put := range puts {
		deletions = append(deletions, makeDelete(string(put.Key)))
	}
	rows, pageCount := consumer.submitWrites(deletions...).scanFirstRows(makePrefixSpan(audit), 1, false)
	requireEqual(s, "rows", formatRows(rows), "audit/last=row")
	requireBelow(s, "page_count", pageCount, 10)
}

func TestLimitedScansMatchAModelOfTheOwnWrites(t *testing.T) {
	s, random := startScript(t), rand.New(rand.NewPCG(*seed, 0))
	makeKey := func(index int) string { return fmt.Sprintf("%s/%02d", []string{audit, batch}[index/10], index) }
	for range 20 {
		model := map[string]int{}
		var puts operations
		for index := range 20 {
			model[makeKey(index)], puts = 0, append(puts, makePut(makeKey(index), "0"))
		}
		s.commitBatch(puts...)
		writer := s.beginTransaction(s.coordinator, audit)
		for range 50 {
			switch key := makeKey(random.IntN(20)); random.IntN(8) {
			case 0:
				model[key] = 7
				writer.submitWrites(makePut(key, "7"))
			case 1:
				model[key]++
				writer.submitWrites(&parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_ADD, Key: []byte(key), Delta: 1, CreateIfAbsent: true})
			default:
				delete(model, key)
				writer.submitWrites(makeDelete(key))
			}
			start, end, limit, isReverse := makeKey(random.IntN(10)), makeKey(9+random.IntN(11))+"0", 1+random.IntN(3), random.IntN(2) == 0
			var expected []string
			for _, key := range slices.Sorted(maps.Keys(model)) {
				if start <= key && key < end {
					expected = append(expected, key+"="+strconv.Itoa(model[key]))
				}
			}
			if isReverse {
				slices.Reverse(expected)
			}
			rows, _ := writer.scanFirstRows(&parakvv1.Span{Start: []byte(start), End: []byte(end)}, limit, isReverse)
			requireEqual(s, "rows", formatRows(rows), strings.Join(expected[:min(limit, len(expected))], " "))
		}
		writer.submitCommit().requireCommit()
	}
}

func TestTransactionRefusesThePageTokenOfAnotherSnapshot(t *testing.T) {
	s := startScript(t)
	token := s.submitScan(&parakvv1.ScanRequest{Limit: 1}).awaitPage().NextPageToken
	s.commitBatch(makeTransfer(30)...)
	scanner := s.beginTransaction(s.coordinator, alice)
	scanner.submitScan(&parakvv1.ScanRequest{Limit: 1}).awaitPage()
	scanner.submitScan(&parakvv1.ScanRequest{PageToken: token}).requireError(reasonInvalid)
}
