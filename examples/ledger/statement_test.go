package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

// startConsumer runs WriteStatements on a client of its own. stop requires that it ran until then.
func (f *fixture) startConsumer(attemptTimeout time.Duration) (stop func()) {
	ledger := *f.Ledger
	ledger.DB, ledger.AttemptTimeout = f.cluster.Connect(), attemptTimeout
	ctx, cancel := context.WithCancel(f.ctx)
	results := make(chan error, 1)
	go func() { results <- ledger.WriteStatements(ctx, 0) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-results; !errors.Is(err, context.Canceled) {
			f.t.Errorf("the consumer ended with error=%v, expected a cancellation", err)
		}
	})
	f.t.Cleanup(stop)
	return stop
}

func (f *fixture) waitUntil(isSatisfied func() bool) {
	f.t.Helper()
	for !isSatisfied() {
		f.requireNoError(f.ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
}

// payBob transfers 1 from alice count times, and returns the lines of alice that the receipts imply.
func (f *fixture) payBob(requestIDPrefix string, count int) (lines []StatementLine) {
	f.t.Helper()
	for index := range count {
		requestID := fmt.Sprint(requestIDPrefix, index)
		receipt := f.requireCommit(f.Transfer(f.ctx, requestID, "alice", "bob", 1))
		lines = append(lines, StatementLine{"alice", requestID, receipt.CommitTimestamp, -1, receipt.Balance})
	}
	return lines
}

// waitForLines requires that the statement of alice, from the first expected line on, becomes expected.
func (f *fixture) waitForLines(expected []StatementLine) {
	f.t.Helper()
	var lines []StatementLine
	f.waitUntil(func() bool {
		var err error
		lines, err = f.GetStatement(f.ctx, "alice", expected[0].CommitTimestamp)
		f.requireNoError(err)
		return len(lines) >= len(expected)
	})
	if !slices.Equal(lines, expected) {
		f.t.Fatalf("lines=%+v, expected %+v", lines, expected)
	}
}

func TestRestartedConsumerWritesEachLineOnce(t *testing.T) {
	f := startFixture(t)
	var expected []StatementLine
	for round := range 3 {
		expected = append(expected, f.payBob(fmt.Sprint("stopped-", round, "-"), 5)...)
		stop := f.startConsumer(f.AttemptTimeout)
		f.waitForLines(expected)
		expected = append(expected, f.payBob(fmt.Sprint("running-", round, "-"), 5)...)
		stop()
	}
	f.startConsumer(f.AttemptTimeout)
	f.waitForLines(expected)
	f.requireBalances(map[string]int64{"alice": 70, "bob": 30}, 0)
}

func TestTwoConsumersWriteEachLineOnce(t *testing.T) {
	f := startFixture(t)
	stopFirst := f.startConsumer(f.AttemptTimeout)
	f.startConsumer(f.AttemptTimeout)
	var expected []StatementLine
	for round := range 6 {
		if round == 5 {
			stopFirst()
		}
		expected = append(expected, f.payBob(fmt.Sprint(round, "-"), 5)...)
		f.waitForLines(expected)
	}
	f.requireBalances(map[string]int64{"alice": 70, "bob": 30}, 0)
}

func TestStaleConsumerCannotMoveThePosition(t *testing.T) {
	f := startFixture(t)
	stale := statementConsumer{Ledger: f.Ledger}
	f.requireNoError(stale.backfillLines(f.ctx))
	f.payBob("t", 1)
	f.requireNoError(f.updateStatements(f.ctx))
	if err := stale.commitLines(f.ctx, stale.position+1); !errors.Is(err, client.ErrConditionFailed) {
		t.Errorf("error=%v, expected a failed condition", err)
	}
}

func TestConsumerWritesEachLineOnceAfterALostResponse(t *testing.T) {
	f := startFixture(t)
	f.requireNoError(f.updateStatements(f.ctx))
	expected := f.payBob("before-", 3)
	restarts := make(signalWriter, 1)
	f.Logger = slog.New(slog.NewTextHandler(restarts, nil))
	// The consumer's first commit takes effect, and ends with an ambiguous error.
	unblock := f.cluster.BlockOutcomeQueries()
	f.cluster.LoseNextCommitResponse()
	f.startConsumer(time.Second)
	f.waitUntil(func() bool { return len(restarts) > 0 })
	unblock()
	f.waitForLines(append(expected, f.payBob("after-", 3)...))
	f.requireBalances(map[string]int64{"alice": 94, "bob": 6}, 0)
}

func TestBackfillCarriesBalancesAcrossBatches(t *testing.T) {
	f := startFixture(t)
	f.requireCommit(f.Transfer(f.ctx, "t1", ExternalAccount, "alice", 2*batchLineCount))
	f.requireCommit(f.RunPayroll(f.ctx, "p1", "alice", f.openPayees(batchLineCount)))
	f.payBob("a", 3)
	f.requireBalances(map[string]int64{"alice": 97, "bob": 3, "employee-999": 2}, 0)
}
