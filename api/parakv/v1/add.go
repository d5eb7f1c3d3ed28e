package parakvv1

import (
	"math"

	"github.com/lemonfield-pay/parakv/internal/base/int128"
)

// IsWideAdd reports whether an ADD works on 128 bits.
func (x *Operation) IsWideAdd() bool { return len(x.Value) > 0 }

// AddTerms is the meaning of an ADD, with its defaults applied.
type AddTerms struct {
	Delta int128.Int
	// Minimum and Maximum bound the result.
	Minimum, Maximum int128.Int
	// Lowest and Highest are the limits of the add's integer type, for both the key's value and the result.
	Lowest, Highest int128.Int
}

// GetAddTerms requires an ADD that TransactionSize.AddOperation accepts.
func (x *Operation) GetAddTerms() AddTerms {
	terms := AddTerms{Delta: int128.FromInt64(x.Delta), Lowest: int128.FromInt64(math.MinInt64), Highest: int128.FromInt64(math.MaxInt64)}
	if x.IsWideAdd() {
		terms.Delta, _ = int128.ParseText(x.Value)
		terms.Lowest, terms.Highest = int128.MinValue, int128.MaxValue
	}
	defaultMinimum := terms.Lowest
	if terms.Delta.IsNegative() && !x.AllowNegative {
		defaultMinimum = int128.Int{}
	}
	terms.Minimum = selectBound(x.Minimum, x.WideBounds.GetMinimum(), defaultMinimum)
	terms.Maximum = selectBound(x.Maximum, x.WideBounds.GetMaximum(), terms.Highest)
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

// describeInvalidAdd returns "" for a valid ADD.
func describeInvalidAdd(add *Operation) string {
	wideMinimum, wideMaximum := add.WideBounds.GetMinimum(), add.WideBounds.GetMaximum()
	hasMinimum, hasMaximum := add.Minimum != nil || wideMinimum != "", add.Maximum != nil || wideMaximum != ""
	switch {
	case hasMinimum && add.AllowNegative:
		return "minimum and allow_negative are both set"
	case add.IsWideAdd() && add.Delta != 0:
		return "value is set as the 128-bit delta, but so is delta"
	case add.WideBounds != nil && !add.IsWideAdd():
		return "wide bounds need a 128-bit delta"
	case (add.Minimum != nil && wideMinimum != "") || (add.Maximum != nil && wideMaximum != ""):
		return "a bound is set in both 64 and 128 bits"
	case !isEmptyOrWideInteger(add.Value) || !isEmptyOrWideInteger(wideMinimum) || !isEmptyOrWideInteger(wideMaximum):
		return "the 128-bit delta or a bound is not canonical decimal text from -2^127 to 2^127-1"
	case hasMinimum && hasMaximum && add.GetAddTerms().Maximum.IsLess(add.GetAddTerms().Minimum):
		return "minimum is above maximum"
	}
	return ""
}

func isEmptyOrWideInteger[Text string | []byte](text Text) bool {
	if len(text) == 0 || len(text) > int128.MaxTextBytes {
		return len(text) == 0
	}
	_, isValid := int128.ParseText([]byte(text))
	return isValid
}
