package int128

import (
	"math"
	"math/big"
	"strings"
	"testing"
)

func convertToBig(i Int) *big.Int {
	high := new(big.Int).Lsh(big.NewInt(i.High), 64)
	return high.Add(high, new(big.Int).SetUint64(i.Low))
}

func isWithinLimits(value *big.Int) bool {
	return value.Cmp(convertToBig(MinValue)) >= 0 && value.Cmp(convertToBig(MaxValue)) <= 0
}

func FuzzArithmeticEqualsMathBig(f *testing.F) {
	boundaries := []Int{{}, FromInt64(1), FromInt64(-1), FromInt64(math.MinInt64), {Low: 1 << 63}, {Low: 1e19}, {High: 1}, {High: -1}, MinValue, MaxValue}
	for _, left := range boundaries {
		for _, right := range boundaries {
			f.Add(left.High, left.Low, right.High, right.Low)
		}
	}
	f.Fuzz(func(t *testing.T, leftHigh int64, leftLow uint64, rightHigh int64, rightLow uint64) {
		left, right := Int{leftHigh, leftLow}, Int{rightHigh, rightLow}
		bigLeft, bigRight := convertToBig(left), convertToBig(right)
		sum, sumFits := left.AddChecked(right)
		if expected := new(big.Int).Add(bigLeft, bigRight); sumFits != isWithinLimits(expected) || (sumFits && sum.String() != expected.String()) {
			t.Fatalf("%v + %v: sum=%v fits=%t, expected %v", bigLeft, bigRight, sum, sumFits, expected)
		}
		difference, fits := left.SubtractChecked(right)
		if expected := new(big.Int).Sub(bigLeft, bigRight); fits != isWithinLimits(expected) || (fits && difference.String() != expected.String()) {
			t.Fatalf("%v - %v: difference=%v fits=%t, expected %v", bigLeft, bigRight, difference, fits, expected)
		}
		if _, fits := left.ToInt64(); fits != bigLeft.IsInt64() || left.IsLess(right) != (bigLeft.Cmp(bigRight) < 0) || sum.Subtract(right) != left {
			t.Fatalf("left=%v and right=%v convert, compare or wrap around differently", bigLeft, bigRight)
		}
	})
}

func FuzzParseText(f *testing.F) {
	const limit = "17014118346046923173168730371588410572" // 2^127 without its last digit, which is 8.
	for _, text := range []string{
		"", "-", "0", "-0", "+1", "01", "-01", " 1", "1_0", "--1", "9223372036854775807", "9223372036854775808", "-9223372036854775809", "18446744073709551616",
		limit + "7", limit + "8", "-" + limit + "8", "-" + limit + "9", "340282366920938463463374607431768211457", strings.Repeat("9", 100),
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, isDecimal := new(big.Int).SetString(text, 10)
		isCanonical := isDecimal && isWithinLimits(expected) && expected.String() == text
		if value, isValid := ParseText([]byte(text)); isValid != isCanonical || (isValid && (convertToBig(value).Cmp(expected) != 0 || value.String() != text)) {
			t.Fatalf("text=%q: value=%v is_valid=%t, expected %v and %t", text, value, isValid, expected, isCanonical)
		}
	})
}
