package coordinator

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
)

// Caller is the client's side of one request. Its methods run on an event loop and must not block.
type Caller interface {
	// Respond is called exactly once. It may set the response's request ID. The response,
	// and the bytes that it refers to, are valid only during the call, unless HasRows.
	Respond(response *parakvv1.Response)
	// Release reports, after Respond, that nothing refers to the request's memory any more.
	// It is called at most once, and only on the common paths: a request without the call
	// is left to the garbage collector.
	Release()
}

// WaitLimiter is a Caller that limits the requests that wait for locks.
type WaitLimiter interface {
	// AdmitWait is called at least once, before Respond, if the request waits. The request fails if it returns false.
	AdmitWait() bool
}

// RowLimiter is a Caller that limits the rows that wait to be sent.
type RowLimiter interface {
	// AdmitRows precedes the response to the read of a step. Its error aborts the transaction.
	AdmitRows(responseBytes int) *parakvv1.Error
}

// AdmitRows returns nil unless caller is a RowLimiter that rejects the response.
func AdmitRows(caller Caller, responseBytes int) *parakvv1.Error {
	if limiter, isLimited := caller.(RowLimiter); isLimited {
		return limiter.AdmitRows(responseBytes)
	}
	return nil
}

// admitWait returns the error of a request that may not wait for a lock, or nil.
func (c *Coordinator) admitWait(caller Caller) *parakvv1.Error {
	if limiter, isLimited := caller.(WaitLimiter); !isLimited || limiter.AdmitWait() {
		return nil
	}
	c.context.Metrics.Count(metrics.RequestShed)
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "too many requests of node %d wait for locks or behind large reads", c.context.NodeID)
}

// Respond is a Caller that does not reuse its request.
type Respond func(*parakvv1.Response)

// Respond implements Caller.
func (r Respond) Respond(response *parakvv1.Response) { r(response) }

// Release implements Caller.
func (Respond) Release() {}

func (r Respond) fail(failure *parakvv1.Error) {
	r(&parakvv1.Response{Body: &parakvv1.Response_Error{Error: failure}})
}

// HasRows reports whether response is that of a Get or a Scan. Such a response is never reused, so a Caller may keep it.
func HasRows(response *parakvv1.Response) bool {
	return response.GetGet() != nil || response.GetScan() != nil || response.GetStep().GetGet() != nil || response.GetStep().GetScan() != nil
}
