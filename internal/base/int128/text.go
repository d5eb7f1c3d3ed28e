package int128

import (
	"bytes"
	"math/bits"
	"strconv"
)

// MaxTextBytes is the length of the decimal text of MinValue.
const MaxTextBytes = 40

// ParseText parses canonical decimal text: no plus sign, leading zero, space or negative zero.
func ParseText(text []byte) (value Int, isValid bool) {
	digits, isNegative := bytes.CutPrefix(text, []byte("-"))
	if len(digits) == 0 || (digits[0] == '0' && len(text) > 1) {
		return Int{}, false
	}
	// high and low are the magnitude. Ten times maxHigh, plus a carry, still fits in 64 bits.
	const maxHigh = 1 << 60
	var high, low uint64
	for _, digit := range digits {
		if digit < '0' || digit > '9' || high > maxHigh {
			return Int{}, false
		}
		productHigh, productLow := bits.Mul64(low, 10)
		var carry uint64
		low, carry = bits.Add64(productLow, uint64(digit-'0'), 0)
		high = high*10 + productHigh + carry
	}
	value = Int{High: int64(high), Low: low}
	if isNegative {
		value = Int{}.Subtract(value)
	}
	if value.IsNegative() != isNegative {
		return Int{}, false
	}
	return value, true
}

// AppendDecimal appends the text that ParseText accepts.
func (i Int) AppendDecimal(buffer []byte) []byte {
	if narrow, fits := i.ToInt64(); fits {
		return strconv.AppendInt(buffer, narrow, 10)
	}
	if i.IsNegative() {
		buffer, i = append(buffer, '-'), Int{}.Subtract(i)
	}
	// The magnitude is at most 2^127, so its quotient by 10^19 fits in 64 bits.
	const lowerDigitCount, divisor = 19, 1e19
	upper, lower := bits.Div64(uint64(i.High), i.Low, divisor)
	if upper == 0 {
		return strconv.AppendUint(buffer, lower, 10)
	}
	var digits [lowerDigitCount]byte
	for index := range digits {
		digits[lowerDigitCount-1-index], lower = byte('0'+lower%10), lower/10
	}
	return append(strconv.AppendUint(buffer, upper, 10), digits[:]...)
}

func (i Int) String() string { return string(i.AppendDecimal(nil)) }
