package node

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/bulkshare"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
)

const (
	// maxQueuedBulkRequestCount bounds the queue of each class. Further foreground requests run at once, and the callers of the others must send them again.
	maxQueuedBulkRequestCount = 8192
	// backgroundWriteCostFactor is the cost of a write relative to a read of the same size.
	backgroundWriteCostFactor = 2
)

// bulkCall identifies a queued request. An overdue get may be sent again in another class.
type bulkCall struct {
	caller eventloop.Caller
	class  bulkshare.Class
}

// queueBulkRequest reports whether a peer's request waits for a turn of its class, as if the network had delayed it.
// The first foreground one of a batch of events runs in arrival order. A copy of a queued request is dropped, so that a backlog does not multiply its own work.
func (s *shard) queueBulkRequest(envelope *wire.Envelope) bool {
	class, isBulk := leaseholder.ClassifyRequest(envelope.Body)
	if !isBulk {
		return false
	}
	queuedCount, call := s.context.Bulk.CountTasks(class), bulkCall{caller: eventloop.GetCaller(envelope), class: class}
	if _, isQueued := s.queuedBulkCalls[call]; isQueued {
		return true
	}
	if queuedCount >= maxQueuedBulkRequestCount {
		return class != bulkshare.Foreground
	}
	if class == bulkshare.Foreground && queuedCount == 0 && !s.hasServedBulkRequest {
		s.hasServedBulkRequest = true
		return false
	}
	delayed := *envelope
	delayed.Body = wire.Retain(delayed.Body)
	if envelope.CallID != 0 {
		s.queuedBulkCalls[call] = struct{}{}
	}
	s.context.Bulk.AddTask(class, func() {
		delete(s.queuedBulkCalls, call)
		s.host.Handle(&delayed)
	})
	return true
}

// runBulkTasks runs after the loop has sent its messages.
func (s *shard) runBulkTasks() {
	s.hasServedBulkRequest = false
	s.context.Bulk.RunTasks(s.context.Now, s.context.ReadMonotonic)
}

// countCommit counts the small commits, to which bulk work yields.
func (s *shard) countCommit(submission *Submission) {
	request := submission.Request
	if (request.GetCommitBatch() != nil || request.GetStep().GetCommit() != nil) && !request.IsBackground && budget.IsSmall(submission.RequestBytes) {
		s.context.Bulk.CountCommit(s.context.Now)
	}
}

// isBackgroundRequest ignores the mark of requests for which locks may wait.
func isBackgroundRequest(request *parakvv1.Request) bool {
	return request.IsBackground && request.GetStep() == nil && request.GetGetOutcome() == nil
}

// queueBackgroundRequest admits a request in a turn of its class, or refuses it if half of its time has passed by then.
func (s *shard) queueBackgroundRequest(submission *Submission) {
	expiresAt := s.context.Now + (s.coordinator.LimitDeadline(submission.transactionID, submission.deadline)-s.context.Now)/2
	s.context.Bulk.AddTask(bulkshare.Background, func() {
		if s.context.Now > max(expiresAt, submission.dequeuedAt) {
			s.context.Metrics.Count(metrics.RequestShed)
			s.rejectRequest(submission, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
				"the background request yielded to commits for wait_time=%v, half of its timeout", (s.context.Now-submission.dequeuedAt).Round(time.Millisecond)))
			return
		}
		pieceBytes := 0
		for _, operation := range submission.Request.GetCommitBatch().GetOperations() {
			pieceBytes += eventloop.CountPieceBytes(operation.GetKey(), operation.GetValue())
		}
		s.context.ChargeBackgroundBytes(backgroundWriteCostFactor * pieceBytes)
		s.startOrQueueRequest(submission)
	})
}
