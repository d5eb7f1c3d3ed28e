package int128

import (
	"math"
	"math/bits"
)

// Int is High * 2^64 + Low. Like int64, its arithmetic wraps around.
type Int struct {
	High int64
	Low  uint64
}

// The limits of an Int.
var (
	MinValue = Int{High: math.MinInt64}
	MaxValue = Int{High: math.MaxInt64, Low: math.MaxUint64}
)

// FromInt64 converts value.
func FromInt64(value int64) Int { return Int{High: value >> 63, Low: uint64(value)} }

// ToInt64 returns the low 64 bits, and whether those are the whole value.
func (i Int) ToInt64() (value int64, fits bool) { return int64(i.Low), i.High == int64(i.Low)>>63 }

// IsNegative reports whether i is below zero.
func (i Int) IsNegative() bool { return i.High < 0 }

// IsLess reports whether i is below other.
func (i Int) IsLess(other Int) bool {
	return i.High < other.High || (i.High == other.High && i.Low < other.Low)
}

// Add returns i + other.
func (i Int) Add(other Int) Int {
	low, carry := bits.Add64(i.Low, other.Low, 0)
	return Int{High: i.High + other.High + int64(carry), Low: low}
}

// Subtract returns i - other.
func (i Int) Subtract(other Int) Int {
	low, borrow := bits.Sub64(i.Low, other.Low, 0)
	return Int{High: i.High - other.High - int64(borrow), Low: low}
}

// AddChecked is Add, and reports whether the sum is exact.
func (i Int) AddChecked(other Int) (sum Int, fits bool) {
	sum = i.Add(other)
	return sum, sum.IsLess(i) == other.IsNegative()
}

// SubtractChecked is Subtract, and reports whether the difference is exact.
func (i Int) SubtractChecked(other Int) (difference Int, fits bool) {
	difference = i.Subtract(other)
	return difference, i.IsLess(difference) == other.IsNegative()
}

// SplitBySign returns i as the part that has its sign. The other part is zero.
func (i Int) SplitBySign() (negative, positive Int) {
	if i.IsNegative() {
		return i, Int{}
	}
	return Int{}, i
}

// Min returns the lower of two values.
func Min(left, right Int) Int {
	if right.IsLess(left) {
		return right
	}
	return left
}

// Max returns the higher of two values.
func Max(left, right Int) Int {
	if left.IsLess(right) {
		return right
	}
	return left
}
