package simulation

import (
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
)

// sampleWithResult selects every fifth add, so a transfer has no returned balance or one of either side.
func (w *workload) sampleWithResult() bool {
	w.addCount++
	return w.addCount%5 == 0
}

// recordBalances excuses an unknown balance only if the commit had little time, a fault
// occurred, or an interactive client may have held a lock for any time.
func (c *client) recordBalances(a *attempt, call *Call, balances []*parakvv1.ReturnedBalance) {
	a.MayLackBalances = call.timeout < normalTimeout || c.injector.hasDisruptionSince(a.Invoked) || slices.Contains(c.scenario.actionNames, "interactive")
	for _, balance := range balances {
		a.Balances = append(a.Balances, history.ReturnedBalance{OperationIndex: int(balance.OperationIndex), Value: balance.Value})
		if balance.Value != "" {
			c.counts["returned_balance"]++
		}
	}
}
