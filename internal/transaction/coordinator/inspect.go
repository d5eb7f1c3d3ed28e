package coordinator

import (
	"bytes"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

var transactionStates = map[wire.Status]parakvv1.TransactionState{
	wire.StatusUnknown:   parakvv1.TransactionState_TRANSACTION_STATE_PENDING,
	wire.StatusStaging:   parakvv1.TransactionState_TRANSACTION_STATE_STAGING,
	wire.StatusCommitted: parakvv1.TransactionState_TRANSACTION_STATE_COMMITTED,
	wire.StatusAborted:   parakvv1.TransactionState_TRANSACTION_STATE_ABORTED,
	wire.StatusExpired:   parakvv1.TransactionState_TRANSACTION_STATE_EXPIRED,
}

// Inspection is either the state of a transaction or the reason that it is unknown.
type Inspection struct {
	Response *parakvv1.InspectTransactionResponse
	Failure  *parakvv1.Error
}

// InspectTransaction reads a transaction's record without fencing or recovering
// it. deadline is on the monotonic clock.
func (c *Coordinator) InspectTransaction(transactionID []byte, deadline time.Duration, done func(Inspection)) {
	meta, failure := c.parseTransactionID(transactionID)
	if failure != nil {
		done(Inspection{Failure: failure})
		return
	}
	group := c.context.Directory.FindGroup(meta.RecordKey)
	c.router.Call(group, &wire.Inspect{ID: meta.ID, RecordKey: meta.RecordKey, IsReadOnly: true}, deadline, func(message wire.Message) {
		if disputed, isDisputed := message.(*wire.RowDisputed); isDisputed {
			done(Inspection{Failure: newDisputedRowError(group, disputed)})
			return
		}
		outcome, hasResponse := message.(*wire.Outcome)
		if !hasResponse {
			done(Inspection{Failure: parakvv1.NewError(reasonUnavailable, "group %d, which holds the record of transaction %v, did not respond", group, meta.ID)})
			return
		}
		response := &parakvv1.InspectTransactionResponse{State: transactionStates[outcome.Status]}
		switch {
		case outcome.Status == wire.StatusCommitted:
			response.CommitTimestamp = uint64(outcome.Timestamp)
		case outcome.Record != nil:
			for _, write := range outcome.Record.InFlight {
				response.InFlightKeys = append(response.InFlightKeys, bytes.Clone(write.Key))
			}
		}
		done(Inspection{Response: response})
	})
}
