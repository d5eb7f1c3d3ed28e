package kv

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

func TestTransactionSetKeepsEveryIDUntilItsDeadline(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	set, threshold := &TransactionSet{}, hlc.MakeTimestamp(1<<40, 0)
	var added []TransactionID
	for step := range 20_000 {
		id := TransactionID{Deadline: threshold.Add(time.Duration(random.Int64N(int64(4 * time.Second)))), Nonce: random.Uint64()}
		if set.Contains(id) {
			t.Fatalf("step=%d: the set contains id=%v before it was added", step, id)
		}
		set.Add(id)
		added = append(added, id)
		threshold = threshold.Add(10 * time.Millisecond)
		set.Expire(threshold)
		if step%1000 == 0 {
			decoded := &TransactionSet{}
			if err := codec.Decode(codec.Append(nil, set), decoded); err != nil {
				t.Fatal(err)
			}
			set = decoded
		}
		earlier := sampleElement(random, added[max(0, len(added)-1000):])
		if age, isKept := threshold.Sub(earlier.Deadline), set.Contains(earlier); (age <= 0 && !isKept) || (age > 2*time.Second && isKept) {
			t.Fatalf("step=%d: id=%v with age=%v past its deadline has contained=%t", step, earlier, age, isKept)
		}
	}
}
