package kv

import (
	"math"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
)

// addTerms is the meaning of an add, with its defaults applied.
type addTerms struct {
	delta int128.Int
	// minimum and maximum bound the result.
	minimum, maximum int128.Int
	// lowest and highest are the limits of the add's integer type, for both the key's value and the result.
	lowest, highest int128.Int
}

// makeAddTerms requires an add that parakvv1.TransactionSize.AddOperation accepts.
func makeAddTerms(add *parakvv1.Operation) addTerms {
	terms := addTerms{delta: int128.FromInt64(add.Delta), lowest: int128.FromInt64(math.MinInt64), highest: int128.FromInt64(math.MaxInt64)}
	if add.IsWideAdd() {
		terms.delta, _ = int128.ParseText(add.Value)
		terms.lowest, terms.highest = int128.MinValue, int128.MaxValue
	}
	defaultMinimum := terms.lowest
	if terms.delta.IsNegative() && !add.AllowNegative {
		defaultMinimum = int128.Int{}
	}
	terms.minimum = selectBound(add.Minimum, add.WideBounds.GetMinimum(), defaultMinimum)
	terms.maximum = selectBound(add.Maximum, add.WideBounds.GetMaximum(), terms.highest)
	return terms
}

func selectBound(narrow *int64, wide string, defaultBound int128.Int) int128.Int {
	if narrow != nil {
		return int128.FromInt64(*narrow)
	} else if wide == "" {
		return defaultBound
	}
	bound, _ := int128.ParseText([]byte(wide))
	return bound
}
