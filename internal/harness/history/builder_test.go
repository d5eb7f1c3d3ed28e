package history

import (
	"slices"
	"testing"
	"time"
)

// makeCommit returns a transaction that committed at timestamp between the two times.
func makeCommit(invoked, completed time.Duration, timestamp Timestamp, operations ...Operation) *Transaction {
	return &Transaction{Invoked: invoked, Completed: completed, Operations: operations, Result: ResultCommitted, CommitTimestamp: timestamp}
}

func makeUncommitted(invoked, completed time.Duration, result Result, operations ...Operation) *Transaction {
	return &Transaction{Invoked: invoked, Completed: completed, Operations: operations, Result: result, LostContact: true}
}

func makeFailure(invoked, completed time.Duration, failed FailedCondition, operations ...Operation) *Transaction {
	t := makeUncommitted(invoked, completed, ResultConditionFailed, operations...)
	t.FailedCondition = &failed
	return t
}

func makeGet(invoked, completed time.Duration, timestamp Timestamp, rows ...Row) *Transaction {
	return makeCommit(invoked, completed, 0).addRead(Read{Timestamp: timestamp, Rows: rows})
}

func makeScan(invoked, completed time.Duration, timestamp Timestamp, scan Scan, rows ...Row) *Transaction {
	return makeCommit(invoked, completed, 0).addRead(Read{Timestamp: timestamp, Scan: &scan, Rows: rows})
}

// addRead appends a read that lasts as long as the transaction, unless it has its own times.
func (t *Transaction) addRead(read Read) *Transaction {
	if read.Completed == 0 {
		read.Invoked, read.Completed = t.Invoked, t.Completed
	}
	t.Reads = append(t.Reads, read)
	return t
}

func (t *Transaction) addResponse(completed time.Duration, outcome Outcome, timestamp Timestamp) *Transaction {
	t.Responses = append(t.Responses, Response{completed, outcome, timestamp})
	return t
}

func makeRow(key, value string, timestamp Timestamp) Row {
	return Row{Key: key, Value: value, CommitTimestamp: timestamp, Exists: true}
}

func makePut(key, value string) Operation {
	return Operation{Type: OperationPut, Key: key, Value: value}
}

func makeInsert(key, value string) Operation {
	return Operation{Type: OperationPutIfAbsent, Key: key, Value: value}
}

func makeAdd(key string, delta int64) Operation {
	return Operation{Type: OperationAdd, Key: key, Delta: delta, CreateIfAbsent: true}
}

func makeAppend(key, list, element string) Operation {
	return Operation{Type: OperationAppend, Key: key, Value: AppendElement(list, element)}
}

type testCase struct {
	name         string
	transactions []*Transaction
	// expectedKinds is exactly the set of kinds that Check must report.
	expectedKinds []Kind
}

const testOutcomeRetention = 100

func runCases(t *testing.T, cases []testCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			report := Check(History{Transactions: c.transactions, OutcomeRetention: testOutcomeRetention})
			var kinds []Kind
			for _, violation := range report.Violations {
				kinds = append(kinds, violation.Kind)
			}
			slices.Sort(kinds)
			if kinds = slices.Compact(kinds); !slices.Equal(kinds, slices.Sorted(slices.Values(c.expectedKinds))) {
				t.Errorf("kinds=%v, expected %v:\n%v", kinds, c.expectedKinds, report.JoinViolations())
			}
		})
	}
}
