package coordinator

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// A definite error promises that the transaction ID never commits. A proxy can
// deliver one request twice, in any order and to any node, so such an error needs
// one of these proofs:
//
//  1. This coordinator is the only one that accepts the ID, has not run it, and
//     will reject it from now on.
//  2. This coordinator ran the ID and aborted it.
//  3. The record's group reports the ID as aborted.
//
// Without a proof the error is AMBIGUOUS.

// idRetention is how long past its deadline a coordinator remembers an ID, so that a
// request that is late because of overload is rejected without a round of consensus.
const idRetention = 10 * time.Second

// idStatus is what a coordinator knows of an ID that has no running transaction.
type idStatus uint8

const (
	// idUnknown is an ID of another coordinator, or one that is past idRetention.
	idUnknown idStatus = iota
	idUnused
	idAborted
	// idUsed may have committed.
	idUsed
)

func (s idStatus) wasUsed() bool { return s == idAborted || s == idUsed }

func (c *Coordinator) getIDStatus(meta *command.Transaction) idStatus {
	horizon := c.context.Clock.Peek().Add(-idRetention)
	c.usedIDs.Expire(horizon)
	c.abortedIDs.Expire(horizon)
	c.idHorizon = max(c.idHorizon, horizon)
	switch {
	case !c.isOwnID(meta) || meta.ID.Deadline < c.idHorizon:
		return idUnknown
	case !c.usedIDs.Contains(meta.ID):
		return idUnused
	case c.abortedIDs.Contains(meta.ID):
		return idAborted
	default:
		return idUsed
	}
}

func (c *Coordinator) isOwnID(meta *command.Transaction) bool {
	return meta.ID.Coordinator() == c.context.NodeID && meta.Incarnation == c.context.Incarnation
}

// rejectedStep has no running transaction.
type rejectedStep struct {
	respond Respond
	// failure is nil for a rollback.
	failure *parakvv1.Error
	// needsOutcome is set if failure is definite only with proof 3.
	needsOutcome bool
}

func (r rejectedStep) sendResponse() {
	if s := (step{caller: r.respond}); r.failure == nil {
		s.succeed(&parakvv1.TransactionStepResponse{})
	} else {
		s.fail(r.failure)
	}
}

// respondInOrder sends the final response to s after those of the earlier steps that wait for the ID's outcome.
func (c *Coordinator) respondInOrder(encodedID []byte, s *step, failure *parakvv1.Error) {
	rejected := rejectedStep{respond: s.caller.Respond, failure: failure}
	if waiting := c.rejectedSteps[string(encodedID)]; len(waiting) > 0 {
		c.rejectedSteps[string(encodedID)] = append(waiting, rejected)
	} else {
		rejected.sendResponse()
	}
}

// rejectStep fails a step that has no running transaction.
func (c *Coordinator) rejectStep(meta *command.Transaction, encodedID []byte, s *step, failure *parakvv1.Error) {
	if c.closeID(meta) {
		c.respondInOrder(encodedID, s, failure)
		return
	}
	id := string(encodedID)
	if c.rejectedSteps[id] = append(c.rejectedSteps[id], rejectedStep{respond: s.caller.Respond, failure: failure, needsOutcome: true}); len(c.rejectedSteps[id]) > 1 {
		return
	}
	c.serveGetOutcome(&parakvv1.GetOutcomeRequest{TransactionId: encodedID}, max(s.deadline, c.context.Now)+parakvv1.MaxCommitOverrun, func(response *parakvv1.Response) {
		steps := c.rejectedSteps[id]
		delete(c.rejectedSteps, id)
		for _, rejected := range steps {
			if rejected.needsOutcome && response.GetGetOutcome().GetOutcome() != parakvv1.Outcome_OUTCOME_ABORTED {
				rejected.failure = MakeAmbiguous(rejected.failure, encodedID)
			}
			rejected.sendResponse()
		}
	})
}

// closeID reports whether proof 1 or 2 holds, and rejects an unused ID from now on.
func (c *Coordinator) closeID(meta *command.Transaction) (isAborted bool) {
	status := c.getIDStatus(meta)
	if status == idUnused {
		c.usedIDs.Add(meta.ID)
		c.abortedIDs.Add(meta.ID)
	}
	return status == idUnused || status == idAborted
}

// Deny is Reject for a caller whose role may neither write nor abort a running transaction. A denied
// step leaves a gap in the step numbers, so its transaction cannot commit without it.
func (c *Coordinator) Deny(encodedID []byte, denial *parakvv1.Error, respond Respond) {
	if meta, failure := c.parseTransactionID(encodedID); failure != nil || !c.closeID(&meta) {
		denial = MakeAmbiguous(denial, encodedID)
	}
	respond.fail(denial)
}

// MakeAmbiguous returns the error for a request that was rejected with failure, by a
// node that cannot exclude another delivery of transactionID. A request without an ID
// keeps its definite error.
func MakeAmbiguous(failure *parakvv1.Error, transactionID []byte) *parakvv1.Error {
	if _, err := parakvv1.DecodeTransactionID(transactionID); err == nil {
		failure = parakvv1.NewError(reasonAmbiguous, "%s; another request with this transaction_id may have committed, so call GetOutcome", failure.Message)
		failure.TransactionId = transactionID
	}
	return failure
}
