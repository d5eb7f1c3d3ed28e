package coordinator

import (
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// AbortTransactions aborts every transaction that can still abort, with the reason and message of failure.
func (c *Coordinator) AbortTransactions(failure *parakvv1.Error) {
	// Backward, because a transaction may remove itself.
	for _, t := range slices.Backward(c.transactionOrder) {
		if t.getState().CanAbort() {
			t.abort(&parakvv1.Error{Reason: failure.Reason, Message: failure.Message})
		}
	}
}
