package groupstate

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

type storeScanner func(*mvcc.Piece, kv.Span, hlc.Timestamp, bool, func([]byte, kv.Version) bool)

// scanInPieces returns the rows and whether any key had a newer version, and counts the pieces.
func scanInPieces(scan storeScanner, span kv.Span, at hlc.Timestamp, reverse bool, pieceKeyCount int) (result string, pieceCount int) {
	hasNewerVersion := false
	for !span.IsEmpty() {
		piece := &mvcc.Piece{RemainingKeyCount: pieceKeyCount}
		scan(piece, span, at, reverse, func(key []byte, version kv.Version) bool {
			result += formatRow(string(key), version)
			return true
		})
		hasNewerVersion, pieceCount = hasNewerVersion || piece.HasNewerVersion, pieceCount+1
		if piece.LastKey == nil {
			break
		}
		_, span = span.SplitAfter(piece.LastKey, reverse)
	}
	return fmt.Sprint(result, hasNewerVersion), pieceCount
}

func TestSkippingDeletedKeysChangesNoScanOrValidation(t *testing.T) {
	for seed := range uint64(20) {
		random, state := rand.New(rand.NewPCG(seed, 0)), openState(t)
		keyCount := []int{10, 100, 4 * maxDeletedSpanCount}[seed%3]
		sampleKey := func() []byte { return fmt.Appendf(nil, "%04d", random.IntN(keyCount)) }
		sampleBound := func() []byte { return [][]byte{nil, sampleKey(), kv.NextKey(sampleKey())}[random.IntN(3)] }
		state.threshold = hlc.Timestamp(1).Add(time.Hour)
		sampleTimestamp := func() hlc.Timestamp {
			return state.threshold.Add(-time.Duration(random.ExpFloat64() * float64(time.Second)))
		}
		for index := range keyCount {
			state.storeDeletion(fmt.Appendf(nil, "%04d", index), sampleTimestamp(), kv.DeletedByExpiry)
		}
		for step := range 200 {
			state.threshold = state.threshold.Add(time.Second / 2)
			for range random.IntN(1 + keyCount/100 + 2) {
				state.storeVersion(sampleKey(), kv.Version{Timestamp: sampleTimestamp(), Exists: random.IntN(4) == 0}, false)
			}
			span, at, reverse := kv.Span{Start: sampleBound(), End: sampleBound()}, sampleTimestamp(), random.IntN(2) == 0
			actual, _ := scanInPieces(state.scanStore, span, at, reverse, 1+random.IntN(3))
			expected, _ := scanInPieces(state.session.ScanPiece, span, at, reverse, keyCount+1)
			changedKey, _ := state.FindChangedKey(mvcc.MakeUnlimitedPiece(), []kv.Span{span}, at)
			expectedKey, _ := state.session.FindNewerKey(mvcc.MakeUnlimitedPiece(), span, at)
			if actual != expected || string(changedKey) != string(expectedKey) || len(state.deleted.spans) > maxDeletedSpanCount {
				t.Fatalf("seed=%d step=%d span=%q reverse=%t span_count=%d: rows=%s changed_key=%q, expected %s and %q",
					seed, step, span, reverse, len(state.deleted.spans), actual, changedKey, expected, expectedKey)
			}
		}
	}
}

func TestRepeatedScanPassesAnyNumberOfDeletedKeysInOnePiece(t *testing.T) {
	const keyCount, pieceKeyCount = 10_000, 100
	for _, reverse := range []bool{false, true} {
		state := openState(t)
		for index := range keyCount {
			state.storeDeletion(fmt.Appendf(nil, "%05d", index), hlc.Timestamp(index+1), kv.DeletedByExpiry)
		}
		countPieces := func() int {
			_, pieceCount := scanInPieces(state.scanStore, kv.Span{}, hlc.MaxTimestamp, reverse, pieceKeyCount)
			return pieceCount
		}
		if first, second := countPieces(), countPieces(); first < keyCount/pieceKeyCount || second != 1 {
			t.Errorf("reverse=%t: piece_count=%d and then %d, expected at least %d and then 1", reverse, first, second, keyCount/pieceKeyCount)
		}
	}
}
