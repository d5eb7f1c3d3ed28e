package history

import (
	"fmt"
	"slices"
)

// ReturnedBalance is the response to an Operation with WithResult. Value is empty if it was reported as unknown.
type ReturnedBalance struct {
	OperationIndex int
	Value          string
}

// describeWrongBalances requires that v has executed all operations of t, at its commit timestamp.
func (v *view) describeWrongBalances(t *transaction) string {
	if t.Result != ResultCommitted {
		return ""
	}
	var expected []ReturnedBalance
	for index, operation := range t.Operations {
		if !operation.WithResult {
			continue
		}
		state, balance := v.getVersion(t.operationKeys[index]).content, ReturnedBalance{OperationIndex: index}
		isExcused := t.MayLackBalances && len(expected) < len(t.Balances) && t.Balances[len(expected)].Value == ""
		if _, isInteger := parseWideBalance(state); isInteger && !isExcused {
			balance.Value = state.value
		}
		expected = append(expected, balance)
	}
	if !slices.Equal(t.Balances, expected) {
		return fmt.Sprintf("returned balances=%+v, expected %+v", t.Balances, expected)
	}
	return ""
}
