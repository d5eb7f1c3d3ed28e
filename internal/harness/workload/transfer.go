package workload

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

// The positions of a batch's conditions. The idempotency key is first, so that
// a duplicate is never reported as insufficient funds.
const (
	idempotencyOperationIndex = 0
	debitOperationIndex       = 1
)

// rejectionError is a transfer that the ledger's rules reject.
type rejectionError struct{ response }

func (e rejectionError) Error() string { return "transfer rejected: " + e.outcome.String() }

// submission sends one transfer. Its buffers are reused, because the client
// keeps no reference to the arguments of a call.
type submission struct {
	ledger     *ledger
	transfer   transfer
	buffer     []byte
	rowIDs     []keyID
	operations []client.Operation
	// commitStart is the time of the last commit call.
	commitStart time.Time
	// returnsBalance is Config.ReturnBalances.
	returnsBalance bool
}

var submissionPool = sync.Pool{New: func() any { return new(submission) }}

func (s *submission) resetBuffers() {
	s.buffer, s.operations = s.buffer[:0], s.operations[:0]
}

// claimBytes returns the bytes that were appended to s.buffer to make extended.
func (s *submission) claimBytes(extended []byte) []byte {
	start := len(s.buffer)
	s.buffer = extended
	return extended[start:len(extended):len(extended)]
}

func (s *submission) makeKey(id keyID) []byte { return s.claimBytes(s.ledger.appendKey(s.buffer, id)) }

func (s *submission) makeBalanceKey(owner account) []byte { return s.makeKey(makeBalanceID(owner)) }

func (s *submission) formatBalance(balance int64) []byte {
	return s.claimBytes(strconv.AppendInt(s.buffer, balance, 10))
}

// listOperations returns the transfer's 4 to 12 writes. insert creates a row.
func (s *submission) listOperations(insert func(key, value []byte) client.Operation, debit, credit client.Operation) []client.Operation {
	s.operations = appendOperations(s.operations, s, insert, client.Add, debit, credit)
	return s.operations
}

func appendOperations[T any](operations []T, s *submission, insert func(key, value []byte) T, add func(key []byte, delta int64) T, debit, credit T) []T {
	s.rowIDs = s.ledger.appendRowIDs(s.rowIDs[:0], s.transfer.transferTerms)
	for _, id := range s.rowIDs {
		operations = append(operations, insert(s.makeKey(id), s.claimBytes(s.ledger.appendRowValue(s.buffer, id))))
		if id.getRow() == rowIdempotency {
			operations = append(operations, debit, credit)
		}
	}
	if s.ledger.feeAccountCount > 0 {
		operations = append(operations, add(s.makeBalanceKey(s.transfer.feeAccount), s.transfer.fee))
	}
	return operations
}

// commitBatch sends the whole transfer in one request.
func (s *submission) commitBatch(ctx context.Context, db *client.DB) (client.CommitResult, error) {
	s.resetBuffers()
	debit := client.Add(s.makeBalanceKey(s.transfer.source), -s.transfer.getDebit())
	if s.returnsBalance {
		debit = debit.WithResult()
	}
	operations := s.listOperations(client.PutIfAbsent, debit, client.Add(s.makeBalanceKey(s.transfer.target), s.transfer.amount))
	s.commitStart = time.Now()
	result, err := db.CommitBatch(ctx, operations...)
	if failed, ok := errors.AsType[*client.ConditionFailedError](err); ok {
		err = convertFailedCondition(failed)
	}
	return result, err
}

// convertFailedCondition returns a rejectionError if the ledger's rules explain failed.
func convertFailedCondition(failed *client.ConditionFailedError) error {
	switch {
	case failed.OperationIndex == idempotencyOperationIndex && failed.Failure == client.FailureKeyExists:
		return rejectionError{response{failed.ReadTimestamp, outcomeDuplicate}}
	case failed.OperationIndex == debitOperationIndex && failed.Failure == client.FailureBelowMinimum:
		return rejectionError{response{failed.ReadTimestamp, outcomeInsufficientFunds}}
	default:
		return failed
	}
}

// makeResponse converts the result of a commit. It returns err only if the response does not describe it.
func (s *submission) makeResponse(result client.CommitResult, err error) (response, error) {
	if rejection, isRejection := errors.AsType[rejectionError](err); isRejection {
		return rejection.response, nil
	}
	if err != nil {
		return response{outcome: outcomeFailed}, err
	}
	return response{result.CommitTimestamp, outcomeCommitted}, nil
}

// commitInteractively reads the idempotency key and both balances, then writes
// and commits without a pause.
func (s *submission) commitInteractively(ctx context.Context, db *client.DB) (client.CommitResult, error) {
	t := &s.transfer
	return db.RunTransaction(ctx, func(txn *client.Transaction) error {
		s.resetBuffers()
		sourceKey, targetKey := s.makeBalanceKey(t.source), s.makeBalanceKey(t.target)
		rows, err := txn.GetManyForUpdate(ctx, s.makeKey(makeRowID(t.number, rowIdempotency)), sourceKey, targetKey)
		if err != nil {
			return err
		}
		receipt, source, target := rows[0], rows[1], rows[2]
		sourceBalance, sourceErr := parseBalance(t.source, source)
		targetBalance, targetErr := parseBalance(t.target, target)
		// The newest version that was read is the earliest timestamp at which the
		// three rows can be one snapshot.
		readTimestamp := max(receipt.CommitTimestamp, source.CommitTimestamp, target.CommitTimestamp)
		switch {
		case sourceErr != nil || targetErr != nil:
			return errors.Join(sourceErr, targetErr)
		case receipt.Exists:
			return rejectionError{response{readTimestamp, outcomeDuplicate}}
		case sourceBalance < t.getDebit():
			return rejectionError{response{readTimestamp, outcomeInsufficientFunds}}
		}
		err = txn.Apply(ctx, s.listOperations(client.Put,
			client.Put(sourceKey, s.formatBalance(sourceBalance-t.getDebit())),
			client.Put(targetKey, s.formatBalance(targetBalance+t.amount)))...)
		s.commitStart = time.Now()
		return err
	})
}

// parseBalance returns an error unless the row holds a valid balance.
func parseBalance(owner account, row client.Row) (int64, error) {
	balance, err := strconv.ParseInt(string(row.Value), 10, 64)
	if !row.Exists || err != nil || balance < 0 {
		return 0, fmt.Errorf("account=%d has exists=%t and value=%q, expected a non-negative integer", owner, row.Exists, row.Value)
	}
	return balance, nil
}
