package history

import "math/big"

// WideAmounts make an add one of 128 bits. Delta replaces Operation.Delta, and a bound that is not nil replaces that of the Operation.
type WideAmounts struct{ Delta, Minimum, Maximum *big.Int }

// fitsIn128Bits reports whether value is from -2^127 to 2^127-1.
func fitsIn128Bits(value *big.Int) bool {
	const magnitudeBits = 127
	return value.BitLen() <= magnitudeBits || (value.Sign() < 0 && new(big.Int).Not(value).BitLen() <= magnitudeBits)
}

// parseWideBalance is parseBalance for 128 bits.
func parseWideBalance(state content) (balance *big.Int, isInteger bool) {
	if narrow, isNarrow := parseBalance(state); isNarrow {
		return big.NewInt(narrow), true
	}
	balance, isDecimal := new(big.Int).SetString(state.value, 10)
	return balance, isDecimal && balance.String() == state.value && fitsIn128Bits(balance)
}

func (o Operation) getWideDelta() *big.Int {
	if o.Wide != nil {
		return o.Wide.Delta
	}
	return big.NewInt(o.Delta)
}

// addWideTo is addTo for a key that exists or may be created.
func (o Operation) addWideTo(before content) (content, Failure) {
	balance, isInteger := parseWideBalance(before)
	if !isInteger {
		return before, FailureNotAnInteger
	}
	if !fitsIn128Bits(balance.Add(balance, o.Wide.Delta)) {
		return before, FailureOverflow
	}
	minimum, maximum := o.Wide.Minimum, o.Wide.Maximum
	if o.HasMinimum || (minimum == nil && o.Wide.Delta.Sign() < 0 && !o.AllowNegative) {
		minimum = big.NewInt(o.Minimum)
	}
	if o.HasMaximum {
		maximum = big.NewInt(o.Maximum)
	}
	after := content{balance.String(), true}
	switch {
	case minimum != nil && balance.Cmp(minimum) < 0:
		return after, FailureBelowMinimum
	case maximum != nil && balance.Cmp(maximum) > 0:
		return after, FailureAboveMaximum
	}
	return after, ""
}
