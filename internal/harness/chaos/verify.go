package chaos

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

const (
	finalReadBatchSize = 500
	finalConcurrency   = 32
	outcomeConcurrency = 32
	// outcomeSampleCount is the number of acknowledged commits whose outcome is queried.
	outcomeSampleCount = 200
)

// verifyRun heals the cluster and checks the history. The cluster must release
// its locks before any query or read could prompt it to.
func (r *run) verifyRun(ctx context.Context) error {
	err := r.healCluster(ctx)
	if err == nil {
		var totals nodeTotals
		totals, err = r.waitUntilConverged(ctx)
		r.report.UnresolvedCount = max(totals.recordCount, min(totals.lockCount, 1))
	}
	if err != nil {
		r.addViolation("the healed cluster did not converge: %v", err)
	}
	if !r.config.IsMachineBusy {
		r.checkAvailability()
	}
	r.reportStage("checking the history")
	checkStart := time.Now()
	err = runSteps(func() error { return r.queryFinalOutcomes(ctx) }, func() error { return r.readFinalState(ctx, r.clients) },
		func() error { return r.finishFeed(ctx) })
	if err == nil {
		r.report.CommittedCount = r.checkHistory(r.config.getOutcomeRetention())
		r.report.CheckedTransactionCount = len(r.attempts)
	}
	r.report.CheckSeconds = time.Since(checkStart).Seconds()
	r.verifyReplicas(ctx)
	return err
}

// queryFinalOutcomes asks about every ambiguous commit and a sample of the others.
func (r *run) queryFinalOutcomes(ctx context.Context) error {
	var ambiguous, committed []*attempt
	for _, a := range r.attempts {
		if a.Result == history.ResultAmbiguous {
			ambiguous = append(ambiguous, a)
		} else if a.id != nil {
			committed = append(committed, a)
		}
	}
	r.random.Shuffle(len(committed), func(left, right int) { committed[left], committed[right] = committed[right], committed[left] })
	_, err := r.queryOutcomes(ctx, r.clients, slices.Concat(ambiguous, committed[:min(len(committed), outcomeSampleCount)]))
	r.report.AmbiguousCount = len(ambiguous)
	for _, a := range ambiguous {
		if len(a.Responses) == 0 {
			r.report.UnresolvedCount++
			r.addViolation("transaction_id=%s has no final outcome", a.id)
		}
	}
	return err
}

// queryOutcomes records the outcome of each attempt and counts the responses.
func (r *recorder) queryOutcomes(ctx context.Context, clients clientSet, attempts []*attempt) (map[history.Outcome]int, error) {
	var mutex sync.Mutex
	var sequence atomic.Int64
	counts := map[history.Outcome]int{}
	return counts, workload.ProcessBatches(ctx, attempts, 1, outcomeConcurrency, func(ctx context.Context, batch []*attempt) error {
		outcome, err := r.queryOutcome(ctx, clients.getClient(int(sequence.Add(1))), batch[0])
		mutex.Lock()
		defer mutex.Unlock()
		counts[outcome]++
		return err
	})
}

// readFinalState reads every key that any attempt wrote, whatever its result.
func (r *recorder) readFinalState(ctx context.Context, clients clientSet) error {
	var keys []string
	for _, a := range r.attempts {
		keys = append(keys, listKeys(a.Operations)...)
	}
	slices.Sort(keys)
	var sequence atomic.Int64
	return workload.ProcessBatches(ctx, slices.Compact(keys), finalReadBatchSize, finalConcurrency, func(ctx context.Context, batch []string) error {
		db := clients.getClient(int(sequence.Add(1)))
		if _, err := workload.RetryThroughOutage(ctx, func() (struct{}, error) { return struct{}{}, r.readKeys(ctx, db, batch) }); err != nil {
			return fmt.Errorf("read the final state: %w", err)
		}
		return nil
	})
}

// checkHistory adds the violations in the history, and returns the number of
// committed transactions that wrote.
func (r *recorder) checkHistory(outcomeRetention time.Duration) int {
	recorded := history.History{OutcomeRetention: outcomeRetention, Feeds: r.feeds}
	for _, a := range r.attempts {
		a.LostContact = a.LostContact || (a.Result == history.ResultAmbiguous && r.hasLostMajority(a))
		recorded.Transactions = append(recorded.Transactions, &a.Transaction)
	}
	report := history.Check(recorded)
	var descriptions []string
	for _, violation := range report.Violations {
		descriptions = append(descriptions, violation.Error())
	}
	r.addViolations(report.ViolationCount, descriptions...)
	return report.CommittedCount
}
