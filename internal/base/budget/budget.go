// Package budget limits the bytes that concurrent requests hold. Every limit is compared with
// what the other requests hold, so the largest valid request always fits in an idle cluster.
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

// GetLimit returns the usage by others from which a request of byteCount bytes is rejected.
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

// Reserve raises a request's bytes from heldBytes to totalBytes, unless the others are at its limit.
func (b *Budget) Reserve(heldBytes, totalBytes int) bool {
	if int(b.usedBytes.Load())-heldBytes >= b.GetLimit(totalBytes) {
		return false
	}
	b.Add(totalBytes - heldBytes)
	return true
}

// Add counts bytes that cannot be rejected. A negative byteCount releases them.
func (b *Budget) Add(byteCount int) { b.usedBytes.Add(int64(byteCount)) }

// GetUsedBytes returns the bytes of all requests.
func (b *Budget) GetUsedBytes() int { return int(b.usedBytes.Load()) }
