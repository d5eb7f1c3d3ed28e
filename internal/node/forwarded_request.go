package node

import (
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// forwardIfForeign reports whether submission was passed to the node of its transaction ID.
// The steps of a multiplexed stream stay here, because a lost response would reorder the others.
func (s *shard) forwardIfForeign(submission *Submission) bool {
	if submission.isForwarded || (submission.Stream != 0 && submission.Request.GetStep() != nil) {
		return false
	}
	return s.forwarder.ForwardIfForeign(submission.Request, submission.deadline, submission)
}

// submitForwarded starts a request whose role the sending node has checked.
func (s *shard) submitForwarded(envelope *wire.Envelope) {
	request, caller := s.forwarder.AcceptRequest(envelope)
	if request != nil {
		forwarded := envelope.Body.(*wire.ForwardedRequest)
		client := coordinator.NewClient(forwarded.ClientName, forwarded.ClientAddress)
		s.node.SubmitAll([]*Submission{{Request: request, RequestBytes: request.SizeVT(), Client: client, Caller: caller, isForwarded: true}}, AnyLoop)
	}
}
