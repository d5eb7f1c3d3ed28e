package hazards

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A piece of smallPieceBytes has 11 puts of pieceValue.
const smallPieceBytes = 4000

var (
	pieceValue     = strings.Repeat("v", 200)
	prepareBatches = matchKinds(wire.KindPrepareBatch)
)

func listKeys(writes operations) (keys []string) {
	for _, write := range writes {
		keys = append(keys, string(write.Key))
	}
	return keys
}

func (s *script) countRows(prefix string) int {
	return len(s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(prefix)}).awaitPage().Rows)
}

func TestLargeBatchLeavesInPiecesWithoutWaitingForAnyOfThem(t *testing.T) {
	s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes})
	batches := s.holdMessages(messages{class: prepareBatches, key: carol})
	large := s.submitBatch(s.coordinator, makePuts(carol, 200, pieceValue)...)
	// The 19 pieces are 4 ms apart.
	s.runFor(40 * time.Millisecond)
	requireBelow(s, "piece_count", batches.countMessages(), 13)
	s.runFor(40 * time.Millisecond)
	writeCount := 0
	for _, envelope := range batches.envelopes {
		for _, item := range envelope.Body.(*wire.PrepareBatch).Items {
			requireBelow(s, "piece_write_count", len(item.Prepare.Writes), 12)
			writeCount += len(item.Prepare.Writes)
		}
	}
	requireEqual(s, "write_count", writeCount, 200)
	batches.releaseMessages()
	large.requireCommit()
	requireEqual(s, "row_count", s.countRows(carol), 200)
}

func TestLargeBatchWithAFailedConditionWritesNothing(t *testing.T) {
	s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes})
	for _, index := range []int{0, 100, 199} {
		writes := makePuts(carol, 200, pieceValue)
		writes[index] = makePutIfAbsent(bob, "new")
		failure := s.submitBatch(s.coordinator, writes...).requireError(parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED)
		requireEqual(s, "operation_index", int(failure.Condition.OperationIndex), index)
		requireEqual(s, "row_count", s.countRows(carol), 0)
	}
}

func TestLargeBatchThatWaitsForNoLockOutlastsAWound(t *testing.T) {
	s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes})
	older := s.beginTransaction(s.rival, alice)
	older.submitGet(alice).awaitSuccess()
	wounds := s.recordMessages(messages{class: func(body wire.Message) bool {
		push, isPush := body.(*wire.Push)
		return isPush && push.WoundKey != nil
	}})
	large := s.submitBatch(s.coordinator, append(operations{makePut(bob, "large")}, makePuts(carol, 1000, pieceValue)...)...)
	s.awaitLockCount(bob, 1)
	older.submitCommit(makePut(bob, "older"))
	wounds.awaitMessage()
	requireBelow(s, "large_timestamp", large.requireCommit(), older.requireCommit())
}

func TestRowsThatAreStoredAheadOfTheirCommitHaveTheLatestWrite(t *testing.T) {
	s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes})
	first, second, counter := carol+"/first", carol+"/second", carol+"/counter"
	writer := s.beginTransaction(s.coordinator, alice)
	s.commitBatch(makePut(counter, "1"), makePut(second, "5"))
	writer.submitWrites(makePut(first, "old"), makeAdd(second, 1), makeAdd(counter, 1))
	writer.submitWrites(makePuts(carol, 200, pieceValue)...)
	writer.submitCommit(makePut(first, "new"), makeDelete(second), makeAdd(counter, 1)).requireCommit()
	// These scans run between the pieces.
	for range 10 {
		requireEqual(s, "row_count", s.countRows(carol), 202)
	}
	s.waitUntilConverged()
	requireBelow(s, "min_piece_count", 3*10, s.countEvents("commit_piece_stored"))
	s.submitGet(first, counter).requireRows(first + "=new " + counter + "=3")
}

func TestLargeReadArrivesInPiecesOfOneSnapshot(t *testing.T) {
	s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes})
	writes := makePuts(carol, 600, pieceValue)
	s.commitBatch(writes...)
	s.waitUntilConverged()
	results := s.recordMessages(messages{class: matchKinds(wire.KindReadResult)})
	remainders := s.holdMessages(messages{class: func(body wire.Message) bool {
		read, isRead := body.(*wire.Read)
		return isRead && read.IsBulk
	}})
	keys := listKeys(writes)
	read := s.submitGet(keys...)
	remainders.awaitMessage()
	s.commitBatch(makePut(keys[0], "new"), makePut(keys[599], "new"))
	requireBelow(s, "sent_remainder_count", remainders.countMessages(), 17)
	remainders.releaseMessages()
	rows := read.awaitSuccess().GetGet().Rows
	requireEqual(s, "values", string(rows[0].Value)+" "+string(rows[300].Value)+" "+string(rows[599].Value), "new "+pieceValue+" new")
	for _, envelope := range results.envelopes {
		requireBelow(s, "version_count", len(envelope.Body.(*wire.ReadResult).Versions), 12)
	}
}

func TestRollbackBehindAMisnumberedCommitLeavesItsErrorRetryable(t *testing.T) {
	s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes})
	writer := s.beginTransaction(s.coordinator, alice)
	writer.submitStep(&parakvv1.TransactionStep{Operations: makePuts(carol, 200, pieceValue)})
	commit := s.submitRequest(s.coordinator, &parakvv1.Request{Body: &parakvv1.Request_Step{Step: &parakvv1.TransactionStep{
		TransactionId: writer.id, StepNumber: 100, Action: &parakvv1.TransactionStep_Commit{Commit: &parakvv1.CommitTransaction{}},
	}}})
	writer.submitRollback()
	commit.requireError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE)
}

// scanLongPrefixes returns a transaction whose scanned spans take several pieces of smallPieceBytes.
func (s *script) scanLongPrefixes() (scanner *transaction, prefixes []string) {
	s.Helper()
	scanner, prefixes = s.beginTransaction(s.coordinator, alice), listKeys(makePuts(carol+pieceValue, 100, ""))
	slices.Sort(prefixes)
	for _, prefix := range prefixes {
		scanner.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(prefix)}).awaitSuccess()
	}
	return scanner, prefixes
}

// checkPrepareSizes commits scanner, and returns an error if one of its Prepares exceeds two pieces.
func (s *script) checkPrepareSizes(scanner *transaction) error {
	s.Helper()
	batches := s.recordMessages(messages{class: prepareBatches})
	scanner.submitCommit(makeAdd(alice, 1)).requireCommit()
	for _, envelope := range batches.envelopes {
		for _, item := range envelope.Body.(*wire.PrepareBatch).Items {
			if byteCount := item.Prepare.CountBytes(); byteCount > 2*smallPieceBytes {
				return fmt.Errorf("prepare_bytes=%d, expected at most %d", byteCount, 2*smallPieceBytes)
			}
		}
	}
	return nil
}

func TestSpanLocksOfACommitLeaveInPieces(t *testing.T) {
	s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes})
	scanner, _ := s.scanLongPrefixes()
	s.requireSuccess(s.checkPrepareSizes(scanner))
}

func TestEachPieceOfSpanLocksIsValidated(t *testing.T) {
	for _, index := range []int{0, 50, 99} {
		t.Run(fmt.Sprint("index=", index), func(t *testing.T) {
			s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes})
			scanner, prefixes := s.scanLongPrefixes()
			s.commitBatch(makePut(prefixes[index]+"/row", "1"))
			scanner.submitCommit(makeAdd(alice, 1)).requireError(parakvv1.ErrorReason_ERROR_REASON_CONFLICT)
		})
	}
}

func TestRecoveryAbortsACommitThatLacksAPieceOfSpanLocks(t *testing.T) {
	s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes})
	scanner, _ := s.scanLongPrefixes()
	firstPiece := s.holdMessages(messages{class: prepareBatches, key: carol})
	scanner.submitCommit(makeAdd(alice, 1))
	firstPiece.awaitMessage()
	firstPiece.dropMessages()
	s.awaitRecordCount(alice, 1)
	s.runFor(quietPeriod)
	crashHosts(s.coordinator)
	s.requireBalances(100, 100)
}

// splitAtLongKeys returns the first keys of 100 new ranges, which start with prefix.
func (s *script) splitAtLongKeys(prefix string) []string {
	s.Helper()
	keys := listKeys(makePuts(prefix+"/"+pieceValue, 100, ""))
	var splitKeys [][]byte
	for _, key := range keys {
		splitKeys = append(splitKeys, []byte(key))
	}
	s.editDirectory(func(next *directory.Directory) error {
		_, err := next.SplitRanges(splitKeys...)
		return err
	})
	s.awaitDirectory(s.cluster.Hosts...)
	return keys
}

func TestRecordOfAScanOverLongRangeBoundsFitsAPiece(t *testing.T) {
	s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes})
	s.splitAtLongKeys(carol)
	scanner := s.beginTransaction(s.coordinator, alice)
	scanner.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(carol)}).awaitSuccess()
	s.requireSuccess(s.checkPrepareSizes(scanner))
}

func TestRecordOfAGetOfLongKeysInManyRangesFitsAPiece(t *testing.T) {
	s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes})
	keys := s.splitAtLongKeys(carol)
	reader := s.beginTransaction(s.coordinator, alice)
	reader.submitGet(keys...).awaitSuccess()
	s.requireSuccess(s.checkPrepareSizes(reader))
}

func TestSpanLockThatItsRecordOmitsEndsAfterTheRecordIsRemoved(t *testing.T) {
	s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes})
	s.splitAtLongKeys(audit)
	scanner := s.beginTransaction(s.coordinator, alice)
	// The ranges of audit fill the record, and the later pieces keep the lock on bob out of its list of Prepares in flight.
	prefixes := append([]string{audit, bob}, listKeys(makePuts(carol+pieceValue, 100, ""))...)
	for _, prefix := range prefixes {
		scanner.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(prefix)}).awaitSuccess()
	}
	decision := s.holdMessages(messages{class: matchKinds(wire.KindDecide), from: s.coordinator})
	commitTimestamp := scanner.submitCommit(makeAdd(alice, 1)).requireCommit()
	recoveries := s.holdMessages(messages{class: matchKinds(wire.KindRecover)})
	crashHosts(s.coordinator)
	decision.dropMessages()
	put := s.submitBatch(s.rival, makePut(bob+"/row", "1"))
	s.awaitRecordCount(alice, 0)
	recoveries.awaitMessage()
	put.requirePending()
	recoveries.releaseMessages()
	requireBelow(s, "the scanner's commit_timestamp", commitTimestamp, put.requireCommit())
	requireBelow(s, "latency", put.Completed-put.Submitted, time.Second)
	s.requireBalances(101, 100)
}
