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
	// maxQueuedBulkRequestCount bounds the queue of each class, which resent requests could otherwise grow without end. Further ones run at once.
	maxQueuedBulkRequestCount = 8192
	// backgroundWriteCostFactor is the cost of a write relative to a read of the same size.
	backgroundWriteCostFactor = 2
)

// queueBulkRequest reports whether a peer's request waits for a turn of its class, as if the network had delayed it.
// The first foreground one of a batch of events runs in arrival order.
func (s *shard) queueBulkRequest(envelope *wire.Envelope) bool {
	class, isBulk := leaseholder.ClassifyRequest(envelope.Body)
	if !isBulk {
		return false
	}
	queuedCount := s.context.Bulk.CountTasks(class)
	if queuedCount >= maxQueuedBulkRequestCount {
		return false
	}
	if class == bulkshare.Foreground && queuedCount == 0 && !s.hasServedBulkRequest {
		s.hasServedBulkRequest = true
		return false
	}
	delayed := *envelope
	delayed.Body = wire.Retain(delayed.Body)
	s.context.Bulk.AddTask(class, func() { s.host.Handle(&delayed) })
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
