package client

import (
	"strconv"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// WithResult returns an Add whose commit reports the key's balance in CommitResult.Balances. That
// takes one more round trip and no lock, so concurrent adds still do not conflict.
func (o Operation) WithResult() Operation {
	o.withResult = true
	return o
}

// Balance is the value of a key at a commit timestamp, after all operations of that transaction.
type Balance struct {
	// OperationIndex is that of the Add, counted from 0 over all operations of the transaction.
	OperationIndex int
	// Value is set if IsKnown is.
	Value int64
	// IsKnown is false if a failure prevented the read of the balance, or if a later operation of the transaction
	// left no integer. The transaction has still committed, and DB.OpenSnapshotAt can read the key at its timestamp.
	IsKnown bool
}

// appendUnknownBalances appends a Balance for each operation with a result. firstIndex is that of operations[0].
func appendUnknownBalances(balances []Balance, operations []Operation, firstIndex int) []Balance {
	for index := range operations {
		if operations[index].withResult {
			balances = append(balances, Balance{OperationIndex: firstIndex + index})
		}
	}
	return balances
}

// fillBalances sets the balances that response has. It is nil if the commit's own response was lost.
func fillBalances(balances []Balance, response *parakvv1.CommitResponse) []Balance {
	for index, returned := range response.GetBalances() {
		value, err := strconv.ParseInt(returned.Value, 10, 64)
		if err == nil && index < len(balances) && balances[index].OperationIndex == int(returned.OperationIndex) {
			balances[index].Value, balances[index].IsKnown = value, true
		}
	}
	return balances
}
