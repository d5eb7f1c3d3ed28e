package history

import (
	"math"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestCheckRejectsEveryWrongDeletion(t *testing.T) {
	const (
		expiry      = parakvv1.DeletionCause_DELETION_CAUSE_EXPIRY
		millisecond = Timestamp(1000) << parakvv1.TimestampNodeBits
	)
	makeCommit := func(milliseconds Timestamp, operation Operation) *Transaction {
		return &Transaction{Result: ResultCommitted, CommitTimestamp: milliseconds * millisecond, Operations: []Operation{operation}}
	}
	addCommit := func(milliseconds Timestamp, operation Operation) func(*History) {
		return func(h *History) { h.Transactions = append(h.Transactions, makeCommit(milliseconds, operation)) }
	}
	for name, injectError := range map[string]func(h *History){
		"none":                      func(*History) {},
		"early":                     func(h *History) { h.DeletionPermits[0].MinAge += time.Microsecond },
		"after a put":               addCommit(15, Operation{Type: OperationPut, Key: "a/1", Value: "6"}),
		"after an add":              addCommit(15, Operation{Type: OperationAdd, Key: "a/1", Delta: 1}),
		"of an absent key":          addCommit(15, Operation{Type: OperationDelete, Key: "a/1"}),
		"outside the prefix":        func(h *History) { h.DeletionPermits[0].Prefix = "b/" },
		"after the rule has ended":  func(h *History) { h.DeletionPermits[0].Before = 10 * millisecond },
		"with another cause":        func(h *History) { h.DeletionPermits[0].Cause = parakvv1.DeletionCause_DELETION_CAUSE_DELETE_SPAN },
		"omitting a row":            addCommit(5, Operation{Type: OperationPut, Key: "a/2"}),
		"later than it was claimed": func(h *History) { h.DeletionPromises[0].FinishedAt-- },
	} {
		deletion := makeCommit(20, Operation{Type: OperationDelete, Key: "a/1"})
		deletion.DeletionCause = expiry
		recorded := History{
			Transactions:     []*Transaction{makeCommit(10, Operation{Type: OperationPut, Key: "a/1", Value: "5"}), deletion},
			DeletionPermits:  []*DeletionPermit{{Cause: expiry, Prefix: "a/", Before: math.MaxUint64, MinAge: 10 * time.Millisecond}},
			DeletionPromises: []DeletionPromise{{Prefix: "a/", Before: 11 * millisecond, FinishedAt: 20 * millisecond}},
		}
		injectError(&recorded)
		violations := Check(recorded).Violations
		isRejected := slices.ContainsFunc(violations, func(v Violation) bool { return v.Kind == KindDeletion })
		if isRejected == (name == "none") {
			t.Errorf("injected_error=%q has violations=%v", name, violations)
		}
	}
}
