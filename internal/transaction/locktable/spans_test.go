package locktable

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func TestSpanIndexesAgreeWithASearchOfAllLocks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	makeKey := func() []byte { return fmt.Appendf(nil, "%03d", random.IntN(300)) }
	makeSpan := func() kv.Span {
		start := random.IntN(300)
		if random.IntN(100) == 0 {
			return kv.Span{Start: fmt.Appendf(nil, "%03d", start)}
		}
		return kv.Span{Start: fmt.Appendf(nil, "%03d", start), End: fmt.Appendf(nil, "%03d", start+1+random.IntN(10))}
	}
	spanTable, keyTable, spanOwners, keyOwners := New(&Pool{}), New(&Pool{}), makeOwners(20), makeOwners(20)
	blockedCounts := map[[2]bool]int{}
	for step := range 20_000 {
		index := random.IntN(len(spanOwners))
		if write := (&kv.Write{Key: makeKey(), Effect: kv.EffectPut}); random.IntN(3) == 0 {
			spanTable.Release(spanOwners[index], false)
			keyTable.Release(keyOwners[index], false)
		} else if spanTable.AcquireSpans(spanOwners[index], []kv.Span{makeSpan()}, 1); keyTable.FindLockBlocker(keyOwners[index], write.Key, ModeExclusive) == nil {
			keyTable.Acquire(keyOwners[index], write, 1, hlc.Timestamp(step+1), Balance{})
		}
		if step%1000 > 400 {
			continue // The order of the keys is dropped meanwhile, and built again.
		}
		key, span := makeKey(), makeSpan()
		locksKey := func(o *Owner) bool { return o != spanOwners[index] && kv.MakeSpanSet(o.ListSpans()).Contains(key) }
		locksSpan := func(o *Owner) bool {
			return o != keyOwners[index] && slices.ContainsFunc(o.locks, func(l *lock) bool { return span.Contains(l.state.key) })
		}
		spanOwner := spanTable.FindLockBlocker(spanOwners[index], key, ModeExclusive)
		keyOwner, _ := keyTable.FindSpanBlocker(keyOwners[index], []kv.Span{span}, hlc.MaxTimestamp, true)
		if keyTable.TakeAwaited(); (spanOwner != nil) != slices.ContainsFunc(spanOwners, locksKey) || (spanOwner != nil && !locksKey(spanOwner)) {
			t.Fatalf("step=%d: key=%q has the wrong blocker %v", step, key, spanOwner)
		}
		if (keyOwner != nil) != slices.ContainsFunc(keyOwners, locksSpan) || (keyOwner != nil && !locksSpan(keyOwner)) {
			t.Fatalf("step=%d: span=%q has the wrong blocker %v", step, span, keyOwner)
		}
		blockedCounts[[2]bool{spanOwner != nil, keyOwner != nil}]++
	}
	if len(blockedCounts) != 4 {
		t.Fatalf("blocked_counts=%v, expected each combination", blockedCounts)
	}
}

// BenchmarkSpanSearch has a cost that should not grow with the unrelated locks.
func BenchmarkSpanSearch(b *testing.B) {
	for _, lockCount := range []int{1000, 10_000, 100_000} {
		b.Run(fmt.Sprint("lock_count=", lockCount), func(b *testing.B) {
			table := New(&Pool{})
			for index, owner := range makeOwners(lockCount) {
				table.Acquire(owner, &kv.Write{Key: fmt.Appendf(nil, "%06d/key", index), Effect: kv.EffectPut}, 1, 1, Balance{})
				table.AcquireSpans(owner, []kv.Span{kv.MakePointSpan(fmt.Appendf(nil, "%06d/span", index))}, 1)
			}
			free := []kv.Span{{Start: []byte("000500/x"), End: []byte("000500/y")}}
			for b.Loop() {
				if blocker, _ := table.FindSpanBlocker(nil, free, hlc.MaxTimestamp, true); blocker != nil || table.FindLockBlocker(nil, free[0].Start, ModeExclusive) != nil {
					b.Fatal("a free span is blocked")
				}
			}
		})
	}
}
