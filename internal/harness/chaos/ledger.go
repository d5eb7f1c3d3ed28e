package chaos

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
)

const (
	loadAccountCount = 10_000
	// accountSkew is the Zipf exponent of the accounts.
	accountSkew = 1.01
	// One account in nearlyEmptyInterval is nearly empty, so that debits fail.
	nearlyEmptyInterval = 20
	initialBalance      = 1_000_000_000
	nearlyEmptyBalance  = 100
	maxAmount           = 100
	// A transfer writes an idempotency key, two balances and 1 to 9 more rows.
	maxAuditRowCount = 9
	openingBatchSize = 500
)

// ledger derives the operations of transfers. Unlike the benchmark's, each value
// names its attempt, so a read reveals whether an ambiguous one committed.
type ledger struct {
	keySpace
	accountCount int
	// isAlwaysFunded leaves out the nearly empty accounts.
	isAlwaysFunded bool
	// returnsBalances makes every fourth transfer ask for the new balance of its source.
	returnsBalances bool
}

func (l ledger) formatAccountKey(number int) string { return l.formatKey("account/%d", number) }

func (l ledger) sampleAccountKey(random *rand.Rand) string {
	return l.formatAccountKey(int(rand.NewZipf(random, accountSkew, 1, uint64(l.accountCount-1)).Uint64()))
}

// generateTransfer returns a duplicate if transferNumber was used before.
func (l ledger) generateTransfer(random *rand.Rand, attemptNumber, transferNumber int) []history.Operation {
	value, amount := "attempt-"+strconv.Itoa(attemptNumber), 1+random.Int64N(maxAmount)
	operations := []history.Operation{
		{Type: history.OperationPutIfAbsent, Key: l.formatKey("idempotency/%d", transferNumber), Value: value},
		{Type: history.OperationAdd, Key: l.sampleAccountKey(random), Delta: -amount, WithResult: l.returnsBalances && attemptNumber%4 == 0},
		{Type: history.OperationAdd, Key: l.sampleAccountKey(random), Delta: amount},
	}
	for row := range 1 + random.IntN(maxAuditRowCount) {
		operations = append(operations, history.Operation{Type: history.OperationPutIfAbsent, Key: l.formatKey("audit/%d/%d", attemptNumber, row), Value: value})
	}
	return operations
}

func (r *run) openAccounts(ctx context.Context, l ledger) error {
	r.reportStage("opening accounts")
	return l.openAccounts(ctx, r.recorder, r.clients.getClient(0))
}

func (l ledger) openAccounts(ctx context.Context, r *recorder, db *client.DB) error {
	operations := make([]history.Operation, l.accountCount)
	for number := range operations {
		balance := initialBalance
		if !l.isAlwaysFunded && number%nearlyEmptyInterval == nearlyEmptyInterval-1 {
			balance = nearlyEmptyBalance
		}
		operations[number] = history.Operation{Type: history.OperationPut, Key: l.formatAccountKey(number), Value: strconv.Itoa(balance)}
	}
	slices.SortFunc(operations, func(left, right history.Operation) int { return cmp.Compare(left.Key, right.Key) })
	for batch := range slices.Chunk(operations, openingBatchSize) {
		if _, err := r.commitBatch(ctx, db, batch); err != nil {
			return fmt.Errorf("open accounts: %w", err)
		}
	}
	return nil
}
