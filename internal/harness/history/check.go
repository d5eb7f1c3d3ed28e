package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// maxReportedViolationCount limits the violations of one kind in a Report,
// because one wrong write makes every later read of its key wrong.
const maxReportedViolationCount = 10

// Kind names the guarantee that a Violation breaks.
type Kind string

// The kinds of violation.
const (
	// KindMalformed is a history that breaks the rules of its own types.
	KindMalformed Kind = "malformed"
	// KindOutcome is a contradiction between responses, or a premature expiry.
	KindOutcome Kind = "outcome"
	// KindAmbiguity is an ambiguous result without lost contact.
	KindAmbiguity Kind = "ambiguity"
	// KindTimestamp is a commit timestamp that is zero or not unique.
	KindTimestamp Kind = "timestamp"
	// KindCommit is a commit whose reads or conditions are false at its timestamp.
	KindCommit Kind = "commit"
	// KindSnapshot is a set of reads that differs from the state at its timestamp.
	KindSnapshot Kind = "snapshot"
	// KindCondition is a reported failure that is not the first at its timestamp.
	KindCondition Kind = "condition"
	// KindFreshness is an access that precedes a write acknowledged before it began.
	KindFreshness Kind = "freshness"
	// KindBalance is a value that the committed adds cannot produce.
	KindBalance Kind = "balance"
	// KindDependency is a dependency cycle, or a list that no transaction committed.
	KindDependency Kind = "dependency"
	// KindLinearizability is a key whose reads and writes have no linearization.
	KindLinearizability Kind = "linearizability"
	// KindFeed is a change feed that differs from the committed transactions.
	KindFeed Kind = "feed"
	// KindDeletion is a row that an expiry rule or a span deletion has wrongly deleted or kept.
	KindDeletion Kind = "deletion"
)

// Violation is one broken guarantee.
type Violation struct {
	Kind Kind
	// TransactionIndex is an index in History.Transactions, or -1 for a transaction that only a feed has.
	TransactionIndex int
	Message          string
}

func (v Violation) Error() string {
	return fmt.Sprintf("%s violation in transaction=%d: %s", v.Kind, v.TransactionIndex, v.Message)
}

// Report is the result of Check.
type Report struct {
	// Violations holds the first few of each kind, and ViolationCount counts all.
	Violations     []Violation
	ViolationCount int
	// CommittedCount counts the committed transactions that wrote.
	CommittedCount int
	// InferredCount counts those of them whose commit only a read revealed.
	InferredCount int
	// LinearizedKeyCount counts the keys on which Porcupine reached a result.
	LinearizedKeyCount int
}

// JoinViolations returns the reported violations as one error, or nil.
func (r *Report) JoinViolations() error {
	violations := make([]error, len(r.Violations))
	for index, violation := range r.Violations {
		violations[index] = violation
	}
	return errors.Join(violations...)
}

// transaction is a Transaction with the outcome that the whole history implies.
type transaction struct {
	*Transaction
	index int
	// operationKeys holds the key index of each operation.
	operationKeys []int
	reads         []indexedRead
	hasWrites     bool
	committed     bool
	// timestamp and acknowledged are set if committed is. acknowledged is when a
	// client first learned of the commit.
	timestamp    Timestamp
	acknowledged time.Duration
}

type checker struct {
	transactions []*transaction
	// writers are the committed transactions that wrote, in timestamp order.
	writers      []*transaction
	keys         *keyIndex
	report       Report
	countsByKind map[Kind]int
}

// Check runs every check on the history.
func Check(history History) *Report {
	c := &checker{countsByKind: map[Kind]int{}}
	for index, recorded := range history.Transactions {
		t := &transaction{Transaction: recorded.fillReadTimestamps(), index: index}
		t.hasWrites = slices.ContainsFunc(t.Operations, Operation.isWrite)
		if problem := recorded.describeMalformation(); problem != "" {
			c.addViolation(KindMalformed, t, "%s", problem)
			continue
		}
		c.transactions = append(c.transactions, t)
	}
	c.keys = newKeyIndex(c.transactions)
	c.resolveOutcomes(history.OutcomeRetention)
	c.runConcurrently((*checker).checkReplay, (*checker).checkFreshness, (*checker).checkBalances, (*checker).checkDependencies, (*checker).checkLinearizability)
	for _, feed := range history.Feeds {
		c.checkFeed(feed)
	}
	if slices.ContainsFunc(c.writers, func(t *transaction) bool { return t.DeletionCause != 0 }) {
		c.checkDeletions(history.DeletionPermits)
	}
	for _, promise := range history.DeletionPromises {
		c.checkDeletionPromise(promise)
	}
	return &c.report
}

// runConcurrently requires checks that change only their report, and report different kinds
// of violation. It adds their reports in order, so the result does not depend on scheduling.
func (c *checker) runConcurrently(checks ...func(*checker)) {
	copies := make([]checker, len(checks))
	var group sync.WaitGroup
	for index, check := range checks {
		copies[index] = checker{transactions: c.transactions, writers: c.writers, keys: c.keys, countsByKind: map[Kind]int{}}
		group.Go(func() { check(&copies[index]) })
	}
	group.Wait()
	for _, finished := range copies {
		c.report.Violations = append(c.report.Violations, finished.report.Violations...)
		c.report.ViolationCount += finished.report.ViolationCount
		c.report.LinearizedKeyCount += finished.report.LinearizedKeyCount
	}
}

func (c *checker) addViolation(kind Kind, t *transaction, format string, arguments ...any) {
	c.report.ViolationCount++
	c.countsByKind[kind]++
	if c.countsByKind[kind] <= maxReportedViolationCount {
		c.report.Violations = append(c.report.Violations, Violation{kind, t.index, fmt.Sprintf(format, arguments...)})
	}
}

// fillReadTimestamps returns t, or a copy in which omitted read timestamps are set.
func (t *Transaction) fillReadTimestamps() *Transaction {
	if !slices.ContainsFunc(t.Reads, func(read Read) bool { return read.Timestamp == 0 }) {
		return t
	}
	filled := *t
	filled.Reads = slices.Clone(t.Reads)
	var highest Timestamp
	for index, read := range t.Reads {
		highest = max(highest, read.Timestamp)
		for _, row := range read.Rows {
			highest = max(highest, row.CommitTimestamp)
		}
		filled.Reads[index].Timestamp = cmp.Or(read.Timestamp, highest)
	}
	return &filled
}

func (t *Transaction) describeMalformation() string {
	if t.Completed < t.Invoked {
		return fmt.Sprintf("completed=%v is before invoked=%v", t.Completed, t.Invoked)
	}
	if (t.Result == ResultConditionFailed) != (t.FailedCondition != nil) {
		return "FailedCondition must be set exactly if Result is ResultConditionFailed"
	}
	if failed := t.FailedCondition; failed != nil && (failed.OperationIndex < 0 || failed.OperationIndex >= len(t.Operations)) {
		return fmt.Sprintf("operation_index=%d is outside operation_count=%d", failed.OperationIndex, len(t.Operations))
	}
	operationCount := 0
	for index, read := range t.Reads {
		if read.OperationCount < operationCount || read.OperationCount > len(t.Operations) {
			return fmt.Sprintf("read=%d has operation_count=%d, expected %d to %d", index, read.OperationCount, operationCount, len(t.Operations))
		}
		operationCount = read.OperationCount
	}
	return ""
}
