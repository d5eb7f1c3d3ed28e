package history

import "testing"

func TestCheckRejectsEveryWrongReturnedBalance(t *testing.T) {
	for name, test := range map[string]struct {
		balances             []ReturnedBalance
		mayLackIt, isCorrect bool
	}{
		"exact":                    {[]ReturnedBalance{{0, "16"}}, false, true},
		"unknown after a fault":    {[]ReturnedBalance{{0, ""}}, true, true},
		"unknown without a fault":  {[]ReturnedBalance{{0, ""}}, false, false},
		"omitted":                  {nil, true, false},
		"without a concurrent add": {[]ReturnedBalance{{0, "6"}}, true, false},
		"before a later operation": {[]ReturnedBalance{{0, "17"}}, true, false},
		"of another operation":     {[]ReturnedBalance{{1, "16"}}, true, false},
	} {
		report := Check(History{Transactions: []*Transaction{
			{Invoked: 1, Completed: 2, Result: ResultCommitted, CommitTimestamp: 10, Operations: []Operation{{Type: OperationPut, Key: "a", Value: "5"}}},
			{Invoked: 3, Completed: 6, Result: ResultCommitted, CommitTimestamp: 20, Operations: []Operation{makeAdd("a", 10)}},
			{
				Invoked: 3, Completed: 4, Result: ResultCommitted, CommitTimestamp: 30, Balances: test.balances, MayLackBalances: test.mayLackIt,
				Operations: []Operation{{Type: OperationAdd, Key: "a", Delta: 2, WithResult: true}, makeAdd("a", -1)},
			},
		}})
		if (report.ViolationCount == 0) != test.isCorrect {
			t.Errorf("balance=%q has violations=%v", name, report.Violations)
		}
	}
}

func TestCheckRejectsAWrongCommitTimestampOfAnExistingKey(t *testing.T) {
	insertion := Operation{Type: OperationPutIfAbsent, Key: "a", Value: "5"}
	for _, reported := range []Timestamp{0, 10, 15} {
		report := Check(History{Transactions: []*Transaction{
			{Invoked: 1, Completed: 2, Result: ResultCommitted, CommitTimestamp: 10, Operations: []Operation{insertion}},
			makeFailure(3, 4, FailedCondition{Failure: FailureKeyExists, ReadTimestamp: 15, Exists: true, Value: "5", CommitTimestamp: reported}, insertion),
		}})
		if (report.ViolationCount == 0) != (reported == 10) {
			t.Errorf("commit_timestamp=%d has violations=%v", reported, report.Violations)
		}
	}
}
