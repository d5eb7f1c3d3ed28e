package simulation

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
)

var operationTypes = map[history.OperationType]parakvv1.OperationType{
	history.OperationPut:         parakvv1.OperationType_OPERATION_TYPE_PUT,
	history.OperationAppend:      parakvv1.OperationType_OPERATION_TYPE_PUT,
	history.OperationPutIfAbsent: parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT,
	history.OperationDelete:      parakvv1.OperationType_OPERATION_TYPE_DELETE,
	history.OperationAdd:         parakvv1.OperationType_OPERATION_TYPE_ADD,
	history.OperationCheckValue:  parakvv1.OperationType_OPERATION_TYPE_CHECK_VALUE,
	history.OperationCheckExists: parakvv1.OperationType_OPERATION_TYPE_CHECK_EXISTS,
	history.OperationCheckAbsent: parakvv1.OperationType_OPERATION_TYPE_CHECK_ABSENT,
}

var failures = map[parakvv1.ConditionFailure]history.Failure{
	parakvv1.ConditionFailure_CONDITION_FAILURE_KEY_EXISTS:     history.FailureKeyExists,
	parakvv1.ConditionFailure_CONDITION_FAILURE_KEY_ABSENT:     history.FailureKeyAbsent,
	parakvv1.ConditionFailure_CONDITION_FAILURE_VALUE_MISMATCH: history.FailureValueMismatch,
	parakvv1.ConditionFailure_CONDITION_FAILURE_BELOW_MINIMUM:  history.FailureBelowMinimum,
	parakvv1.ConditionFailure_CONDITION_FAILURE_ABOVE_MAXIMUM:  history.FailureAboveMaximum,
	parakvv1.ConditionFailure_CONDITION_FAILURE_NOT_AN_INTEGER: history.FailureNotAnInteger,
	parakvv1.ConditionFailure_CONDITION_FAILURE_OVERFLOW:       history.FailureOverflow,
}

var outcomes = map[parakvv1.Outcome]history.Outcome{
	parakvv1.Outcome_OUTCOME_COMMITTED: history.OutcomeCommitted,
	parakvv1.Outcome_OUTCOME_ABORTED:   history.OutcomeAborted,
	parakvv1.Outcome_OUTCOME_EXPIRED:   history.OutcomeExpired,
}

func encodeOperations(operations []history.Operation) []*parakvv1.Operation {
	encoded := make([]*parakvv1.Operation, len(operations))
	for index, operation := range operations {
		encoded[index] = &parakvv1.Operation{
			Type:           operationTypes[operation.Type],
			Key:            []byte(operation.Key),
			Value:          []byte(operation.Value),
			Delta:          operation.Delta,
			AllowNegative:  operation.AllowNegative,
			CreateIfAbsent: operation.CreateIfAbsent,
			WithResult:     operation.WithResult,
		}
		if operation.HasMinimum {
			encoded[index].Minimum = new(operation.Minimum)
		}
		if operation.HasMaximum {
			encoded[index].Maximum = new(operation.Maximum)
		}
		if operation.Wide != nil {
			encodeWideAmounts(operation.Wide, encoded[index])
		}
	}
	return encoded
}

func encodeKeys(keys []string) [][]byte {
	encoded := make([][]byte, len(keys))
	for index, key := range keys {
		encoded[index] = []byte(key)
	}
	return encoded
}

func encodeSpan(scan history.Scan) *parakvv1.Span {
	return &parakvv1.Span{Start: []byte(scan.Start), End: []byte(scan.End)}
}

func decodeRows(rows []*parakvv1.Row) []history.Row {
	decoded := make([]history.Row, len(rows))
	for index, row := range rows {
		decoded[index] = history.Row{Key: string(row.Key), Value: string(row.Value), Exists: row.Exists, CommitTimestamp: history.Timestamp(row.CommitTimestamp)}
	}
	return decoded
}

func decodeFailedCondition(condition *parakvv1.FailedCondition) *history.FailedCondition {
	return &history.FailedCondition{
		OperationIndex:  int(condition.GetOperationIndex()),
		Failure:         failures[condition.GetFailure()],
		ReadTimestamp:   history.Timestamp(condition.GetReadTimestamp()),
		Exists:          condition.GetExists(),
		Value:           string(condition.GetCurrentValue()),
		ValueTruncated:  condition.GetCurrentValueTruncated(),
		CommitTimestamp: history.Timestamp(condition.GetCommitTimestamp()),
	}
}
