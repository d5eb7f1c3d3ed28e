package node

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
)

const (
	// itemBytes is the memory of a list item, which is many times its encoded size if it is short.
	itemBytes = 128
	// minRequestBytes is the memory of a request without content.
	minRequestBytes = 1 << 10
)

// newRequestBudget returns the budget of the requests that are submitted and have no response.
func newRequestBudget(scale budget.Scale) *budget.Budget {
	return &budget.Budget{Limits: budget.Limits{SmallBytes: scale.ReduceBytes(512 << 20), LargeBytes: scale.ReduceBytes(256 << 20)}}
}

// estimateRequestBytes returns what a request counts against that budget.
func estimateRequestBytes(request *parakvv1.Request, encodedBytes int) int {
	step := request.GetStep()
	itemCount := countReadKeys(request) + len(request.GetCommitBatch().GetOperations()) + len(step.GetOperations()) + len(request.GetOpenSnapshot().GetSpans())
	return max(encodedBytes+itemBytes*itemCount, minRequestBytes)
}

func countReadKeys(request *parakvv1.Request) int {
	return len(request.GetGet().GetKeys()) + len(request.GetStep().GetGet().GetKeys())
}

// reserveRequestBytes counts nothing if it returns an error.
func reserveRequestBytes(requests *budget.Budget, requestBytes int) *parakvv1.Error {
	if requests.Reserve(requestBytes) {
		return nil
	}
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "the node is overloaded: request_bytes=%d, with max_request_bytes=%d",
		requests.GetUsedBytes(), requests.GetLimit(requestBytes))
}
