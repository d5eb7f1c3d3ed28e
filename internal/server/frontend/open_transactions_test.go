package frontend

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

func TestOpenTransactionsAreLimitedUntilTheirDeadlinesPass(t *testing.T) {
	transactions, now := openTransactions{}, uint64(0)
	addTransaction := func(nonce int) *parakvv1.Error {
		id := parakvv1.TransactionID{DeadlineMicroseconds: now + 10, Nonce: uint64(nonce)}
		return transactions.addTransaction(id.Encode(), nil, func() hlc.Timestamp { return hlc.MakeTimestamp(now, 1) })
	}
	for nonce := range maxOpenTransactionCount {
		if failure := addTransaction(nonce); failure != nil {
			t.Fatal(failure)
		}
	}
	if failure := addTransaction(-1); failure.GetReason() != parakvv1.ErrorReason_ERROR_REASON_OVERLOADED {
		t.Fatalf("failure=%v at the limit, expected OVERLOADED", failure)
	}
	now = 11
	if failure := addTransaction(-1); failure != nil || len(transactions) != 1 {
		t.Fatalf("failure=%v and %d transactions after the deadlines, expected only the new one", failure, len(transactions))
	}
}
