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

func TestViewOfBusyPeriodsIsUnaffectedByLaterChanges(t *testing.T) {
	const idCount = 2*maxBucketIDCount + 100
	makeID := func(period, nonce uint64) TransactionID {
		return TransactionID{Deadline: hlc.Timestamp(period << bucketShift), Nonce: nonce}
	}
	requirePeriod := func(set *TransactionSet, period uint64) {
		t.Helper()
		for nonce := uint64(0); nonce < 2*idCount; nonce += 97 {
			if isContained := set.Contains(makeID(period, nonce)); isContained != (nonce < idCount) {
				t.Fatalf("period=%d nonce=%d: contained=%t with id_count=%d", period, nonce, isContained, idCount)
			}
		}
	}
	var set, view, decoded TransactionSet
	for period := range uint64(6) {
		set.Expire(makeID(period, 0).Deadline)
		for nonce := range uint64(idCount) {
			set.Add(makeID(period, nonce))
		}
		if requirePeriod(&set, period); period == 2 {
			view = set.AcquireView()
		}
	}
	if err := codec.Decode(codec.Append(nil, &view), &decoded); err != nil || len(decoded.buckets) != 1 {
		t.Fatalf("error=%v bucket_count=%d, expected one bucket", err, len(decoded.buckets))
	}
	requirePeriod(&decoded, 2)
}
