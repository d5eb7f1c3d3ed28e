package history

import "testing"

func TestOverdraftsAndFalseDeclines(t *testing.T) {
	opening := makeCommit(1, 2, 10, makePut("a", "5"))
	// makeDecline returns a debit of 5 that is declined between the times 5 and 6, because the balance is 0.
	makeDecline := func(timestamp Timestamp) *Transaction {
		return makeFailure(5, 6, FailedCondition{Failure: FailureBelowMinimum, ReadTimestamp: timestamp, Exists: true, Value: "0", CommitTimestamp: 20}, makeAdd("a", -5))
	}
	debit, concurrentCredit := makeCommit(3, 8, 20, makeAdd("a", -5)), makeCommit(3, 8, 30, makeAdd("a", 5))
	runCases(t, []testCase{
		{"debit above the credit that it needs", []*Transaction{opening, debit, concurrentCredit, makeCommit(5, 6, 35, makeAdd("a", -5))}, nil},
		{"debit below the credit that it needs", []*Transaction{opening, debit, concurrentCredit, makeCommit(5, 6, 25, makeAdd("a", -5))}, []Kind{KindCommit}},
		{"decline below a concurrent credit", []*Transaction{opening, debit, concurrentCredit, makeDecline(25)}, nil},
		{"decline that omits a credit below it", []*Transaction{opening, debit, concurrentCredit, makeDecline(35)}, []Kind{KindCondition}},
		{"decline below an acknowledged credit", []*Transaction{opening, debit, makeCommit(3, 4, 30, makeAdd("a", 5)), makeDecline(25)}, []Kind{KindFreshness, KindBalance}},
		{"decline that counts an aborted debit", []*Transaction{opening, makeUncommitted(3, 8, ResultAborted, makeAdd("a", -5)), makeDecline(25)}, []Kind{KindCondition}},
		{"decline that counts a later debit", []*Transaction{opening, makeCommit(7, 8, 20, makeAdd("a", -5)), makeDecline(25)}, []Kind{KindBalance}},
	})
}
