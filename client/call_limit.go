package client

import (
	"fmt"
	"sync/atomic"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

const (
	// callLimitLifetime is how long a limit lasts after the node's latest rejection. It is
	// shorter than the node's memory of overload, so a node that is still overloaded renews it at once.
	callLimitLifetime = 250 * time.Millisecond
	minCallLimit      = 16
	// The limit rises by one after probeInterval responses, so about that many pass per rejection.
	probeInterval = 16
)

var errQueueFull = fmt.Errorf("%w: the node's queue is full, so the request was not sent", ErrOverloaded)

// callLimit caps a connection's calls at what its overloaded node accepts. A request that is
// rejected here costs the node nothing and this process little. The receiver alone writes it.
type callLimit struct {
	limit atomic.Int64
	// expiresAt is an offset from monotonicOrigin, or zero without a limit.
	expiresAt     atomic.Int64
	responseCount int
}

func (l *callLimit) isActive() bool {
	expiresAt := l.expiresAt.Load()
	return expiresAt != 0 && int64(time.Since(monotonicOrigin)) < expiresAt
}

func (l *callLimit) isReached(activeCallCount int64) bool {
	return activeCallCount >= l.limit.Load() && l.isActive()
}

// observeResponses takes a frame that arrived with activeCallCount calls in progress.
func (l *callLimit) observeResponses(responses []*parakvv1.Response, activeCallCount int64) {
	var rejectionCount int64
	for _, response := range responses {
		if response.GetError().GetIsQueueFull() {
			rejectionCount++
		}
	}
	limit := l.limit.Load()
	if !l.isActive() {
		if l.expiresAt.Load() != 0 {
			l.expiresAt.Store(0)
		}
		if limit = activeCallCount; rejectionCount == 0 {
			return
		}
	}
	if rejectionCount > 0 {
		// The calls of an earlier, longer queue may have left without a rejection.
		limit = min(limit, activeCallCount*5/4)
		// The rejection of a call that was already beyond the limit says nothing new.
		limit = max(limit-rejectionCount, min(limit, activeCallCount-rejectionCount))
	}
	l.responseCount += len(responses) - int(rejectionCount)
	l.limit.Store(max(limit+int64(l.responseCount/probeInterval), minCallLimit))
	if l.responseCount %= probeInterval; rejectionCount > 0 {
		l.expiresAt.Store(int64(time.Since(monotonicOrigin) + callLimitLifetime))
	}
}
