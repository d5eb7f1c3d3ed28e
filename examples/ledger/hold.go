package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/lemonfield-pay/parakv/client"
)

// hold is the value of a key under holdPrefix.
type hold struct {
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
}

func parseHold(row client.Row) (h hold, err error) {
	if err := json.Unmarshal(row.Value, &h); err != nil {
		return h, fmt.Errorf("key=%q is not a hold: %w", row.Key, err)
	}
	return h, nil
}

// PlaceHold takes amount out of the available balance of account until
// CaptureHold. requestID is also the ID of the hold.
func (l *Ledger) PlaceHold(ctx context.Context, requestID, account string, amount int64) (Receipt, error) {
	value, err := json.Marshal(hold{account, amount})
	if err := cmp.Or(err, validateIDs(requestID, account), validateAmount(amount, 1)); err != nil {
		return Receipt{}, err
	}
	operations := append(makePosting(requestID, account, -amount), client.Put([]byte(holdPrefix+requestID), value))
	return l.commitBatchOnce(ctx, newRequest(requestID, "hold", account, amount), operations)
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
				capture, err := makeCapture(requestID, rows[1], payee, amount)
				if err != nil {
					return err
				}
				operations = append(operations, capture...)
			}
			return txn.Apply(ctx, operations...)
		})
	})
}

func makeCapture(requestID string, holdRow client.Row, payee string, amount int64) ([]client.Operation, error) {
	if !holdRow.Exists {
		return nil, fmt.Errorf("%w: key=%q", ErrUnknownHold, holdRow.Key)
	}
	h, err := parseHold(holdRow)
	if err != nil {
		return nil, err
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
