package parakvtest

import (
	"bytes"
	"sync"
	"sync/atomic"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// responseFaults is shared by the event loops of all nodes.
type responseFaults struct {
	losesNextCommit atomic.Bool
	// outcomeBlockCount counts the calls of BlockOutcomeQueries that are in effect.
	outcomeBlockCount atomic.Int32
}

// LoseNextCommitResponse makes the next successful commit take effect, and replaces its
// response with the ambiguous error that lost contact causes.
//
// The Go client then asks for the outcome, and returns success. To make it return
// a *client.AmbiguousCommitError, also call [Cluster.BlockOutcomeQueries].
func (c *Cluster) LoseNextCommitResponse() { c.faults.losesNextCommit.Store(true) }

// BlockOutcomeQueries makes GetOutcome fail as unavailable until unblock is called. The Go client
// reports an ambiguous commit only at its deadline, so give that commit a short one.
func (c *Cluster) BlockOutcomeQueries() (unblock func()) {
	c.faults.outcomeBlockCount.Add(1)
	return sync.OnceFunc(func() { c.faults.outcomeBlockCount.Add(-1) })
}

func (f *responseFaults) replaceResponse(request *parakvv1.Request, response *parakvv1.Response) *parakvv1.Response {
	isCommit := response.GetCommitBatch() != nil || response.GetStep().GetCommit() != nil
	var failure *parakvv1.Error
	switch {
	case isCommit && f.losesNextCommit.CompareAndSwap(true, false):
		failure = parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS, "parakvtest has lost the response to this commit")
		failure.TransactionId = bytes.Clone(request.GetTransactionID())
	case request.GetGetOutcome() != nil && f.outcomeBlockCount.Load() > 0:
		failure = parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "parakvtest blocks outcome queries")
	default:
		return response
	}
	return &parakvv1.Response{Body: &parakvv1.Response_Error{Error: failure}}
}
