package groupstate

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
)

func TestDeltaListAndItsClonesAgreeWithASlice(t *testing.T) {
	const timestampCount = 10 * maxChunkDeltaCount
	random := rand.New(rand.NewPCG(1, 1))
	var list deltaList
	var model []delta
	encodings := map[*deltaList][]byte{}
	for step, timestamp := range random.Perm(timestampCount) {
		added := delta{timestamp: hlc.Timestamp(timestamp), amount: int128.Int{High: random.Int64N(3) - 1, Low: random.Uint64()}}
		list.insertDelta(added)
		model = slices.Insert(model, countDeltasThrough(model, added.timestamp), added)
		if step%100 != 99 {
			continue
		}
		index := random.IntN(len(model))
		if sum, last := list.sumThrough(model[index].timestamp); sum != sumAmounts(model[:index+1]) || last != model[index].timestamp {
			t.Fatalf("step=%d index=%d: sum=%v last=%d differ from the slice", step, index, sum, last)
		}
		var encoder codec.Codec
		codec.Slice(&encoder, &model, (*delta).code)
		encodings[new(list.cloneList())] = encoder.Buffer()
		removedCount := len(list.listFirstDeltas())
		if step%5000 != 4999 {
			removedCount = min(removedCount, random.IntN(20))
		}
		list.removeFirstDeltas(removedCount)
		model = model[removedCount:]
	}
	for clone, expected := range encodings {
		var decoded deltaList
		decoded.code(codec.NewDecoder(expected))
		for _, actual := range []*deltaList{clone, &decoded} {
			var encoder codec.Codec
			if actual.code(&encoder); !bytes.Equal(encoder.Buffer(), expected) || actual.sum != clone.sum {
				t.Fatalf("a list with delta_count=%d differs from the slice at the time of its clone", clone.count)
			}
		}
	}
}
