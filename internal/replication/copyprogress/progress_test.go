package copyprogress

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

const keyCount = 16

func makeKey(index int) []byte {
	return rowcodec.AppendPrefix(nil, rowcodec.KeyspaceVersion, []byte{byte(index)})
}

func sampleBounds(random *rand.Rand) rowcodec.Bounds {
	start := random.IntN(keyCount)
	return rowcodec.Bounds{Lower: makeKey(start), Upper: makeKey(start + 1 + random.IntN(4))}
}

func TestPendingPartsMatchTheLatestPartOfEachKey(t *testing.T) {
	const initialComplete = 1
	for seed := range uint64(200) {
		random, gapIndex := rand.New(rand.NewPCG(seed, 0)), uint64(1)
		var progress Progress
		var latest [keyCount]Part
		for step := range 30 {
			added := Part{Keys: sampleBounds(random), GapIndex: gapIndex, Complete: hlc.Timestamp(initialComplete + step)}
			progress.AddPart(added)
			testcheck.RequireNoError(t, codec.Decode(codec.Append(nil, &progress), &progress))
			gapIndex += uint64(random.IntN(8) / 7)
			excluded := sampleBounds(random)
			pending := progress.ListPendingParts(gapIndex, initialComplete, excluded)
			for index := range latest {
				key := makeKey(index)
				if added.Keys.Contains(key) {
					latest[index] = added
				}
				partIndex := slices.IndexFunc(pending, func(part Part) bool { return part.Keys.Contains(key) })
				if expected := latest[index].GapIndex < gapIndex && !excluded.Contains(key); (partIndex >= 0) != expected {
					t.Fatalf("seed=%d step=%d key_index=%d: is_pending=%v, expected %v", seed, step, index, !expected, expected)
				}
				if maxComplete := max(latest[index].Complete, initialComplete); partIndex >= 0 && pending[partIndex].Complete > maxComplete {
					t.Fatalf("seed=%d step=%d key_index=%d: complete=%d, expected at most %d", seed, step, index, pending[partIndex].Complete, maxComplete)
				}
			}
		}
	}
}

func TestLaterGapLeavesOnlyRecentRowsPending(t *testing.T) {
	var progress Progress
	progress.AddPart(Part{Keys: rowcodec.Bounds{Lower: rowcodec.AllRows.Lower, Upper: makeKey(1)}, GapIndex: 5, Complete: 100})
	progress.AddPart(Part{Keys: rowcodec.Bounds{Lower: makeKey(1), Upper: rowcodec.AllRows.Upper}, GapIndex: 5, Complete: 200})
	if pending := progress.ListPendingParts(5, 0); len(pending) > 0 {
		t.Errorf("pending=%v, expected none", pending)
	}
	if pending := progress.ListPendingParts(6, 0); len(pending) != 1 || pending[0].Complete != 100 {
		t.Errorf("pending=%v, expected one part with complete=100", pending)
	}
}

func FuzzDecodeProgress(f *testing.F) {
	f.Add(codec.Append(nil, &Progress{parts: []Part{{Keys: rowcodec.AllVersions}}}))
	f.Add(codec.Append(nil, &Progress{parts: []Part{{Keys: rowcodec.AllVersions}, {Keys: rowcodec.AllOutcomes}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var progress Progress
		if err := codec.Decode(encoded, &progress); errors.Is(err, codec.ErrMalformed) {
			return
		}
		for _, part := range progress.ListPendingParts(1, 0) {
			if !part.Keys.IsRowInterval() {
				t.Fatalf("keys=%x are no interval of rows", part.Keys)
			}
		}
	})
}
