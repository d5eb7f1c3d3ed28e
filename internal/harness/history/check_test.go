package history

import (
	"math"
	"strconv"
	"testing"
)

func TestCheckRejectsMalformedHistories(t *testing.T) {
	runCases(t, []testCase{
		{"empty history", nil, nil},
		{"completed before invoked", []*Transaction{makeCommit(2, 1, 10)}, []Kind{KindMalformed}},
		{"failure without detail", []*Transaction{makeUncommitted(1, 2, ResultConditionFailed)}, []Kind{KindMalformed}},
		{"operation index out of range", []*Transaction{makeFailure(1, 2, FailedCondition{OperationIndex: 1}, makeAdd("a", -1))}, []Kind{KindMalformed}},
		{"read after an unknown operation", []*Transaction{makeCommit(1, 2, 10).addRead(Read{OperationCount: 1})}, []Kind{KindMalformed}},
	})
}

func TestCheckComparesResponses(t *testing.T) {
	put := makePut("a", "1")
	runCases(t, []testCase{
		{"responses agree", []*Transaction{makeCommit(1, 2, 10, put).addResponse(3, OutcomeCommitted, 10).addResponse(200, OutcomeExpired, 0)}, nil},
		{"commit later reported aborted", []*Transaction{makeCommit(1, 2, 10, put).addResponse(3, OutcomeAborted, 0)}, []Kind{KindOutcome}},
		{"abort later reported committed", []*Transaction{makeUncommitted(1, 2, ResultAborted, put).addResponse(3, OutcomeCommitted, 10)}, []Kind{KindOutcome}},
		{"two commit timestamps", []*Transaction{makeCommit(1, 2, 10, put).addResponse(3, OutcomeCommitted, 11)}, []Kind{KindOutcome}},
		{"premature expiry", []*Transaction{makeCommit(1, 2, 10, put).addResponse(3, OutcomeExpired, 0)}, []Kind{KindOutcome}},
		{"responses to an ambiguous commit differ", []*Transaction{
			makeUncommitted(1, 2, ResultAmbiguous, put).addResponse(3, OutcomeAborted, 0).addResponse(4, OutcomeCommitted, 10),
		}, []Kind{KindOutcome}},
		{"ambiguous without lost contact", []*Transaction{{Operations: []Operation{put}}}, []Kind{KindAmbiguity}},
		{"shared commit timestamp", []*Transaction{makeCommit(1, 2, 10, put), makeCommit(1, 2, 10, makePut("b", "1"))}, []Kind{KindTimestamp}},
		{"read-only commit at a writer's timestamp", []*Transaction{makeCommit(1, 2, 10, put), makeCommit(1, 2, 10)}, []Kind{KindTimestamp}},
		{"zero commit timestamp", []*Transaction{makeCommit(1, 2, 0, put)}, []Kind{KindTimestamp}},
		{"aborted write is visible", []*Transaction{
			makeUncommitted(1, 2, ResultAborted, put), makeGet(3, 4, 20, makeRow("a", "1", 10)),
		}, []Kind{KindSnapshot}},
		{"ambiguous commit is inferred from a read", []*Transaction{
			makeUncommitted(1, 2, ResultAmbiguous, put, makeAdd("b", 5)), makeGet(3, 4, 20, makeRow("a", "1", 10), makeRow("b", "5", 10)),
		}, nil},
		{"ambiguous commit is partly visible", []*Transaction{
			makeUncommitted(1, 2, ResultAmbiguous, put, makePut("b", "1")), makeGet(3, 4, 20, makeRow("a", "1", 10), Row{Key: "b"}),
		}, []Kind{KindSnapshot}},
		{"ambiguous put of a value that an add produced", []*Transaction{
			makeCommit(1, 2, 10, makeAdd("a", 1)), makeUncommitted(1, 2, ResultAmbiguous, put), makeGet(3, 4, 20, makeRow("a", "1", 10)),
		}, nil},
		{"ambiguous duplicate of a committed value", []*Transaction{
			makeCommit(1, 2, 10, makeInsert("a", "1")), makeUncommitted(1, 2, ResultAmbiguous, makeInsert("a", "1")), makeGet(3, 4, 20, makeRow("a", "1", 10)),
		}, nil},
	})
}

func TestCheckReplaysInTimestampOrder(t *testing.T) {
	// The writers are concurrent with everything, so that only the replay can object.
	addWriters := func(transactions ...*Transaction) []*Transaction {
		return append(transactions,
			makeCommit(0, 99, 10, makePut("a", "1"), makePut("b", "1"), makePut("c", "1")),
			makeCommit(0, 99, 20, makePut("a", "2"), Operation{Type: OperationDelete, Key: "b"}))
	}
	a1, b1, c1, a2 := makeRow("a", "1", 10), makeRow("b", "1", 10), makeRow("c", "1", 10), makeRow("a", "2", 20)
	deletedB := Row{Key: "b", CommitTimestamp: 20}
	runCases(t, []testCase{
		{"exact reads", addWriters(makeGet(1, 2, 19, a1, b1), makeGet(1, 2, 20, a2, deletedB), makeGet(1, 2, 9, Row{Key: "a"})), nil},
		{"exact scans", addWriters(
			makeScan(1, 2, 15, Scan{}, a1, b1, c1), makeScan(1, 2, 25, Scan{Reverse: true}, c1, a2), makeScan(1, 2, 15, Scan{Start: "b", End: "c"}, b1),
			makeScan(1, 2, 15, Scan{Truncated: true}, a1), makeScan(1, 2, 15, Scan{Reverse: true, Truncated: true}, c1, b1), makeScan(1, 2, 15, Scan{Truncated: true}),
		), nil},
		{"omitted read timestamp", addWriters(makeGet(1, 2, 0, a2, c1), makeGet(1, 2, 0, c1, a1)), nil},
		{"part of a transaction without a read timestamp", addWriters(makeGet(1, 2, 0, a2, b1)), []Kind{KindSnapshot}},
		{"part of a transaction", addWriters(makeGet(1, 2, 25, a2, b1)), []Kind{KindSnapshot}},
		{"wrong row timestamp", addWriters(makeGet(1, 2, 25, makeRow("a", "2", 21))), []Kind{KindSnapshot}},
		{"scan lacks a row", addWriters(makeScan(1, 2, 15, Scan{}, a1, c1)), []Kind{KindSnapshot}},
		{"scan ends early", addWriters(makeScan(1, 2, 15, Scan{}, a1, b1)), []Kind{KindSnapshot}},
		{"scan leaves its span", addWriters(makeScan(1, 2, 15, Scan{End: "c"}, a1, b1, c1)), []Kind{KindSnapshot}},
		{"scan is in the wrong order", addWriters(makeScan(1, 2, 15, Scan{Reverse: true}, a1, b1, c1)), []Kind{KindSnapshot}},
		{"aborted transaction read two snapshots", addWriters(
			makeUncommitted(1, 2, ResultAborted).addRead(Read{Timestamp: 15, Rows: []Row{b1}}).addRead(Read{Timestamp: 25, Rows: []Row{a2}}),
		), []Kind{KindSnapshot}},
		{"read is invalid at the commit timestamp", addWriters(
			makeCommit(1, 2, 30, makePut("d", "1")).addRead(Read{Timestamp: 15, Rows: []Row{a1}}),
		), []Kind{KindCommit}},
		{"read-only commit timestamp is wrong", addWriters(makeCommit(1, 2, 30).addRead(Read{Timestamp: 15, Rows: []Row{a1}})), []Kind{KindCommit}},
		{"transaction reads its own writes", addWriters(
			makeCommit(1, 2, 30, makePut("d", "1"), makeAdd("c", 4), Operation{Type: OperationDelete, Key: "a"}).
				addRead(Read{Timestamp: 25, OperationCount: 3, Scan: &Scan{}, Rows: []Row{makeRow("c", "5", 0), makeRow("d", "1", 0)}}),
		), nil},
		{"transaction misses its own write", addWriters(
			makeUncommitted(1, 2, ResultAborted, makePut("a", "3")).addRead(Read{Timestamp: 25, OperationCount: 1, Rows: []Row{a2}}),
		), []Kind{KindSnapshot}},
	})
}

func TestCheckPermitsOnlyAnExpiredDeletionToLoseItsTimestamp(t *testing.T) {
	readDeletedKey := func(horizon Timestamp) []*Transaction {
		return []*Transaction{
			makeCommit(1, 2, 10, makePut("a", "1")),
			makeCommit(3, 4, 20, Operation{Type: OperationDelete, Key: "a"}),
			makeCommit(5, 6, 0).addRead(Read{Timestamp: 30, HistoryHorizon: horizon, Rows: []Row{{Key: "a"}}}),
		}
	}
	commitAfterRead := func(readTimestamp, horizon Timestamp, concurrent Operation) []*Transaction {
		reader := makeCommit(1, 6, 30, makePut("b", "1")).addRead(Read{Invoked: 1, Completed: 2, Timestamp: readTimestamp, Rows: []Row{{Key: "a"}}})
		reader.HistoryHorizon = horizon
		return []*Transaction{makeCommit(1, 4, 20, concurrent), reader}
	}
	deletion := Operation{Type: OperationDelete, Key: "a"}
	runCases(t, []testCase{
		{"deletion after the read, at the commit's horizon", commitAfterRead(10, 20, deletion), nil},
		{"deletion after the read, above the commit's horizon", commitAfterRead(10, 19, deletion), []Kind{KindCommit}},
		{"put after the read, at the commit's horizon", commitAfterRead(10, 20, makePut("a", "1")), []Kind{KindCommit}},
		{"deletion before the read, at only the commit's horizon", commitAfterRead(25, 20, deletion), []Kind{KindSnapshot}},
		{"deletion at the horizon", readDeletedKey(20), nil},
		{"deletion above the horizon", readDeletedKey(19), []Kind{KindSnapshot}},
	})
}

func TestCheckEvaluatesConditions(t *testing.T) {
	setup := makeCommit(1, 2, 10, makePut("balance", "5"), makePut("text", "007"), makePut("limit", strconv.Itoa(math.MaxInt64)))
	for _, c := range []struct {
		operation Operation
		failure   Failure
		value     string
	}{
		{makeInsert("text", "x"), FailureKeyExists, "007"},
		{Operation{Type: OperationCheckAbsent, Key: "text"}, FailureKeyExists, "007"},
		{Operation{Type: OperationCheckExists, Key: "absent"}, FailureKeyAbsent, ""},
		{Operation{Type: OperationCheckValue, Key: "absent"}, FailureKeyAbsent, ""},
		{Operation{Type: OperationCheckValue, Key: "text", Value: "7"}, FailureValueMismatch, "007"},
		{Operation{Type: OperationAdd, Key: "absent", Delta: 1}, FailureKeyAbsent, ""},
		{makeAdd("text", 1), FailureNotAnInteger, "007"},
		{makeAdd("limit", 1), FailureOverflow, strconv.Itoa(math.MaxInt64)},
		{makeAdd("balance", -6), FailureBelowMinimum, "5"},
		{Operation{Type: OperationAdd, Key: "balance", Delta: 1, Minimum: 7, HasMinimum: true}, FailureBelowMinimum, "5"},
	} {
		failed := FailedCondition{Failure: c.failure, ReadTimestamp: 15, Exists: c.value != "", Value: c.value}
		if failed.Exists {
			failed.CommitTimestamp = setup.CommitTimestamp
		}
		runCases(t, []testCase{
			{"reported " + string(c.failure), []*Transaction{setup, makeFailure(3, 4, failed, c.operation)}, nil},
			{"ignored " + string(c.failure), []*Transaction{setup, makeCommit(3, 4, 20, c.operation)}, []Kind{KindCommit}},
		})
	}
	insufficient := FailedCondition{OperationIndex: 1, Failure: FailureBelowMinimum, ReadTimestamp: 15, Exists: true, Value: "5", CommitTimestamp: setup.CommitTimestamp}
	runCases(t, []testCase{
		{"negative balance is allowed", []*Transaction{setup, makeCommit(3, 4, 20, Operation{Type: OperationAdd, Key: "balance", Delta: -6, AllowNegative: true})}, nil},
		{"duplicate reported as insufficient funds", []*Transaction{setup, makeFailure(3, 4, insufficient, makeInsert("text", "x"), makeAdd("balance", -6))}, []Kind{KindCondition}},
		{"funds were sufficient", []*Transaction{setup, makeFailure(3, 4, insufficient, makeInsert("new", "x"), makeAdd("balance", -5))}, []Kind{KindCondition}},
		{"value omits the own add", []*Transaction{setup, makeFailure(3, 4, insufficient, makeAdd("balance", -1), makeAdd("balance", -6))}, []Kind{KindCondition}},
	})
}

func TestCheckRequiresFreshness(t *testing.T) {
	put := makeCommit(1, 2, 10, makePut("a", "1"))
	staleA := Read{Invoked: 3, Completed: 4, Timestamp: 5, Rows: []Row{{Key: "a"}}}
	runCases(t, []testCase{
		{"concurrent read", []*Transaction{put, makeGet(2, 4, 5, Row{Key: "a"})}, nil},
		{"other key", []*Transaction{put, makeGet(3, 4, 5, Row{Key: "b"}), makeScan(3, 4, 5, Scan{Start: "b"})}, nil},
		{"historical read", []*Transaction{put, makeCommit(3, 4, 0).addRead(Read{Timestamp: 5, Historical: true, Rows: staleA.Rows})}, nil},
		{"repeated read", []*Transaction{put, makeCommit(0, 4, 0).addRead(Read{Timestamp: 5, Scan: &Scan{}, Completed: 1}).addRead(staleA)}, nil},
		{"adds against real time", []*Transaction{makeCommit(1, 2, 10, makeAdd("a", 1)), makeCommit(3, 4, 5, makeAdd("a", 1))}, nil},
		{"stale get", []*Transaction{put, makeCommit(0, 4, 0).addRead(staleA)}, []Kind{KindFreshness, KindLinearizability}},
		{"stale scan", []*Transaction{put, makeScan(3, 4, 5, Scan{})}, []Kind{KindFreshness}},
		{"stale after GetOutcome", []*Transaction{
			makeUncommitted(0, 1, ResultAmbiguous, makePut("a", "1")).addResponse(2, OutcomeCommitted, 10), makeScan(3, 4, 5, Scan{}),
		}, []Kind{KindFreshness}},
		{"stale failed condition", []*Transaction{
			put, makeFailure(3, 4, FailedCondition{Failure: FailureKeyAbsent, ReadTimestamp: 5}, Operation{Type: OperationCheckExists, Key: "a"}),
		}, []Kind{KindFreshness}},
		{"put below an acknowledged put", []*Transaction{put, makeCommit(3, 4, 5, makePut("a", "2"))}, []Kind{KindFreshness}},
		{"add below an acknowledged put", []*Transaction{put, makeCommit(3, 4, 5, makeAdd("a", 1))}, []Kind{KindFreshness}},
	})
}

func TestCheckBoundsBalancesWithoutTimestamps(t *testing.T) {
	addWriters := func(read *Transaction) []*Transaction {
		return []*Transaction{makeCommit(1, 2, 10, makePut("a", "100")), makeCommit(4, 6, 20, makeAdd("a", -30)), makeCommit(4, 6, 30, makeAdd("a", 5)), read}
	}
	runCases(t, []testCase{
		{"exact", addWriters(makeGet(7, 8, 40, makeRow("a", "75", 30))), nil},
		{"concurrent", addWriters(makeGet(4, 5, 25, makeRow("a", "70", 20))), nil},
		{"add applied twice", addWriters(makeGet(7, 8, 40, makeRow("a", "80", 30))), []Kind{KindBalance, KindSnapshot}},
		{"add lost", addWriters(makeGet(7, 8, 40, makeRow("a", "70", 30))), []Kind{KindBalance, KindSnapshot}},
		{"add seen before its invocation", addWriters(makeGet(3, 3, 25, makeRow("a", "70", 20))), []Kind{KindBalance}},
	})
}

func TestCheckFindsDependencyCycles(t *testing.T) {
	absentX, absentY := Read{Timestamp: 1, Rows: []Row{{Key: "x"}}}, Read{Timestamp: 1, Rows: []Row{{Key: "y"}}}
	emptyScan := Read{Timestamp: 1, Scan: &Scan{}}
	appendX, appendY := makeAppend("x", "", "1"), makeAppend("y", "", "2")
	x1, y2 := makeRow("x", appendX.Value, 10), makeRow("y", appendY.Value, 20)
	runCases(t, []testCase{
		{"serial", []*Transaction{
			makeCommit(1, 9, 10, appendX).addRead(emptyScan),
			makeCommit(1, 9, 20, makeAppend("x", x1.Value, "2"), makeAppend("x", AppendElement(x1.Value, "2"), "3"), appendY).
				addRead(Read{Timestamp: 15, Scan: &Scan{}, Rows: []Row{x1}}),
		}, nil},
		{"write skew", []*Transaction{makeCommit(1, 9, 10, appendX).addRead(absentY), makeCommit(1, 9, 20, appendY).addRead(absentX)}, []Kind{KindDependency, KindCommit}},
		{"phantom", []*Transaction{makeCommit(1, 9, 10, appendX).addRead(emptyScan), makeCommit(1, 9, 20, appendY).addRead(emptyScan)}, []Kind{KindDependency, KindCommit}},
		{"lost update", []*Transaction{makeCommit(1, 9, 10, appendX), makeCommit(1, 9, 20, makeAppend("x", "", "2"))}, []Kind{KindDependency}},
		{"write cycle", []*Transaction{
			makeCommit(1, 9, 10, appendX, makeAppend("y", y2.Value, "1")), makeCommit(1, 9, 20, appendY, makeAppend("x", x1.Value, "2")),
		}, []Kind{KindDependency}},
		{"long fork", []*Transaction{
			makeCommit(1, 9, 10, appendX), makeCommit(1, 9, 20, appendY), makeScan(1, 9, 15, Scan{}, x1), makeScan(1, 9, 25, Scan{}, y2),
		}, []Kind{KindDependency, KindSnapshot}},
		{"aborted read", []*Transaction{makeUncommitted(1, 9, ResultAborted, appendX), makeGet(1, 9, 15, x1)}, []Kind{KindDependency, KindSnapshot}},
		{"intermediate read", []*Transaction{
			makeCommit(1, 9, 10, appendX, makeAppend("x", x1.Value, "2")), makeGet(1, 9, 15, x1),
		}, []Kind{KindDependency, KindSnapshot, KindLinearizability}},
	})
}

func TestCheckLinearizesSingleKeys(t *testing.T) {
	put := makeCommit(1, 9, 10, makePut("a", "1"))
	runCases(t, []testCase{
		{"reads advance", []*Transaction{put, makeGet(2, 3, 5, Row{Key: "a"}), makeGet(4, 5, 15, makeRow("a", "1", 10))}, nil},
		{"reads regress", []*Transaction{put, makeGet(2, 3, 15, makeRow("a", "1", 10)), makeGet(4, 5, 5, Row{Key: "a"})}, []Kind{KindLinearizability}},
		{"value seen before its invocation", []*Transaction{put, makeGet(0, 0, 15, makeRow("a", "1", 10))}, []Kind{KindLinearizability}},
	})
}
