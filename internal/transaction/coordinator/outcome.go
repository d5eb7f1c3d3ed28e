package coordinator

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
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
		switch {
		case !hasResponse || outcome.IsUndecidable || (outcome.Status == wire.StatusUnknown && c.context.Now >= deadline):
			respond.fail(parakvv1.NewError(reasonUnavailable, "transaction %v is undecided: a group that it wrote to did not respond", meta.ID))
		case outcome.Status == wire.StatusUnknown:
			c.runAfter(outcomeRetryInterval, func() { c.serveGetOutcome(request, deadline, respond) })
		default:
			respond(&parakvv1.Response{Body: &parakvv1.Response_GetOutcome{GetOutcome: &parakvv1.GetOutcomeResponse{
				Outcome: outcomeNames[outcome.Status], CommitTimestamp: uint64(outcome.Timestamp),
			}}})
		}
	})
}
