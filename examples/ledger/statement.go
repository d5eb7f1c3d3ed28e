package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

const (
	// batchLineCount is the number of pending lines at which a consumer commits.
	// With the largest payroll, a batch stays within the 10,000 operations of a transaction.
	batchLineCount = 1000
	// idleCommitInterval keeps the position of an idle consumer within the change retention.
	idleCommitInterval = time.Minute
)

// StatementLine is one change of a balance.
type StatementLine struct {
	Account         string           `json:"account"`
	RequestID       string           `json:"request_id"`
	CommitTimestamp client.Timestamp `json:"commit_timestamp,string"`
	Amount          int64            `json:"amount"`
	// Balance is the balance after the change.
	Balance int64 `json:"balance"`
}

// makeLineKey gives commitTimestamp a fixed width, so that the lines of account sort in commit order.
func makeLineKey(account string, commitTimestamp client.Timestamp) []byte {
	return fmt.Appendf(nil, "%s%s/%020d", statementPrefix, account, commitTimestamp)
}

// GetStatement returns the lines of account that WriteStatements has written, from the
// commit timestamp start on. It reads no earlier line.
func (l *Ledger) GetStatement(ctx context.Context, account string, start client.Timestamp) (lines []StatementLine, err error) {
	if err := validateIDs(account); err != nil {
		return nil, err
	}
	span := client.MakePrefixSpan([]byte(statementPrefix + account + "/"))
	span.Start = makeLineKey(account, start)
	for row, err := range l.DB.Scan(ctx, span, client.ScanOptions{}) {
		if err != nil {
			return nil, err
		}
		var line StatementLine
		if err := json.Unmarshal(row.Value, &line); err != nil {
			return nil, fmt.Errorf("key=%q is not a statement line: %w", row.Key, err)
		}
		lines = append(lines, line)
	}
	return lines, nil
}

// WriteStatements writes one line for each entry up to the timestamp until or, if that is 0,
// until ctx ends. Any number of processes may run it at once, and be killed at any time.
func (l *Ledger) WriteStatements(ctx context.Context, until client.Timestamp) error {
	for {
		consumer := statementConsumer{Ledger: l}
		err := consumer.resumeFromStoredPosition(ctx, until)
		failed, isRejected := errors.AsType[*client.ConditionFailedError](err)
		isPositionStale := isRejected && string(failed.Key) == positionKey
		if !isPositionStale && !isRetryable(err) {
			return err
		}
		l.Logger.Info("the statement consumer restarts", "error", err)
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// statementConsumer is discarded after any error. Only the stored position says what has committed.
type statementConsumer struct {
	*Ledger
	// position is the value of positionKey that this consumer last read or wrote, or 0 if it is absent.
	position     client.Timestamp
	pendingLines []StatementLine
}

func (c *statementConsumer) resumeFromStoredPosition(ctx context.Context, until client.Timestamp) error {
	row, err := c.DB.Get(ctx, []byte(positionKey))
	if err != nil {
		return err
	}
	if row.Exists {
		position, err := strconv.ParseUint(string(row.Value), 10, 64)
		if err != nil {
			return fmt.Errorf("key=%q does not hold a timestamp: %w", row.Key, err)
		}
		c.position = client.Timestamp(position)
		if err := c.consumeFeed(ctx, until); !errors.Is(err, client.ErrHistoryExpired) {
			return err
		}
	}
	if err := c.backfillLines(ctx); err != nil {
		return err
	}
	return c.consumeFeed(ctx, until)
}

func (c *statementConsumer) consumeFeed(ctx context.Context, until client.Timestamp) error {
	if until != 0 && c.position >= until {
		return nil
	}
	spans := []client.Span{client.MakePrefixSpan([]byte(balancePrefix)), client.MakePrefixSpan([]byte(entryPrefix))}
	for event, err := range c.DB.ReadChanges(ctx, client.ChangeOptions{Spans: spans, After: c.position, Until: until}) {
		if err != nil {
			return err
		}
		lines, err := makeLines(event)
		if err != nil {
			return err
		}
		c.pendingLines = append(c.pendingLines, lines...)
		// An event without changes ends each batch of the feed.
		isBatchComplete := len(event.Changes) == 0 && len(c.pendingLines) > 0
		if isBatchComplete || len(c.pendingLines) >= batchLineCount || event.Timestamp.ToTime().Sub(c.position.ToTime()) > idleCommitInterval {
			if err := c.commitLines(ctx, event.Timestamp); err != nil {
				return err
			}
		}
	}
	return c.commitLines(ctx, until)
}

// makeLines needs no read: event is a whole transaction, in which an add appears with its sum.
func makeLines(event client.ChangeEvent) (lines []StatementLine, err error) {
	balances := map[string]int64{}
	// Changes are in key order, so the balances precede the entries.
	for _, change := range event.Changes {
		value, err := parseAmount(client.Row{Key: change.Key, Value: change.Value})
		if err != nil {
			return nil, err
		}
		if account, isBalance := strings.CutPrefix(string(change.Key), balancePrefix); isBalance {
			balances[account] = value
			continue
		}
		account, requestID, _ := strings.Cut(string(change.Key[len(entryPrefix):]), "/")
		lines = append(lines, StatementLine{account, requestID, event.Timestamp, value, balances[account]})
	}
	return lines, nil
}

// commitLines stores the pending lines and position in one transaction, which fails if another consumer
// has advanced the position. So each line is written exactly once, as any other effect added here would be.
func (c *statementConsumer) commitLines(ctx context.Context, position client.Timestamp) error {
	condition := client.CheckValue([]byte(positionKey), fmt.Appendf(nil, "%d", c.position))
	if c.position == 0 {
		condition = client.CheckAbsent([]byte(positionKey))
	}
	operations := []client.Operation{condition, client.Put([]byte(positionKey), fmt.Appendf(nil, "%d", position))}
	for _, line := range c.pendingLines {
		value, err := json.Marshal(line)
		if err != nil {
			return err
		}
		operations = append(operations, client.PutIfAbsent(makeLineKey(line.Account, line.CommitTimestamp), value))
	}
	ctx, cancel := context.WithTimeout(ctx, c.AttemptTimeout)
	defer cancel()
	if _, err := c.DB.CommitBatch(ctx, operations...); err != nil {
		return err
	}
	c.position, c.pendingLines = position, nil
	return nil
}

// backfillLines scans all entries for the lines that the feed cannot deliver: at the first
// start, after a restore, and after an outage of the consumers beyond the change retention.
func (c *statementConsumer) backfillLines(ctx context.Context) error {
	snapshot, err := c.DB.OpenSnapshot(ctx, nil)
	if err != nil {
		return err
	}
	balances, transactions := map[string]int64{}, map[client.Timestamp][]StatementLine{}
	err = scanAmounts(ctx, snapshot, entryPrefix, parseAmount, func(suffix string, amount int64, commitTimestamp client.Timestamp) {
		account, requestID, _ := strings.Cut(suffix, "/")
		if commitTimestamp <= c.position {
			balances[account] += amount
			return
		}
		transactions[commitTimestamp] = append(transactions[commitTimestamp], StatementLine{account, requestID, commitTimestamp, amount, 0})
	})
	if err != nil {
		return err
	}
	c.pendingLines = nil
	for _, commitTimestamp := range slices.Sorted(maps.Keys(transactions)) {
		for _, line := range transactions[commitTimestamp] {
			balances[line.Account] += line.Amount
			line.Balance = balances[line.Account]
			c.pendingLines = append(c.pendingLines, line)
		}
		if len(c.pendingLines) >= batchLineCount {
			if err := c.commitLines(ctx, commitTimestamp); err != nil {
				return err
			}
		}
	}
	return c.commitLines(ctx, max(c.position, snapshot.GetTimestamp()))
}
