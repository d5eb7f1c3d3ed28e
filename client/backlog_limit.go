package client

import (
	"fmt"
	"sync/atomic"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

const (
	// So that a burst needs no history, any node is assumed to give assumedRateSlope responses per second
	// for each second of timeout. A short timeout leaves less margin for an assumption that is too high.
	assumedRateSlope = 2500
	rateInterval     = 50 * time.Millisecond
	// The rate falls by 1/rateDecayDivisor per interval with a response, so a stall does not lower it.
	rateDecayDivisor = 16
)

var errBacklog = fmt.Errorf("%w: the calls in progress need over half of this call's timeout, so it was not sent", ErrOverloaded)

// backlogLimit caps a connection's calls before its node has rejected any. Requests that wait in
// sockets are invisible to the node, and a commit that times out there is ambiguous.
type backlogLimit struct {
	responseRate atomic.Int64
	// servedRequestID is that of the latest answered probe. Earlier requests have left the node's queue.
	servedRequestID atomic.Uint64
	isProbing       atomic.Bool
	// The receiver alone uses these fields.
	intervalStart time.Duration
	responseCount int64
}

// isReached reports whether activeCallCount calls take over half of timeout at the recent rate.
func (l *backlogLimit) isReached(activeCallCount int64, timeout time.Duration) bool {
	// With fewer calls, a timeout this short is the cause, and has its own error.
	return activeCallCount > maxUnbatchedCallCount &&
		float64(activeCallCount) > max(float64(l.responseRate.Load()), assumedRateSlope*timeout.Seconds())*timeout.Seconds()/2
}

func (l *backlogLimit) observeResponses(now time.Duration, responses []*parakvv1.Response) {
	for _, response := range responses {
		if response.GetError().GetReason() != parakvv1.ErrorReason_ERROR_REASON_OVERLOADED {
			l.responseCount++
		}
	}
	if elapsed := now - l.intervalStart; elapsed >= rateInterval {
		rate := l.responseRate.Load()
		l.responseRate.Store(max(int64(float64(l.responseCount)/elapsed.Seconds()), rate-rate/rateDecayDivisor))
		l.intervalStart, l.responseCount = now, 0
	}
}

// checkBacklog reports whether the limit is reached. It omits the calls that a probe has
// overtaken: those wait for a lock or an unavailable group, and delay no other call.
func (c *connection) checkBacklog(activeCallCount int64, timeout time.Duration) (isReached bool) {
	l := &c.backlogLimit
	servedRequestID := l.servedRequestID.Load()
	queuedCallCount := min(activeCallCount, int64(c.lastRequestID.Load()-servedRequestID))
	if l.isReached(2*queuedCallCount, timeout) && !l.isProbing.Swap(true) {
		go c.probeBacklog()
	}
	return l.isReached(queuedCallCount, timeout)
}

// probeBacklog sends a read without keys. Unlike a ping, that passes the node's admission queue.
func (c *connection) probeBacklog() {
	defer c.backlogLimit.isProbing.Store(false)
	request := &parakvv1.Request{Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{}}}
	if _, err := c.roundTrip(c.ctx, request); err == nil {
		c.backlogLimit.servedRequestID.Store(request.RequestId)
	}
}
