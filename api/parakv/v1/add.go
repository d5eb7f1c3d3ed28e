package parakvv1

import "math/big"

// IsWideAdd reports whether an ADD works on 128 bits.
func (x *Operation) IsWideAdd() bool { return len(x.Value) > 0 }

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
	case !isEmptyOrWideInteger(string(add.Value)) || !isEmptyOrWideInteger(wideMinimum) || !isEmptyOrWideInteger(wideMaximum):
		return "the 128-bit delta or a bound is not canonical decimal text from -2^127 to 2^127-1"
	case hasMinimum && hasMaximum && convertBound(add.Minimum, wideMinimum).Cmp(convertBound(add.Maximum, wideMaximum)) > 0:
		return "minimum is above maximum"
	}
	return ""
}

func isEmptyOrWideInteger(text string) bool {
	// maxTextBytes is the length of -2^127. It keeps a long text from the parser, whose time is quadratic.
	const maxTextBytes, magnitudeBits = 40, 127
	if text == "" || len(text) > maxTextBytes {
		return text == ""
	}
	value, isDecimal := new(big.Int).SetString(text, 10)
	if !isDecimal || value.String() != text {
		return false
	}
	if value.Sign() < 0 {
		value.Not(value)
	}
	return value.BitLen() <= magnitudeBits
}

// convertBound takes a valid bound in either of its forms.
func convertBound(narrow *int64, wide string) *big.Int {
	if narrow != nil {
		return big.NewInt(*narrow)
	}
	bound, _ := new(big.Int).SetString(wide, 10)
	return bound
}
