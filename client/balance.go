package client

import (
	"math/big"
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
	// If IsKnown is set, Value is the balance of an Add, and WideValue that of an AddWide. An Add has no WideValue.
	Value     int64
	WideValue *big.Int
	// IsKnown is false if a failure prevented the read of the balance, or if a later operation of the transaction
	// left no integer of the add's width. The transaction has still committed, and DB.OpenSnapshotAt can read the key at its timestamp.
	IsKnown bool
}

// appendUnknownBalances appends a Balance for each operation with a result. firstIndex is that of operations[0].
func appendUnknownBalances(balances []Balance, operations []Operation, firstIndex int) []Balance {
	for index := range operations {
		if !operations[index].withResult {
			continue
		}
		balance := Balance{OperationIndex: firstIndex + index}
		if len(operations[index].value) > 0 {
			balance.WideValue = new(big.Int)
		}
		balances = append(balances, balance)
	}
	return balances
}

// fillBalances sets the balances that response has. It is nil if the commit's own response was lost.
func fillBalances(balances []Balance, response *parakvv1.CommitResponse) []Balance {
	for index, returned := range response.GetBalances() {
		if index < len(balances) && balances[index].OperationIndex == int(returned.OperationIndex) {
			balances[index].parseValue(returned.Value)
		}
	}
	return balances
}

func (b *Balance) parseValue(text string) {
	if b.WideValue != nil {
		if value, isValid := new(big.Int).SetString(text, 10); isValid {
			b.WideValue, b.IsKnown = value, true
		}
	} else if value, err := strconv.ParseInt(text, 10, 64); err == nil {
		b.Value, b.IsKnown = value, true
	}
}
