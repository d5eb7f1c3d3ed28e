package locktable

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// listOutcomes returns the key's state after each subset of adds has committed.
func listOutcomes(committed kv.Version, adds []kv.Write) []kv.Version {
	outcomes := []kv.Version{committed}
	for _, add := range adds {
		for _, outcome := range outcomes {
			outcomes = append(outcomes, add.Apply(outcome))
		}
	}
	return outcomes
}

// computeResult decides an add by enumerating every outcome of the others.
func computeResult(committed kv.Version, others []kv.Write, add kv.Write) AddResult {
	if len(others) == 0 {
		return AddAlone
	}
	// An add waits if the outcomes lie on both sides of its bounds, even if none lies between them.
	for _, bound := range []kv.Write{
		{Requires: kv.RequireInteger, Minimum: add.Minimum, Maximum: int128.MaxValue},
		{Requires: kv.RequireInteger, Minimum: int128.MinValue, Maximum: add.Maximum},
	} {
		if !slices.ContainsFunc(listOutcomes(committed, others), bound.Accepts) {
			return AddRejected
		}
	}
	all := append([]kv.Write{add}, others...)
	for index, checked := range all {
		for _, outcome := range listOutcomes(committed, slices.Delete(slices.Clone(all), index, index+1)) {
			if !checked.Accepts(outcome) {
				return AddUndecided
			}
		}
	}
	return AddAccepted
}

// sampleAdd returns only adds of 128 bits for an origin beyond 64 bits, and both widths for any other.
func sampleAdd(random *rand.Rand, origin int128.Int) *parakvv1.Operation {
	add := &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_ADD, Delta: random.Int64N(11) - 5, CreateIfAbsent: random.IntN(2) == 0, AllowNegative: true}
	narrowOrigin, isNarrow := origin.ToInt64()
	offset, boundKind := random.Int64N(8), random.IntN(4)
	switch {
	case !isNarrow || random.IntN(4) == 0:
		add.Delta, add.Value, add.WideBounds = 0, int128.FromInt64(add.Delta).AppendDecimal(nil), &parakvv1.WideBounds{}
		if boundKind < 2 {
			add.AllowNegative, add.WideBounds.Minimum = false, origin.Subtract(int128.FromInt64(offset)).String()
		} else if boundKind == 2 {
			add.WideBounds.Maximum = origin.Add(int128.FromInt64(offset)).String()
		}
	case boundKind < 2:
		add.AllowNegative, add.Minimum = false, new(narrowOrigin-offset)
	case boundKind == 2:
		add.Maximum = new(narrowOrigin + offset)
	}
	return add
}

func TestAddResultEqualsEnumerationOfAllOutcomes(t *testing.T) {
	random, resultCounts := rand.New(rand.NewPCG(1, 1)), map[AddResult]int{}
	for round := range 5000 {
		margin := int128.FromInt64(8)
		origin := []int128.Int{{}, int128.FromInt64(math.MaxInt64 - 8), int128.FromInt64(math.MinInt64 + 8), int128.MaxValue.Subtract(margin), int128.MinValue.Add(margin)}[round%5]
		committed := kv.Version{Exists: origin != int128.Int{} || random.IntN(2) == 0, Value: origin.AppendDecimal(nil)}
		table, owners := New(&Pool{}), makeOwners(5)
		pending := make([]kv.Write, len(owners))
		for range 40 {
			index := random.IntN(len(owners))
			owner := owners[index]
			if random.IntN(3) == 0 {
				isCommitted := random.IntN(2) == 0
				if table.Release(owner, isCommitted); isCommitted {
					committed = pending[index].Apply(committed)
				}
				pending[index] = kv.Write{}
				continue
			}
			// An owner's further add replaces its pending one with the fold of both.
			add := pending[index]
			if add.Key = testKey; !add.Fold(sampleAdd(random, origin)) {
				continue
			}
			others := slices.DeleteFunc(slices.Delete(slices.Clone(pending), index, index+1), func(other kv.Write) bool { return other.Key == nil })
			result, blocker := table.CheckAdd(owner, &add)
			resultCounts[result]++
			if expected := computeResult(committed, others, add); result != expected {
				t.Fatalf("round=%d committed=%q others=%+v add=%+v: verdict=%d, expected %d", round, committed.Value, others, add, result, expected)
			}
			if result == AddUndecided && (blocker == owner || blocker.CountLocks() == 0) {
				t.Fatalf("round=%d: blocker=%+v is not another holder of the key", round, blocker)
			}
			if result == AddAccepted || (result == AddAlone && add.Accepts(committed)) {
				table.Acquire(owner, &add, 1, 1, ReadBalance(committed))
				pending[index] = add
			}
		}
	}
	if len(resultCounts) != 4 {
		t.Fatalf("verdict_counts=%v, expected all 4 verdicts", resultCounts)
	}
}
