package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// auditConcurrency makes the audit a steady reader and not a second benchmark.
const auditConcurrency = 2

// auditBalances reads all balances from one snapshot and logs their summary. It calls
// recordLatency when the snapshot is open, and at the end.
func (r *run) auditBalances(ctx context.Context, db *client.DB, recordLatency func(latencyKind)) error {
	chunk := r.responses.beginSnapshot()
	defer chunk.endRequest()
	readBalances := r.getBalances
	var spans []client.Span
	if r.config.KeyLayout == KeyLayoutText {
		readBalances, spans = r.scanBalances, []client.Span{balanceSpan}
	}
	snapshot, err := RetryThroughOutage(ctx, func() (*client.Snapshot, error) { return db.OpenSnapshot(ctx, spans) })
	if err != nil {
		return fmt.Errorf("open an audit snapshot: %w", err)
	}
	recordLatency(latencyAuditOpen)
	result := auditSnapshot{timestamp: snapshot.GetTimestamp()}
	err = readBalances(client.MarkBackground(ctx), snapshot, func(owner account, row client.Row) {
		balance, err := parseBalance(owner, row)
		if err != nil {
			r.violations.addViolation("the snapshot at timestamp=%d: %v", result.timestamp, err)
		}
		result.summary.addAmount(owner, balance)
	})
	if errors.Is(err, client.ErrHistoryExpired) {
		// The run fails, but its other checks still have a result.
		r.violations.addViolation("the audit did not finish within the history retention: %v", err)
		return nil
	}
	if err != nil {
		return fmt.Errorf("read the audit snapshot at timestamp=%d: %w", result.timestamp, err)
	}
	recordLatency(latencyAudit)
	chunk.addSnapshot(result)
	return nil
}

// getBalances uses point reads, because binary keys put the balances among all other rows.
func (r *run) getBalances(ctx context.Context, snapshot *client.Snapshot, visit func(account, client.Row)) error {
	var mutex sync.Mutex
	return ProcessBatches(ctx, r.balanceIDs, readBatchSize, auditConcurrency, func(ctx context.Context, ids []keyID) error {
		rows, err := r.ledger.readRows(ctx, snapshot.GetMany, ids)
		mutex.Lock()
		defer mutex.Unlock()
		for index, row := range rows {
			visit(ids[index].getAccount(), row)
		}
		return err
	})
}

// balanceSpan holds the balances of all runs with KeyLayoutText.
var balanceSpan = client.MakePrefixSpan([]byte(tablePrefixes[tableBalance]))

// scanBalances resumes after the last row if a page fails.
func (r *run) scanBalances(ctx context.Context, snapshot *client.Snapshot, visit func(account, client.Row)) error {
	var lastKey []byte
	_, err := RetryThroughOutage(ctx, func() (struct{}, error) {
		span := balanceSpan
		if lastKey != nil {
			span.Start = kv.NextKey(lastKey)
		}
		for row, err := range snapshot.Scan(ctx, span, client.ScanOptions{}) {
			if err != nil {
				return struct{}{}, err
			}
			lastKey = row.Key
			if id, isOwn := r.ledger.parseKey(row.Key); isOwn {
				visit(id.getAccount(), row)
			}
		}
		return struct{}{}, nil
	})
	return err
}
