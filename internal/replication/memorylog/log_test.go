package memorylog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestLogEqualsASliceAndReturnsItsMemory(t *testing.T) {
	random, pool := rand.New(rand.NewPCG(1, 1)), &Pool{}
	log := Make(pool)
	// expected has every entry at its index, also the compacted ones.
	expected := []wire.RaftEntry{{}}
	for term := range uint64(2000) {
		index := log.GetLastIndex() - random.Uint64N(log.GetLastIndex()-log.GetCompactedIndex()+1)>>random.IntN(12)
		if random.IntN(3) == 0 {
			log.CompactThrough(index)
		} else {
			expected = expected[:index+1]
			for range 1 + random.IntN(2<<random.IntN(10)) {
				expected = append(expected, wire.RaftEntry{Term: term, Index: uint64(len(expected)), Data: bytes.Repeat([]byte{byte(len(expected))}, random.IntN(100))})
			}
			log.AppendEntries(expected[index+1:])
		}
		compacted := log.GetCompactedIndex()
		if log.GetCompactedTerm() != expected[compacted].Term || !slices.EqualFunc(log.GetEntriesAfter(compacted), expected[compacted+1:], func(left, right wire.RaftEntry) bool {
			return left.Term == right.Term && left.Index == right.Index && bytes.Equal(left.Data, right.Data)
		}) {
			t.Fatalf("the entries after compacted_index=%d differ in term=%d", compacted, term)
		}
	}
	if log.ResetTo(0, 0); log.CountBytes() != 0 || pool.CountBytes() != 0 {
		t.Errorf("log_bytes=%d and pool_bytes=%d, expected 0", log.CountBytes(), pool.CountBytes())
	}
}
