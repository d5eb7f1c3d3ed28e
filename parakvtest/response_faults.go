package parakvtest

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// responseFaults is shared by the event loops of all nodes.
type responseFaults struct {
	losesNextCommit atomic.Bool
	// outcomeBlockCount counts the calls of BlockOutcomeQueries that are in effect.
	outcomeBlockCount atomic.Int32
	// writerIDs has the ID of each transaction that has sent a write and no commit.
	writerIDs sync.Map
}

// LoseNextCommitResponse makes the next successful commit with a write take effect, and replaces
// its response with the ambiguous error that lost contact causes.
//
// The Go client then asks for the outcome, and returns success. To make it return
// a *client.AmbiguousCommitError, also call [Cluster.BlockOutcomeQueries].
func (c *Cluster) LoseNextCommitResponse() { c.faults.losesNextCommit.Store(true) }

// BlockOutcomeQueries makes GetOutcome fail as unavailable until unblock is called. The Go client
// reports an ambiguous commit at its deadline, or after 2 s if that is later, so give that commit a short one.
func (c *Cluster) BlockOutcomeQueries() (unblock func()) {
	c.faults.outcomeBlockCount.Add(1)
	return sync.OnceFunc(func() { c.faults.outcomeBlockCount.Add(-1) })
}

// observeWrites reports whether response is the successful commit of a transaction with a write.
func (f *responseFaults) observeWrites(request *parakvv1.Request, response *parakvv1.Response) bool {
	isWrite := func(operation *parakvv1.Operation) bool {
		return operation.Type < parakvv1.OperationType_OPERATION_TYPE_CHECK_VALUE
	}
	if response.GetCommitBatch() != nil {
		return slices.ContainsFunc(request.GetCommitBatch().GetOperations(), isWrite)
	}
	id := string(request.GetTransactionID())
	if slices.ContainsFunc(request.GetStep().GetOperations(), isWrite) {
		f.writerIDs.Store(id, nil)
	}
	if response.GetStep().GetCommit() == nil {
		return false
	}
	_, hasWrite := f.writerIDs.LoadAndDelete(id)
	return hasWrite
}

func (f *responseFaults) replaceResponse(request *parakvv1.Request, response *parakvv1.Response) *parakvv1.Response {
	isWriteCommit := f.observeWrites(request, response)
	var failure *parakvv1.Error
	switch {
	case isWriteCommit && f.losesNextCommit.CompareAndSwap(true, false):
		failure = parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS, "parakvtest has lost the response to this commit")
		failure.TransactionId = bytes.Clone(request.GetTransactionID())
	case request.GetGetOutcome() != nil && f.outcomeBlockCount.Load() > 0:
		failure = parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "parakvtest blocks outcome queries")
	default:
		return response
	}
	return &parakvv1.Response{Body: &parakvv1.Response_Error{Error: failure}}
}
