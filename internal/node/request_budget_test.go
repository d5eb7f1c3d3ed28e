package node

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
)

func TestLargeRequestsCauseNoRejectionOfASmallOne(t *testing.T) {
	requests, value := newRequestBudget(budget.Scale{}), make([]byte, parakvv1.MaxValueBytes)
	submitPut := func(valueBytes int) *parakvv1.Error {
		batch := &parakvv1.CommitBatchRequest{Operations: []*parakvv1.Operation{{Value: value[:valueBytes]}}}
		request := &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: batch}}
		return reserveRequestBytes(requests, estimateRequestBytes(request, request.SizeVT()))
	}
	for range requests.LargeBytes / len(value) {
		submitPut(len(value))
	}
	if largeFailure, smallFailure := submitPut(len(value)), submitPut(100); largeFailure == nil || smallFailure != nil {
		t.Fatalf("large_failure=%v and small_failure=%v, expected only the first", largeFailure, smallFailure)
	}
}
