package dispute

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/codec/codectest"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

func makeVersionDispute(key string, timestamp, through hlc.Timestamp) Dispute {
	return MakeDispute(rowcodec.AppendVersionKey(nil, []byte(key), timestamp), through)
}

func isDisputed(s Set, key string, timestamp hlc.Timestamp) bool {
	_, found := s.FindKey(kv.MakePointSpan([]byte(key)), timestamp)
	return found
}

func TestSetEqualsAMapOfRowsAfterRandomUpdates(t *testing.T) {
	type row struct {
		key       string
		timestamp hlc.Timestamp
	}
	keys := []string{"a", "a\x00", "a\x00\x00", "ab", "b", "c"}
	random, expected := rand.New(rand.NewPCG(1, 2)), map[row]hlc.Timestamp{}
	var s Set
	for range 5000 {
		first, last := random.IntN(len(keys)), random.IntN(len(keys))
		update := Update{Ceiling: hlc.Timestamp(random.IntN(6))}
		if span := (kv.Span{Start: []byte(keys[first]), End: []byte(keys[last])}); !span.IsEmpty() {
			update.Compared = rowcodec.MakeVersionBounds([]kv.Span{span})
			for disputed := range expected {
				if span.Contains([]byte(disputed.key)) && disputed.timestamp <= update.Ceiling {
					delete(expected, disputed)
				}
			}
		}
		if random.IntN(3) == 0 {
			added, through := row{keys[random.IntN(len(keys))], hlc.Timestamp(random.IntN(5))}, hlc.Timestamp(5+random.IntN(3))
			update.Added, expected[added] = []Dispute{makeVersionDispute(added.key, added.timestamp, through)}, max(expected[added], through)
		}
		s, _ = s.ApplyUpdate(update)
		for _, key := range keys {
			var through hlc.Timestamp
			for timestamp := range hlc.Timestamp(5) {
				through = max(through, expected[row{key, timestamp}])
			}
			if isDisputed(s, key, through+1) || through > 0 && !isDisputed(s, key, through) {
				t.Fatalf("disputes=%v, expected key=%q through timestamp=%d", s.disputes, key, through)
			}
		}
	}
}

func TestFullSetKeepsEveryRowAndSparesOtherPrefixes(t *testing.T) {
	const keyCount = 3 * MaxDisputeCount
	makeKey := func(index int) string { return fmt.Sprintf("transfer/%06d", 2*index) }
	update := Update{Added: []Dispute{makeVersionDispute("account/1", 1, hlc.MaxTimestamp), makeVersionDispute("account/3", 1, hlc.MaxTimestamp)}}
	for index := range keyCount {
		update.Added = append(update.Added, makeVersionDispute(makeKey(index), 1, hlc.MaxTimestamp))
	}
	s, _ := Set{}.ApplyUpdate(update)
	if len(s.disputes) > MaxDisputeCount || isDisputed(s, "account/2", 9) || isDisputed(s, "fee", 9) {
		t.Fatalf("dispute_count=%d, expected at most %d, and none for account/2 or fee", len(s.disputes), MaxDisputeCount)
	}
	// The covered keys end within a joined dispute.
	const coveredCount = 1003
	s, _ = s.ApplyUpdate(Update{Compared: rowcodec.MakeVersionBounds([]kv.Span{{End: []byte(makeKey(coveredCount))}}), Ceiling: 1})
	for index := range keyCount {
		if isDisputed(s, makeKey(index), 9) != (index >= coveredCount) {
			t.Fatalf("key=%q has is_disputed=%t", makeKey(index), index < coveredCount)
		}
	}
}

func FuzzDecodeSet(f *testing.F) {
	s, _ := Set{}.ApplyUpdate(Update{Added: []Dispute{makeVersionDispute("a", 1, 2), MakeDispute(rowcodec.AppendChangeKey(nil, []byte("b"), 3), 4)}})
	f.Add(codec.Append(nil, &s))
	f.Fuzz(func(t *testing.T, input []byte) {
		if decoded, isAccepted := codectest.CheckDecoder(t, input, func() *Set { return new(Set) }); isAccepted {
			decoded.FindKey(kv.Span{}, 0)
			decoded.FindChange(kv.MakeSpanSet([]kv.Span{{}}), 0)
			decoded.ApplyUpdate(Update{Compared: []rowcodec.Bounds{rowcodec.AllVersions}, Ceiling: hlc.MaxTimestamp})
		}
	})
}
