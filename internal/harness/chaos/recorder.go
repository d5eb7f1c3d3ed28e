package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

const maxReportedViolationCount = 20

// attempt is a recorded transaction or read.
type attempt struct {
	history.Transaction
	// id is set if the result is committed or ambiguous.
	id client.TransactionID
}

type interval struct{ start, end time.Duration }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

// unboundedEnd is the end of an interval that has not ended.
const unboundedEnd = time.Duration(math.MaxInt64)

// recorder makes client calls and keeps their history. It is safe for concurrent
// use, but one attempt belongs to one goroutine at a time.
type recorder struct {
	origin time.Time
	// majorityLosses belongs to the goroutine that injects faults.
	majorityLosses []majorityLoss
	// feeds is set once the load has ended.
	feeds []*history.Feed
	// isAbandoning is set before the scenario abandons a node, which ends all earlier snapshots.
	isAbandoning atomic.Bool

	mutex          sync.Mutex
	attempts       []*attempt
	violationCount int
	violations     []string
}

func newRecorder() *recorder { return &recorder{origin: time.Now()} }

func (r *recorder) readClock() time.Duration { return time.Since(r.origin) }

func (r *recorder) addViolation(format string, arguments ...any) {
	r.addViolations(1, fmt.Sprintf(format, arguments...))
}

// addViolations takes the descriptions of some of count violations.
func (r *recorder) addViolations(count int, descriptions ...string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.violationCount += count
	r.violations = append(r.violations, descriptions[:min(len(descriptions), maxReportedViolationCount-len(r.violations))]...)
}

func (r *recorder) beginAttempt() *attempt {
	return &attempt{Transaction: history.Transaction{Invoked: r.readClock()}}
}

// endAttempt records the result of a commit, or the error that prevented one.
func (r *recorder) endAttempt(a *attempt, result client.CommitResult, err error) {
	a.Completed = r.readClock()
	if failed, isFailed := errors.AsType[*client.ConditionFailedError](err); isFailed {
		a.Result, a.FailedCondition = history.ResultConditionFailed, convertFailedCondition(failed)
	} else if ambiguous, isAmbiguous := errors.AsType[*client.AmbiguousCommitError](err); isAmbiguous {
		a.Result, a.id = history.ResultAmbiguous, ambiguous.ID
	} else if err == nil {
		a.Result, a.CommitTimestamp, a.id = history.ResultCommitted, history.Timestamp(result.CommitTimestamp), result.TransactionID
		a.Balances, a.MayLackBalances = convertBalances(result.Balances), true
	} else {
		a.Result = history.ResultAborted
		isAbandonedSnapshot := r.isAbandoning.Load() && errors.Is(err, client.ErrHistoryExpired) && strings.Contains(err.Error(), "abandoned_at=")
		if !workload.IsTransient(err) && !errors.Is(err, context.Canceled) && !isAbandonedSnapshot {
			r.addViolation("a valid request failed at %v: %v", a.Completed, err)
		}
		if len(a.Operations)+len(a.Reads) == 0 {
			return // It has no effect and claims nothing.
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.attempts = append(r.attempts, a)
}

// commitBatch records the client's retries as one attempt. If one that was
// reported as failed did commit, the history has an effect too many.
func (r *recorder) commitBatch(ctx context.Context, db *client.DB, operations []history.Operation) (*attempt, error) {
	a := r.beginAttempt()
	a.Operations = operations
	result, err := db.CommitBatch(ctx, convertOperations(operations)...)
	r.endAttempt(a, result, err)
	return a, err
}

// runTransaction runs body once in an interactive transaction and commits it.
func (r *recorder) runTransaction(ctx context.Context, db *client.DB, body func(*attempt, *client.Transaction) error) (result client.CommitResult, err error) {
	a := r.beginAttempt()
	defer func() { r.endAttempt(a, result, err) }()
	txn, err := db.BeginTransaction(ctx)
	if err != nil {
		return result, err
	}
	defer txn.Rollback()
	if err := body(a, txn); err != nil {
		return result, err
	}
	return txn.Commit(ctx)
}

func applyOperations(ctx context.Context, a *attempt, txn *client.Transaction, operations ...history.Operation) error {
	a.Operations = append(a.Operations, operations...)
	return txn.Apply(ctx, convertOperations(operations)...)
}

// recordRead adds a read to the attempt if fetch succeeds. The caller sets the
// fields of read that fetch does not determine.
func (r *recorder) recordRead(a *attempt, read history.Read, fetch func() ([]client.Row, error)) error {
	rows, err := fetch()
	if err == nil {
		read.Completed, read.OperationCount, read.Rows = r.readClock(), len(a.Operations), convertRows(rows)
		a.Reads = append(a.Reads, read)
	}
	return err
}

// getMany is the GetMany method of a client, transaction or snapshot.
type getMany func(context.Context, ...[]byte) ([]client.Row, error)

func (r *recorder) recordGet(ctx context.Context, a *attempt, read history.Read, get getMany, keys []string) error {
	return r.recordRead(a, read, func() ([]client.Row, error) { return get(ctx, convertKeys(keys)...) })
}

func (r *recorder) readKeys(ctx context.Context, db *client.DB, keys []string) error {
	a := r.beginAttempt()
	err := r.recordGet(ctx, a, history.Read{Invoked: a.Invoked}, db.GetMany, keys)
	r.endAttempt(a, client.CommitResult{}, err)
	return err
}

// queryOutcome adds the response of GetOutcome to an attempt that has ended.
func (r *recorder) queryOutcome(ctx context.Context, db *client.DB, a *attempt) (history.Outcome, error) {
	result, err := workload.RetryThroughOutage(ctx, func() (client.OutcomeResult, error) { return db.GetOutcome(ctx, a.id) })
	if err != nil {
		return "", fmt.Errorf("get the outcome of transaction_id=%s: %w", a.id, err)
	}
	outcome := history.Outcome(result.Outcome.String())
	a.Responses = append(a.Responses, history.Response{Completed: r.readClock(), Outcome: outcome, CommitTimestamp: history.Timestamp(result.CommitTimestamp)})
	return outcome, nil
}
