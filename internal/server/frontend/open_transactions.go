package frontend

import (
	"maps"
	"sync/atomic"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/server/access"
)

const maxOpenTransactionCount = 1 << 15

// lastStreamID numbers the multiplexed streams, each of which may continue only the
// transactions that it began.
var lastStreamID atomic.Uint64

// openTransactions has each transaction that a stream began and has not ended, by its ID.
type openTransactions map[string]openTransaction

type openTransaction struct {
	// deadline is in microseconds of cluster time.
	deadline     uint64
	initialGrant *access.Grant
}

// addTransaction returns an error if id is malformed or the stream is at its limit.
func (o openTransactions) addTransaction(id []byte, grant *access.Grant, readClusterTime func() hlc.Timestamp) *parakvv1.Error {
	decoded, err := parakvv1.DecodeTransactionID(id)
	if err != nil {
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "%v", err)
	}
	if len(o) >= maxOpenTransactionCount {
		o.removeExpired(readClusterTime())
	}
	if len(o) >= maxOpenTransactionCount {
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "the stream has max_open_transaction_count=%d open transactions", len(o))
	}
	o[string(id)] = openTransaction{decoded.DeadlineMicroseconds, grant}
	return nil
}

// removeExpired is needed because the node ends an abandoned transaction without a response on the stream.
func (o openTransactions) removeExpired(now hlc.Timestamp) {
	maps.DeleteFunc(o, func(_ string, open openTransaction) bool { return open.deadline < now.Microseconds() })
}
