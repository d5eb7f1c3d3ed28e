package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/parakvtest"
)

// hangTimeout only ends a test that would otherwise hang.
const hangTimeout = 2 * time.Minute

// fixture is a ledger in which alice has 100, and bob and shop have nothing.
type fixture struct {
	*Ledger
	t       *testing.T
	ctx     context.Context
	cluster *parakvtest.Cluster
}

func startCluster(t *testing.T) *parakvtest.Cluster {
	// A request then writes to several groups.
	return parakvtest.StartCluster(t, []byte(balancePrefix+"b"), []byte(entryPrefix), []byte(holdPrefix), []byte(requestPrefix))
}

func startFixture(t *testing.T) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, cluster: startCluster(t)}
	f.Ledger = &Ledger{DB: f.cluster.Connect(), AttemptTimeout: 10 * time.Second, Logger: slog.New(slog.DiscardHandler)}
	startTime := time.Now()
	f.GetTime = func() time.Time { return startTime }
	for _, account := range []string{"alice", "bob", "shop"} {
		f.requireNoError(f.OpenAccount(ctx, account))
	}
	f.requireCommit(f.Transfer(ctx, "deposit", ExternalAccount, "alice", 100))
	return f
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) requireCommit(receipt Receipt, err error) Receipt {
	f.t.Helper()
	f.requireNoError(err)
	return receipt
}

// expectError returns a check for the results of a request.
func (f *fixture) expectError(expected error) func(Receipt, error) {
	return func(_ Receipt, err error) {
		f.t.Helper()
		if !errors.Is(err, expected) {
			f.t.Errorf("error=%v, expected %v", err, expected)
		}
	}
}

// requireBalances also requires that the statements and the audit agree with them.
func (f *fixture) requireBalances(expected map[string]int64, expectedHeldAmount int64) {
	f.t.Helper()
	for account, expectedBalance := range expected {
		if balance := f.checkStatement(account); balance != expectedBalance {
			f.t.Errorf("account=%s has balance=%d, expected %d", account, balance, expectedBalance)
		}
	}
	if audit, err := f.RunAudit(f.ctx); err != nil || audit.HeldAmount != expectedHeldAmount {
		f.t.Errorf("audit=%+v error=%v, expected held_amount=%d", audit, err, expectedHeldAmount)
	}
}

// checkStatement requires that the lines of account add up to each running balance, and to the stored balance.
func (f *fixture) checkStatement(account string) (balance int64) {
	f.t.Helper()
	snapshot, err := f.DB.OpenSnapshot(f.ctx, nil)
	f.requireNoError(err)
	f.requireNoError(f.WriteStatements(f.ctx, snapshot.GetTimestamp()))
	lines, err := f.GetStatement(f.ctx, account, 0)
	f.requireNoError(err)
	var total int64
	for _, line := range lines {
		total += line.Amount
		if line.Balance != total || total < 0 {
			f.t.Errorf("line=%+v, expected the non-negative balance %d", line, total)
		}
		if line.CommitTimestamp <= snapshot.GetTimestamp() {
			balance = total
		}
	}
	if stored, err := f.readBalanceAt(f.ctx, account, snapshot.GetTimestamp()); err != nil || stored != balance {
		f.t.Errorf("the lines of account=%s sum to %d, but its balance=%d error=%v", account, balance, stored, err)
	}
	return balance
}

func TestReceiptHasTheBalanceOfTheOriginalCommit(t *testing.T) {
	f := startFixture(t)
	first := f.requireCommit(f.Transfer(f.ctx, "t1", "alice", "bob", 30))
	f.cluster.LoseNextCommitResponse()
	lost := f.requireCommit(f.Transfer(f.ctx, "t2", "alice", "bob", 20))
	repeated := f.requireCommit(f.Transfer(f.ctx, "t1", "alice", "bob", 30))
	for receipt, expected := range map[Receipt]int64{first: 70, lost: 50, repeated: 70} {
		if !receipt.IsBalanceKnown || receipt.Balance != expected {
			t.Errorf("receipt=%+v, expected balance=%d", receipt, expected)
		}
	}
	f.requireBalances(map[string]int64{"alice": 50, "bob": 50}, 0)
}

func TestJournalListsEachCommittedRequestOnce(t *testing.T) {
	f := startFixture(t)
	held := f.requireCommit(f.PlaceHold(f.ctx, "h1", "alice", 10, time.Hour))
	captured := f.requireCommit(f.CaptureHold(f.ctx, "c1", "h1", "shop", 10))
	paid := f.requireCommit(f.Transfer(f.ctx, "t1", "alice", "bob", 10))
	f.requireCommit(f.CaptureHold(f.ctx, "c1", "h1", "shop", 10))
	f.expectError(ErrInsufficientFunds)(f.Transfer(f.ctx, "t2", "alice", "bob", 1000))
	records, err := f.ListRecentRequests(f.ctx, 3)
	f.requireNoError(err)
	expected := []JournalRecord{{"t1", "pay", paid.CommitTimestamp}, {"c1", "capture", captured.CommitTimestamp}, {"h1", "hold", held.CommitTimestamp}}
	if !slices.Equal(records, expected) {
		t.Errorf("records=%+v, expected %+v", records, expected)
	}
}

func TestTransferMovesMoneyOncePerRequestID(t *testing.T) {
	f := startFixture(t)
	original := f.requireCommit(f.Transfer(f.ctx, "t1", "alice", "bob", 100))
	// The original emptied the account.
	if repeated := f.requireCommit(f.Transfer(f.ctx, "t1", "alice", "bob", 100)); repeated != (Receipt{original.CommitTimestamp, true, 0, true}) {
		t.Errorf("receipt=%+v, expected a duplicate of %+v", repeated, original)
	}
	f.expectError(ErrRequestIDReused)(f.Transfer(f.ctx, "t1", "alice", "shop", 100))
	f.expectError(ErrInsufficientFunds)(f.Transfer(f.ctx, "t2", "alice", "bob", 1))
	f.expectError(ErrUnknownAccount)(f.Transfer(f.ctx, "t2", "bob", "nobody", 1))
	f.expectError(ErrInvalidRequest)(f.Transfer(f.ctx, "t2", "alice", "bob", -1))
	f.expectError(ErrInvalidRequest)(f.Transfer(f.ctx, "t2", "bob", "bob", 1))
	f.expectError(ErrInvalidRequest)(f.Transfer(f.ctx, "t2", "bob", "alice/t1", 1))
	f.requireNoError(f.OpenAccount(f.ctx, "bob"))
	f.requireBalances(map[string]int64{"alice": 0, "bob": 100}, 0)
}

// signalWriter reports each write on a channel that may be full.
type signalWriter chan struct{}

func (w signalWriter) Write(data []byte) (int, error) {
	select {
	case w <- struct{}{}:
	default:
	}
	return len(data), nil
}

func TestTransferIsRetriedThroughTheLossOfAMajority(t *testing.T) {
	f := startFixture(t)
	failedAttempts := make(signalWriter, 1)
	f.AttemptTimeout, f.Logger = time.Second, slog.New(slog.NewTextHandler(failedAttempts, nil))
	f.cluster.StopNode(1)
	f.cluster.StopNode(2)
	results := make(chan error, 1)
	go func() {
		_, err := f.Transfer(f.ctx, "t1", "alice", "bob", 30)
		results <- err
	}()
	<-failedAttempts
	f.cluster.RestartNode(1)
	f.cluster.RestartNode(2)
	f.requireNoError(<-results)
	f.requireBalances(map[string]int64{"alice": 70, "bob": 30}, 0)
}

func TestAmbiguousCommitIsRepeatedWithoutMovingMoneyTwice(t *testing.T) {
	f := startFixture(t)
	r := newRequest("t1", "pay")
	operations := append([]client.Operation{client.PutIfAbsent(r.key, r.digest)}, append(makePosting("t1", "alice", -30), makePosting("t1", "bob", 30)...)...)
	var lost client.CommitResult
	receipt := f.requireCommit(f.commitOnce(f.ctx, r, func(ctx context.Context) (client.CommitResult, error) {
		result, err := f.DB.CommitBatch(ctx, operations...)
		if err == nil {
			// The caller never learns of this commit.
			lost = result
			return client.CommitResult{}, &client.AmbiguousCommitError{ID: result.TransactionID}
		}
		return result, err
	}))
	if receipt != (Receipt{CommitTimestamp: lost.CommitTimestamp, IsDuplicate: true}) {
		t.Errorf("receipt=%+v, expected a duplicate of %+v", receipt, lost)
	}
	f.requireBalances(map[string]int64{"alice": 70, "bob": 30}, 0)
}

func TestHoldIsCapturedOrReleasedOnce(t *testing.T) {
	f := startFixture(t)
	f.requireCommit(f.PlaceHold(f.ctx, "h1", "alice", 60, time.Hour))
	f.requireCommit(f.PlaceHold(f.ctx, "h2", "alice", 30, time.Hour))
	f.expectError(ErrInsufficientFunds)(f.Transfer(f.ctx, "t1", "alice", "bob", 11))
	f.expectError(ErrInvalidRequest)(f.CaptureHold(f.ctx, "c0", "h1", "shop", 61))
	f.expectError(ErrUnknownAccount)(f.CaptureHold(f.ctx, "c0", "h1", "nobody", 1))
	f.requireBalances(map[string]int64{"alice": 10}, 90)

	var captures sync.WaitGroup
	var capturedCount atomic.Int32
	for index := range 4 {
		captures.Go(func() {
			receipt, err := f.CaptureHold(f.ctx, fmt.Sprint("c", index+1), "h1", "shop", 45)
			if err == nil {
				capturedCount.Add(1)
			} else {
				f.expectError(ErrUnknownHold)(receipt, err)
			}
		})
	}
	captures.Wait()
	released := f.requireCommit(f.CaptureHold(f.ctx, "release", "h2", "shop", 0))
	if repeated := f.requireCommit(f.CaptureHold(f.ctx, "release", "h2", "shop", 0)); capturedCount.Load() != 1 || repeated != (Receipt{CommitTimestamp: released.CommitTimestamp, IsDuplicate: true}) {
		t.Errorf("captured_count=%d receipt=%+v, expected one capture and a duplicate of %+v", capturedCount.Load(), repeated, released)
	}
	f.requireBalances(map[string]int64{"alice": 55, "shop": 45}, 0)
}

// openPayees opens count accounts, and returns a payroll that pays 2 to each.
func (f *fixture) openPayees(count int) map[string]int64 {
	amounts := map[string]int64{}
	var openings []client.Operation
	for index := range count {
		amounts[fmt.Sprint("employee-", index)] = 2
		openings = append(openings, client.Put(fmt.Append(nil, balancePrefix, "employee-", index), []byte("0")))
	}
	_, err := f.DB.CommitBatch(f.ctx, openings...)
	f.requireNoError(err)
	return amounts
}

func TestLargestPayrollPaysEveryoneOrNobody(t *testing.T) {
	f := startFixture(t)
	amounts := f.openPayees(maxPayeeCount)
	f.expectError(ErrInsufficientFunds)(f.RunPayroll(f.ctx, "p1", "alice", amounts))
	f.requireBalances(map[string]int64{"alice": 100, "employee-0": 0}, 0)

	f.requireCommit(f.Transfer(f.ctx, "t1", ExternalAccount, "alice", 2*maxPayeeCount))
	f.requireCommit(f.RunPayroll(f.ctx, "p1", "alice", amounts))
	if !f.requireCommit(f.RunPayroll(f.ctx, "p1", "alice", amounts)).IsDuplicate {
		t.Error("the second payroll is not a duplicate")
	}
	f.requireBalances(map[string]int64{"alice": 100, "employee-0": 2, "employee-3999": 2}, 0)
}

func TestStatementAndAuditAreConsistentDuringTransfers(t *testing.T) {
	f := startFixture(t)
	var committedCount atomic.Int64
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isStopped.Store(true)
	for worker, accounts := range [][2]string{{"alice", "bob"}, {"bob", "shop"}, {"shop", "alice"}, {"bob", "alice"}} {
		workers.Go(func() {
			for serial := 0; !isStopped.Load(); serial++ {
				receipt, err := f.Transfer(f.ctx, fmt.Sprint(worker, "-", serial), accounts[0], accounts[1], 17)
				if err == nil {
					committedCount.Add(1)
				} else {
					f.expectError(ErrInsufficientFunds)(receipt, err)
				}
			}
		})
	}
	for auditCount := 0; (auditCount < 10 || committedCount.Load() < 200) && !t.Failed(); auditCount++ {
		f.checkStatement("bob")
		f.requireBalances(nil, 0)
	}
}

func TestAuditFindsChangedBalancesAndCreatedMoney(t *testing.T) {
	f := startFixture(t)
	for _, corruption := range []struct {
		operation client.Operation
		expected  string
	}{
		{client.Add([]byte(balancePrefix+"bob"), 5), `account="bob" differs from its entries by 5`},
		{client.Put([]byte(entryPrefix+"bob/forged"), []byte("5")), "sum to 5"},
	} {
		_, err := f.DB.CommitBatch(f.ctx, corruption.operation)
		f.requireNoError(err)
		if _, err := f.RunAudit(f.ctx); !errors.Is(err, ErrUnbalanced) || !strings.Contains(err.Error(), corruption.expected) {
			t.Errorf("error=%v, expected %q", err, corruption.expected)
		}
	}
}

func TestAuditIgnoresTheKeysOfOtherPrograms(t *testing.T) {
	f := startFixture(t)
	_, err := f.DB.CommitBatch(f.ctx, client.Put([]byte("balance/alice"), []byte("70")), client.Put([]byte("request/t1"), nil))
	f.requireNoError(err)
	f.requireCommit(f.Transfer(f.ctx, "t1", "alice", "bob", 10))
	f.requireBalances(map[string]int64{"alice": 90, "bob": 10}, 0)
}

func TestSecondRunOfTheExampleMovesNoMoney(t *testing.T) {
	config := client.Config{Endpoints: startCluster(t).Endpoints}
	var first, second strings.Builder
	if err := errors.Join(runExample(config, &first), runExample(config, &second)); err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(first.String(), "expired:hold-2   +500   1850") || second.String() != strings.ReplaceAll(first.String(), "duplicate=false", "duplicate=true") {
		t.Errorf("the first run printed\n%s\nand the second\n%s", &first, &second)
	}
}
