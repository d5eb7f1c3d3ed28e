package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

// hold is the value of a key under holdPrefix.
type hold struct {
	Account  string    `json:"account"`
	Amount   int64     `json:"amount"`
	Deadline time.Time `json:"deadline"`
}

func parseHold(row client.Row) (h hold, err error) {
	if err := json.Unmarshal(row.Value, &h); err != nil {
		return h, fmt.Errorf("key=%q is not a hold: %w", row.Key, err)
	}
	return h, nil
}

// PlaceHold takes amount out of the available balance of account until
// CaptureHold, or until lifetime has passed. requestID is also the ID of the hold.
func (l *Ledger) PlaceHold(ctx context.Context, requestID, account string, amount int64, lifetime time.Duration) (Receipt, error) {
	value, err := json.Marshal(hold{account, amount, l.GetTime().Add(lifetime)})
	if err := cmp.Or(err, validateIDs(requestID, account), validateAmount(amount, 1)); err != nil {
		return Receipt{}, err
	}
	if lifetime <= 0 {
		return Receipt{}, fmt.Errorf("%w: lifetime=%v must be positive", ErrInvalidRequest, lifetime)
	}
	// A hold can outlive the row of its request ID, and must never be overwritten.
	operations := append(makePosting(requestID, account, -amount), client.PutIfAbsent([]byte(holdPrefix+requestID), value))
	return l.commitDebitOnce(ctx, newRequest(requestID, "hold", account, amount, lifetime), account, operations)
}

// ReleaseExpiredHolds returns the money of each hold past its deadline. Call it periodically,
// from any number of processes; the next call completes a failed one. It scans only open holds.
//
// An expiry rule cannot do this: the hold's deletion and the refund must be one transaction.
func (l *Ledger) ReleaseExpiredHolds(ctx context.Context) error {
	for row, err := range l.DB.Scan(ctx, client.MakePrefixSpan([]byte(holdPrefix)), client.ScanOptions{}) {
		if err != nil {
			return err
		}
		h, err := parseHold(row)
		if err != nil {
			return err
		}
		if l.GetTime().Before(h.Deadline) {
			continue
		}
		// No caller's request ID has a colon.
		refund := makePosting("expired:"+string(row.Key[len(holdPrefix):]), h.Account, h.Amount)
		_, err = l.DB.CommitBatch(ctx, append([]client.Operation{client.CheckValue(row.Key, row.Value), client.Delete(row.Key)}, refund...)...)
		if failed, isRejected := errors.AsType[*client.ConditionFailedError](err); isRejected && failed.OperationIndex == 0 {
			// A capture or another release has committed first.
			continue
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CaptureHold pays amount of a hold to payee and returns the rest to the hold's
// account. An amount of 0 releases the hold. The writes depend on a read, so this
// is an interactive transaction.
func (l *Ledger) CaptureHold(ctx context.Context, requestID, holdID, payee string, amount int64) (Receipt, error) {
	if err := cmp.Or(validateIDs(requestID, holdID, payee), validateAmount(amount, 0)); err != nil {
		return Receipt{}, err
	}
	r, holdKey := newRequest(requestID, "capture", holdID, payee, amount), []byte(holdPrefix+holdID)
	return l.commitOnce(ctx, r, func(ctx context.Context) (client.CommitResult, error) {
		return l.DB.RunTransaction(ctx, func(txn *client.Transaction) error {
			rows, err := txn.GetManyForUpdate(ctx, r.key, holdKey)
			if err != nil {
				return err
			}
			operations := []client.Operation{client.PutIfAbsent(r.key, r.digest), r.journalWrite}
			// A duplicate finds its hold gone. The condition alone then reports it.
			if !rows[0].Exists {
				capture, err := l.makeCapture(requestID, rows[1], payee, amount)
				if err != nil {
					return err
				}
				operations = append(operations, capture...)
			}
			return txn.Apply(ctx, operations...)
		})
	})
}

func (l *Ledger) makeCapture(requestID string, holdRow client.Row, payee string, amount int64) ([]client.Operation, error) {
	if !holdRow.Exists {
		return nil, fmt.Errorf("%w: key=%q", ErrUnknownHold, holdRow.Key)
	}
	h, err := parseHold(holdRow)
	if err != nil {
		return nil, err
	}
	if !l.GetTime().Before(h.Deadline) {
		return nil, fmt.Errorf("%w: key=%q deadline=%v", ErrUnknownHold, holdRow.Key, h.Deadline)
	}
	if amount > h.Amount || payee == h.Account {
		return nil, fmt.Errorf("%w: amount=%d exceeds the hold, or payee=%q owns it", ErrInvalidRequest, amount, payee)
	}
	operations := []client.Operation{client.Delete(holdRow.Key)}
	if amount > 0 {
		operations = append(operations, makePosting(requestID, payee, amount)...)
	}
	if amount < h.Amount {
		operations = append(operations, makePosting(requestID, h.Account, h.Amount-amount)...)
	}
	return operations, nil
}
