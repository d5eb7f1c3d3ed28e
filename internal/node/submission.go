package node

import (
	"cmp"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// Submission is one client request and the node's state for it. The submitter
// provides the memory, and may reuse it once Caller is released.
type Submission struct {
	Request *parakvv1.Request
	// RequestBytes is the encoded size of Request.
	RequestBytes int
	// Stream is the multiplexed stream of Request, or 0.
	Stream coordinator.StreamID
	// Rejection, if set, fails the request and aborts its transaction. The request is
	// ambiguous instead if that transaction may have committed.
	Rejection *parakvv1.Error
	// IsFromWriter is set if the client's role permits commits. Without it, a Rejection
	// with PERMISSION_DENIED aborts no running transaction.
	IsFromWriter bool
	// Client sent Request on Connection. Either may be nil.
	Client     *coordinator.Client
	Connection *coordinator.Connection
	// Caller may get its response within SubmitAll.
	Caller coordinator.Caller

	// isForwarded is set if another node received the request from the client.
	isForwarded bool
	// shard is nil for a request that no loop has to see.
	shard *shard
	// budget is set while budgetBytes count against it.
	budget                            *budget.Budget
	budgetBytes                       int
	isStarted, isWaiting, hasResponse bool
	transactionID                     []byte
	submittedAt, deadline             time.Duration
	// dequeuedAt is the start of the batch of events that first saw the request.
	dequeuedAt time.Duration
}

// AnyLoop is the preferredLoop that spreads requests over the loops.
const AnyLoop = -1

// Submit is SubmitAll for one request, which it keeps. The response is valid only
// during the call of respond.
func (n *Node) Submit(request *parakvv1.Request, respond func(*parakvv1.Response)) {
	n.SubmitAll([]*Submission{{Request: request, RequestBytes: request.SizeVT(), Caller: coordinator.Respond(respond)}}, AnyLoop)
}

// SubmitAll starts requests that arrived together. The steps of one transaction run and
// get their responses in the order of submission. A transaction runs on the loop that its
// nonce selects, and a small Get on preferredLoop.
func (n *Node) SubmitAll(submissions []*Submission, preferredLoop int) {
	now := n.environment.ReadMonotonic()
	for _, s := range submissions {
		n.startSubmission(s, preferredLoop, now)
	}
}

func (n *Node) startSubmission(s *Submission, preferredLoop int, now time.Duration) {
	timeout := coordinator.GetTimeout(s.Request.TimeoutMicroseconds, parakvv1.DefaultRequestTimeout)
	s.shard, s.submittedAt, s.deadline = nil, now, now+timeout
	s.budgetBytes, s.transactionID = estimateRequestBytes(s.Request, s.RequestBytes), s.Request.GetTransactionID()
	if s.Rejection == nil {
		s.Rejection = n.checkSubmission(s)
	}
	if s.Rejection != nil && (len(s.transactionID) == 0 || !n.IsReady()) {
		s.Respond(&parakvv1.Response{Body: &parakvv1.Response_Error{Error: coordinator.MakeAmbiguous(s.Rejection, s.transactionID)}})
		return
	}
	// The coordinator reports a malformed ID; any shard serves for that.
	switch nonce, found := parakvv1.ReadNonce(s.transactionID); {
	case found:
		s.shard = n.getCoordinatorShard(nonce)
	case preferredLoop != AnyLoop && s.Request.GetGet() != nil && countReadKeys(s.Request) <= limits.SmallReadKeyCount:
		s.shard = n.shards[preferredLoop]
	default:
		s.shard = n.getCoordinatorShard(n.requestSerial.Add(1))
	}
	s.shard.postRequest(s)
}

// checkSubmission reserves the request's load, unless it returns an error. The later steps of a
// transaction always fit, because they release locks.
func (n *Node) checkSubmission(s *Submission) *parakvv1.Error {
	if !n.IsReady() {
		return n.newNotReadyError()
	}
	if s.Request.GetCommitBatch() != nil && len(s.transactionID) == 0 {
		// Only the deadline in an ID limits how long after its caller's timeout a delayed request can commit.
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "the batch has no transaction_id; get one from CreateTransactionId")
	}
	if n.isExiting() {
		// The exit also waits for this rejection, which may be queued on a loop.
		s.budget = n.requestBudget
		s.budget.Add(s.budgetBytes)
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "node %d is replacing its corrupt store; use another node", n.id)
	}
	if failure := cmp.Or(n.checkRestoreState(s.Request), n.rejectIfDraining(s.Request)); failure != nil {
		return failure
	}
	if continuesTransaction(s.Request) {
		n.requestBudget.Add(s.budgetBytes)
	} else if failure := reserveRequestBytes(n.requestBudget, s.budgetBytes); failure != nil {
		n.config.Metrics.Count(metrics.RequestShed)
		return failure
	}
	s.budget = n.requestBudget
	return nil
}

// Respond implements coordinator.Caller. Only the node calls it.
func (s *Submission) Respond(response *parakvv1.Response) {
	if s.hasResponse = true; s.isStarted {
		response = s.shard.node.recheckRead(s.Request, response)
		if s.isWaiting {
			s.shard.requests.controller.EndWait()
		}
		reason := response.GetError().GetReason()
		s.shard.requests.controller.Finish(reason == parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE || reason == parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS)
		if replace := s.shard.node.config.ReplaceResponse; replace != nil {
			response = replace(s.Request, response)
		}
	}
	if s.budget != nil {
		s.budget.Add(-s.budgetBytes)
	}
	response.RequestId = s.Request.RequestId
	s.Caller.Respond(response)
}

// GetArrivalTimes implements coordinator.TracedCaller. Only the node calls it.
func (s *Submission) GetArrivalTimes() (submittedAt, dequeuedAt time.Duration) {
	return s.submittedAt, s.dequeuedAt
}

// AdmitWait implements coordinator.WaitLimiter. Only the node calls it.
func (s *Submission) AdmitWait() bool {
	s.isWaiting = s.isWaiting || s.shard.requests.controller.BeginWait()
	return s.isWaiting
}

// AdmitRows implements coordinator.RowLimiter. Only the node calls it.
func (s *Submission) AdmitRows(responseBytes int) *parakvv1.Error {
	return coordinator.AdmitRows(s.Caller, responseBytes)
}

// GetOrigin implements coordinator.ConnectedCaller.
func (s *Submission) GetOrigin() (*coordinator.Client, *coordinator.Connection) {
	return s.Client, s.Connection
}

// Release implements coordinator.Caller. Only the node calls it.
func (s *Submission) Release() { s.Caller.Release() }
