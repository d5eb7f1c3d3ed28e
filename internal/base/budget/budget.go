// Package budget limits the bytes that concurrent requests hold, and has the one definition of a small request.
package budget

import (
	"math"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/base/limits"
)

// Unlimited is a limit for requests that something else bounds.
const Unlimited = math.MaxInt

// IsSmall reports whether a request of byteCount bytes has precedence, as a transfer does.
func IsSmall(byteCount int) bool { return byteCount <= limits.SmallTransactionBytes }

// Limits gives large requests only a part of a budget, so that they cannot displace small ones.
type Limits struct{ SmallBytes, LargeBytes int }

// GetLimit returns the usage at which a request of byteCount bytes is rejected.
func (l Limits) GetLimit(byteCount int) int {
	if IsSmall(byteCount) {
		return l.SmallBytes
	}
	return l.LargeBytes
}

// Budget counts bytes against its Limits. Any goroutine may use it.
type Budget struct {
	Limits
	usedBytes atomic.Int64
}

// Reserve counts a new request, unless the others are at its limit.
func (b *Budget) Reserve(byteCount int) bool {
	if b.GetUsedBytes() >= b.GetLimit(byteCount) {
		return false
	}
	b.Add(byteCount)
	return true
}

// Add counts bytes that cannot be rejected. A negative byteCount releases them.
func (b *Budget) Add(byteCount int) { b.usedBytes.Add(int64(byteCount)) }

// GetUsedBytes returns the bytes of all requests.
func (b *Budget) GetUsedBytes() int { return int(b.usedBytes.Load()) }
