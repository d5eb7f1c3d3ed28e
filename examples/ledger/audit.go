package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/lemonfield-pay/parakv/client"
)

// ErrUnbalanced is the result of an audit that finds money created or lost.
var ErrUnbalanced = errors.New("the ledger does not balance")

// Audit summarizes a ledger that balances.
type Audit struct {
	AccountCount, EntryCount int
	HeldAmount               int64
}

// RunAudit checks that every balance equals the sum of its entries, and that all
// balances and holds sum to zero. Its snapshot blocks no writer.
func (l *Ledger) RunAudit(ctx context.Context) (audit Audit, err error) {
	var spans []client.Span
	for _, prefix := range []string{balancePrefix, entryPrefix, holdPrefix} {
		spans = append(spans, client.MakePrefixSpan([]byte(prefix)))
	}
	snapshot, err := l.DB.OpenSnapshot(ctx, spans)
	if err != nil {
		return audit, err
	}
	var balanceTotal int64
	differences := map[string]int64{}
	err = errors.Join(
		scanAmounts(ctx, snapshot, balancePrefix, parseAmount, func(account string, balance int64, _ client.Timestamp) {
			audit.AccountCount++
			balanceTotal += balance
			differences[account] += balance
		}),
		scanAmounts(ctx, snapshot, entryPrefix, parseAmount, func(suffix string, amount int64, _ client.Timestamp) {
			account, _, _ := strings.Cut(suffix, "/")
			audit.EntryCount++
			differences[account] -= amount
		}),
		scanAmounts(ctx, snapshot, holdPrefix, parseHeldAmount, func(_ string, amount int64, _ client.Timestamp) { audit.HeldAmount += amount }),
	)
	if err != nil {
		return audit, err
	}
	for account, difference := range differences {
		if difference != 0 {
			return audit, fmt.Errorf("%w: the balance of account=%q differs from its entries by %d", ErrUnbalanced, account, difference)
		}
	}
	if total := balanceTotal + audit.HeldAmount; total != 0 {
		return audit, fmt.Errorf("%w: balances and holds sum to %d, expected 0", ErrUnbalanced, total)
	}
	return audit, nil
}

// scanAmounts calls visit for each key under prefix, with the rest of the key.
func scanAmounts(ctx context.Context, snapshot *client.Snapshot, prefix string, parse func(client.Row) (int64, error),
	visit func(suffix string, amount int64, commitTimestamp client.Timestamp),
) error {
	for row, err := range snapshot.Scan(ctx, client.MakePrefixSpan([]byte(prefix)), client.ScanOptions{}) {
		if err != nil {
			return err
		}
		amount, err := parse(row)
		if err != nil {
			return err
		}
		visit(string(row.Key[len(prefix):]), amount, row.CommitTimestamp)
	}
	return nil
}

func parseAmount(row client.Row) (int64, error) {
	amount, err := strconv.ParseInt(string(row.Value), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("key=%q does not hold an integer", row.Key)
	}
	return amount, nil
}

func parseHeldAmount(row client.Row) (int64, error) {
	h, err := parseHold(row)
	return h.Amount, err
}
