package node

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
)

// ListSlowTransactions returns the slowest transactions that the node has recently coordinated. Any
// goroutine may call it. It waits for no event loop, because a blocked one is a reason to call it.
func (n *Node) ListSlowTransactions(request *parakvv1.ListSlowTransactionsRequest) []*parakvv1.SlowTransaction {
	logs := make([]*tracing.SlowLog, len(n.shards))
	for index, s := range n.shards {
		logs[index] = s.coordinator.GetSlowLog()
	}
	return tracing.ListSlowest(logs, n.environment.ReadMonotonic(), request)
}
