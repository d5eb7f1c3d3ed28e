package coordinator

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop/eventlooptest"
	"github.com/lemonfield-pay/parakv/internal/transaction/recovery"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

func TestCommitAboveTheLockLimitSendsNothing(t *testing.T) {
	loop := eventlooptest.New(t)
	callRouter, memoryBudget := router.New(loop.Context), NewMemoryBudget(budget.Scale{})
	c := New(loop.Context, callRouter, recovery.NewResolver(loop.Context, callRouter), 1, memoryBudget)
	id := parakvv1.TransactionID{ClusterID: 1, NodeID: 1, DeadlineMicroseconds: loop.Clock.Now().Add(time.Minute).Microseconds()}.Encode()
	var failure *parakvv1.Error
	submitStep := func(step *parakvv1.TransactionStep) {
		c.Submit(&parakvv1.Request{Body: &parakvv1.Request_Step{Step: step}}, 0, id, 0, time.Minute, Respond(func(response *parakvv1.Response) { failure = response.GetError() }))
	}
	submitStep(&parakvv1.TransactionStep{StepNumber: 1, Begin: &parakvv1.BeginTransaction{}})
	// These stand for the parts into which the boundaries of very many ranges divide one scanned span.
	open, padding := c.transactionOrder[0], bytes.Repeat([]byte("k"), parakvv1.MaxKeyBytes-5)
	for index := range parakvv1.MaxLockBytes / (2 * parakvv1.MaxKeyBytes) {
		end := fmt.Appendf(nil, "%05d%s", index, padding)
		open.readSpans = append(open.readSpans, kv.Span{Start: end[:len(end)-1], End: end})
	}
	submitStep(&parakvv1.TransactionStep{
		StepNumber: 2, Operations: []*parakvv1.Operation{{Type: parakvv1.OperationType_OPERATION_TYPE_PUT, Key: []byte("a")}},
		Action: &parakvv1.TransactionStep_Commit{Commit: &parakvv1.CommitTransaction{}},
	})
	if failure.GetLimit().GetName() != "max_lock_bytes" || len(open.lockedGroups) > 0 || memoryBudget.GetUsedBytes() != 0 {
		t.Fatalf("failure=%v locked_groups=%v used_bytes=%d, expected max_lock_bytes, none and 0", failure, open.lockedGroups, memoryBudget.GetUsedBytes())
	}
}
