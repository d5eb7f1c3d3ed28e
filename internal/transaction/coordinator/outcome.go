package coordinator

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/recovery"
)

var outcomeNames = map[wire.Status]parakvv1.Outcome{
	wire.StatusCommitted: parakvv1.Outcome_OUTCOME_COMMITTED,
	wire.StatusAborted:   parakvv1.Outcome_OUTCOME_ABORTED,
	wire.StatusExpired:   parakvv1.Outcome_OUTCOME_EXPIRED,
}

func (c *Coordinator) serveGetOutcome(request *parakvv1.GetOutcomeRequest, deadline time.Duration, respond Respond) {
	meta, failure := c.parseTransactionID(request.GetTransactionId())
	if failure != nil {
		respond.fail(failure)
		return
	}
	group := c.context.Directory.FindGroup(meta.RecordKey)
	c.router.Call(group, &wire.Recover{ID: meta.ID, RecordKey: meta.RecordKey, Urgent: true}, deadline, func(response wire.Message) {
		outcome, hasResponse := response.(*wire.Outcome)
		disputed, isDisputed := response.(*wire.RowDisputed)
		switch {
		case isDisputed:
			respond.fail(newDisputedRowError(group, disputed))
		case !hasResponse || outcome.IsUndecidable || (outcome.Status == wire.StatusUnknown && c.context.Now >= deadline):
			respond.fail(parakvv1.NewError(reasonUnavailable, "transaction %v is undecided: a group that it wrote to did not respond", meta.ID))
		case outcome.Status == wire.StatusUnknown:
			c.runAfter(outcomeRetryInterval, func() { c.serveGetOutcome(request, deadline, respond) })
		default:
			result := &parakvv1.Response{Body: &parakvv1.Response_GetOutcome{GetOutcome: &parakvv1.GetOutcomeResponse{
				Outcome: outcomeNames[outcome.Status], CommitTimestamp: uint64(outcome.Timestamp),
			}}}
			if outcome.Status != wire.StatusCommitted {
				respond(result)
				return
			}
			c.raiseLockClocks(&meta, outcome.Timestamp, deadline, func(isRaised bool) {
				if isRaised {
					respond(result)
				} else {
					respond.fail(parakvv1.NewError(reasonUnavailable, "the outcome of transaction %v is not confirmed: a group that it wrote to did not respond", meta.ID))
				}
			})
		}
	})
}

// raiseLockClocks is raiseClocks for the groups in which a committed transaction may have a pending add.
// Without a record it has none, because the record outlives every lock.
func (c *Coordinator) raiseLockClocks(meta *command.Transaction, commitTimestamp hlc.Timestamp, deadline time.Duration, done func(isRaised bool)) {
	request := &wire.Inspect{ID: meta.ID, RecordKey: meta.RecordKey, IsReadOnly: true}
	c.router.Call(c.context.Directory.FindGroup(meta.RecordKey), request, deadline, func(response wire.Message) {
		if outcome, hasResponse := response.(*wire.Outcome); !hasResponse || outcome.Record == nil {
			done(hasResponse)
			return
		}
		record := wire.Retain(response).(*wire.Outcome).Record
		c.raiseClocks(commitTimestamp, func() []kv.GroupID { return recovery.ListRecordGroups(c.context.Directory, meta.RecordKey, record) }, deadline, done)
	})
}
