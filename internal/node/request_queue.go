package node

import (
	"sync/atomic"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/node/admission"
)

// slowNodeGraceTime is how long a slow node may take to give up its leases.
const slowNodeGraceTime = 1500 * time.Millisecond

// requestQueue connects a shard's requests to its admission.Controller.
type requestQueue struct {
	controller *admission.Controller[*Submission]
	// laterSteps has an item for each interactive transaction whose first step is queued.
	laterSteps map[string][]*Submission
	// Slow nodes have responded without a gap of slowNodeGraceTime from slowSince to slowRespondedAt.
	slowSince, slowRespondedAt time.Duration
	// These copies are for other goroutines.
	window, length, delay atomic.Int64
	isOverloaded          atomic.Bool
}

// AdmissionState is the sum over the node's loops.
type AdmissionState struct {
	Window, QueueLength int
	// These hold if they do for any loop.
	IsOverloaded, IsShortOfCPU bool
}

// GetAdmissionState may be called by any goroutine.
func (n *Node) GetAdmissionState() (state AdmissionState) {
	for _, s := range n.shards {
		state.Window += int(s.requests.window.Load())
		state.QueueLength += int(s.requests.length.Load())
		state.IsOverloaded = state.IsOverloaded || s.requests.isOverloaded.Load()
		state.IsShortOfCPU = state.IsShortOfCPU || s.ownRunner.isShortOfCPU.Load()
	}
	return state
}

// updateQueueDelay follows each batch of events of loops. The runner's frames report the result.
func (r *runner) updateQueueDelay(loops []*loop, finishedAt time.Duration) {
	n := r.loop.node
	if r.loop == n.control.loop {
		return
	}
	r.delayMeter.ObserveBatch(finishedAt, finishedAt-r.now)
	delay := max(r.delayMeter.GetDelay(), time.Duration(n.logDelay.Load()), admission.ConvertStoreBacklog(n.config.Store.GetBacklog()),
		admission.ConvertRoundQueueing(r.pacing.GetStandingQueueing()))
	r.queueDelay = delay
	for _, l := range loops {
		if stored := &n.shards[l.context.LoopIndex].requests.delay; stored.Load() != int64(delay) {
			stored.Store(int64(delay))
		}
	}
}

// getQueueDelay returns the highest standing delay of the shards. Any goroutine may call it.
func (n *Node) getQueueDelay() (delay time.Duration) {
	for _, s := range n.shards {
		delay = max(delay, time.Duration(s.requests.delay.Load()))
	}
	return delay
}

// observeQueueDelay takes the report in a frame that had responses for this loop. A slow node
// is giving up its work, so its delay limits the cluster only if no other node takes that work.
func (s *shard) observeQueueDelay(from kv.NodeID, delay time.Duration) {
	if from == s.node.id {
		delay = s.node.getQueueDelay()
	}
	if delay > 0 && (!s.context.Liveness.IsSlow(from) || s.requests.observeSlowResponse(s.context.Now)) {
		s.requests.controller.ObserveDelay(from, delay)
		s.coordinator.ObserveQueueDelay(delay)
	}
}

// observeSlowResponse reports whether slow nodes have kept responding for slowNodeGraceTime.
func (q *requestQueue) observeSlowResponse(now time.Duration) (isLasting bool) {
	if now-q.slowRespondedAt >= slowNodeGraceTime {
		q.slowSince = now
	}
	q.slowRespondedAt = now
	return now-q.slowSince >= slowNodeGraceTime
}

// admitRequest starts, queues or rejects a request that has arrived.
func (s *shard) admitRequest(submission *Submission) {
	q, request := &s.requests, submission.Request
	submission.dequeuedAt = s.context.Now
	if len(q.laterSteps) > 0 && request.GetStep() != nil {
		if steps, isQueued := q.laterSteps[string(submission.transactionID)]; isQueued {
			q.laterSteps[string(submission.transactionID)] = append(steps, submission)
			return
		}
	}
	if submission.Rejection == nil && s.forwardIfForeign(submission) {
		return
	}
	switch {
	case submission.Rejection != nil:
		s.rejectRequest(submission, submission.Rejection)
	case isBackgroundRequest(request):
		s.queueBackgroundRequest(submission)
	default:
		s.startOrQueueRequest(submission)
	}
}

func (s *shard) startOrQueueRequest(submission *Submission) {
	switch q, request := &s.requests, submission.Request; {
	case ReleasesLocks(request):
		q.controller.ForceStart()
		s.startRequest(submission)
	case q.controller.TryStart(s.context.Now):
		s.startRequest(submission)
	case !q.controller.Enqueue(s.context.Now, submission, s.coordinator.LimitDeadline(submission.transactionID, submission.deadline)):
		s.context.Metrics.Count(metrics.RequestShed)
		// The message is constant, because most requests get it under overload.
		s.rejectRequest(submission, &parakvv1.Error{
			Reason: parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, IsQueueFull: true,
			Message: "the node is overloaded: requests arrive faster than the cluster serves them, and its queue is full",
		})
	default:
		if isRetry(request) {
			q.controller.MarkLastAsRetry()
		}
		if request.GetStep() != nil {
			q.laterSteps[string(submission.transactionID)] = nil
		}
	}
}

func isRetry(request *parakvv1.Request) bool {
	return request.GetCommitBatch().GetOptions().GetPriority() != 0 || request.GetStep().GetBegin().GetOptions().GetPriority() != 0
}

// ReleasesLocks reports whether request is an outcome query or a step other than the first.
func ReleasesLocks(request *parakvv1.Request) bool {
	return request.GetGetOutcome() != nil || continuesTransaction(request)
}

// continuesTransaction reports whether request is a step other than the first.
func continuesTransaction(request *parakvv1.Request) bool {
	step := request.GetStep()
	return step != nil && step.Begin == nil
}

func (s *shard) startRequest(submission *Submission) {
	submission.isStarted = true
	// The restore state may have changed while the request was queued.
	if restoreID, request := s.context.Directory.Maintenance.RestoreID, submission.Request; restoreID != request.RestoreId && !ReleasesLocks(request) {
		s.rejectRequest(submission, newRestoreError(restoreID, request.RestoreId))
		return
	}
	s.countCommit(submission)
	s.coordinator.Submit(submission.Request, submission.RequestBytes, submission.transactionID, submission.Stream, submission.deadline, submission)
}

func (s *shard) rejectRequest(submission *Submission, failure *parakvv1.Error) {
	if failure.Reason == parakvv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED && !submission.IsFromWriter {
		s.coordinator.Deny(submission.transactionID, failure, submission.Respond)
	} else {
		s.coordinator.Reject(submission.transactionID, failure, submission.deadline, submission.Respond)
	}
	// Only a rejection that waits for an outcome or for earlier steps keeps the request.
	if submission.hasResponse {
		submission.Release()
	}
}

// dequeueRequest starts a request and its later steps, or rejects them all if failure is set.
func (s *shard) dequeueRequest(submission *Submission, failure *parakvv1.Error) {
	s.context.Metrics.Observe(metrics.StageAdmission, s.context.Now-submission.submittedAt)
	if !submission.Request.IsBackground {
		s.context.Bulk.ObserveBacklog(s.context.Now)
	}
	var laterSteps []*Submission
	if submission.Request.GetStep() != nil {
		laterSteps = s.requests.laterSteps[string(submission.transactionID)]
		delete(s.requests.laterSteps, string(submission.transactionID))
	}
	if failure == nil {
		s.startRequest(submission)
	} else {
		s.rejectRequest(submission, failure)
	}
	for _, step := range laterSteps {
		switch {
		case step.Rejection != nil:
			s.rejectRequest(step, step.Rejection)
		case failure != nil && step.Request.GetStep().GetRollback() == nil:
			s.rejectRequest(step, newExpiredError())
		default:
			s.requests.controller.ForceStart()
			s.startRequest(step)
		}
	}
}

func newExpiredError() *parakvv1.Error {
	return &parakvv1.Error{
		Reason:  parakvv1.ErrorReason_ERROR_REASON_OVERLOADED,
		Message: "the request waited in the node's queue until too little of its timeout was left: the cluster is overloaded or stalled",
	}
}

func (s *shard) tickAdmission() {
	controller := s.requests.controller
	controller.ObserveDelay(s.node.id, s.runner.queueDelay)
	s.coordinator.ObserveQueueDelay(s.runner.queueDelay)
	controller.ObserveSyncAge(s.context.Now, s.node.measureSyncAge(s.context.Now), time.Duration(s.node.lastSyncDuration.Load()))
	controller.Tick(s.context.Now, s.context.Liveness.GetUnqueuedRoundTime(), func(submission *Submission) {
		s.context.Metrics.Count(metrics.RequestShed)
		s.dequeueRequest(submission, newExpiredError())
	})
	state := controller.GetState()
	s.requests.window.Store(int64(state.Window))
	s.requests.isOverloaded.Store(controller.IsOverloaded(s.context.Now))
	s.requests.length.Store(int64(state.QueueLength))
}

func (s *shard) startQueuedRequests() {
	for s.requests.controller.CanStartNext() {
		s.dequeueRequest(s.requests.controller.StartNext(), nil)
	}
}
