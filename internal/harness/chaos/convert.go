package chaos

import (
	"fmt"
	"strconv"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
)

func convertOperations(operations []history.Operation) []client.Operation {
	converted := make([]client.Operation, len(operations))
	for index, operation := range operations {
		converted[index] = convertOperation(operation)
	}
	return converted
}

// convertOperation supports the operations that the scenarios use.
func convertOperation(operation history.Operation) client.Operation {
	key, value := []byte(operation.Key), []byte(operation.Value)
	switch operation.Type {
	case history.OperationPut, history.OperationAppend:
		return client.Put(key, value)
	case history.OperationPutIfAbsent:
		return client.PutIfAbsent(key, value)
	case history.OperationAdd:
		add := client.Add(key, operation.Delta)
		if operation.WithResult {
			add = add.WithResult()
		}
		if operation.CreateIfAbsent {
			return add.CreateIfAbsent()
		}
		return add
	default:
		panic(fmt.Sprintf("operation_type=%d has no conversion", operation.Type))
	}
}

func convertKeys(keys []string) [][]byte {
	converted := make([][]byte, len(keys))
	for index, key := range keys {
		converted[index] = []byte(key)
	}
	return converted
}

func convertRows(rows []client.Row) []history.Row {
	converted := make([]history.Row, len(rows))
	for index, row := range rows {
		converted[index] = history.Row{Key: string(row.Key), Value: string(row.Value), Exists: row.Exists, CommitTimestamp: history.Timestamp(row.CommitTimestamp)}
	}
	return converted
}

func convertFailedCondition(failed *client.ConditionFailedError) *history.FailedCondition {
	return &history.FailedCondition{
		OperationIndex: failed.OperationIndex, Failure: history.Failure(failed.Failure.String()), ReadTimestamp: history.Timestamp(failed.ReadTimestamp),
		Exists: failed.Exists, Value: string(failed.CurrentValue), ValueTruncated: failed.CurrentValueTruncated, CommitTimestamp: history.Timestamp(failed.CommitTimestamp),
	}
}

func convertBalances(balances []client.Balance) (converted []history.ReturnedBalance) {
	for index, balance := range balances {
		converted = append(converted, history.ReturnedBalance{OperationIndex: balance.OperationIndex})
		if balance.IsKnown {
			converted[index].Value = strconv.FormatInt(balance.Value, 10)
		}
	}
	return converted
}

func listKeys(operations []history.Operation) []string {
	keys := make([]string, len(operations))
	for index, operation := range operations {
		keys[index] = operation.Key
	}
	return keys
}
