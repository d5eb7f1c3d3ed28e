package hazards

import (
	"cmp"
	"fmt"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// loadStep submits one request of a transaction.
type loadStep func(*transaction) call

// requestStream starts transactions at a fixed rate, and retries them after a conflict with their first priority.
type requestStream struct {
	name     string
	interval time.Duration
	// timeout is that of each attempt, or zero for the default.
	timeout time.Duration
	// listSteps gets a key that no other transaction uses.
	listSteps func(uniqueKey string, isRetry bool) []loadStep

	isStopped                   bool
	startedCount, finishedCount int
	maxLatency                  time.Duration
	failures                    map[parakvv1.ErrorReason]int
}

func makeCommitStep(writes ...*parakvv1.Operation) loadStep {
	return func(t *transaction) call { return t.submitCommit(writes...).call }
}

func makeWriteStep(writes ...*parakvv1.Operation) loadStep {
	return func(t *transaction) call { return t.submitWrites(writes...).call }
}

func makeGetStep(forUpdate bool, keys ...string) loadStep {
	return func(t *transaction) call {
		request := makeGetRequest(keys)
		request.ForUpdate = forUpdate
		return t.submitStep(&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Get{Get: request}})
	}
}

func makeScanStep(request *parakvv1.ScanRequest) loadStep {
	return func(t *transaction) call { return t.submitScan(request) }
}

// makeBatchStream commits writes and a unique row, which is in the group of audit.
func makeBatchStream(name string, interval time.Duration, writes ...*parakvv1.Operation) *requestStream {
	return &requestStream{name: name, interval: interval, listSteps: func(uniqueKey string, _ bool) []loadStep {
		return []loadStep{makeCommitStep(append(operations{makePutIfAbsent(uniqueKey, "")}, writes...)...)}
	}}
}

func (s *script) startStream(stream *requestStream) *requestStream {
	stream.failures = map[parakvv1.ErrorReason]int{}
	var startTransaction func()
	startTransaction = func() {
		if !stream.isStopped {
			stream.startedCount++
			s.startAttempt(stream, fmt.Sprintf("%s/%s/%d", audit, stream.name, stream.startedCount), s.cluster.Now(), 0)
			s.cluster.Schedule(stream.interval, startTransaction)
		}
	}
	startTransaction()
	return stream
}

func (s *script) startAttempt(stream *requestStream, uniqueKey string, startedAt time.Duration, priority uint64) {
	attempt, steps := s.createTransaction(s.rival, uniqueKey, cmp.Or(stream.timeout, parakvv1.DefaultTransactionTimeout)), stream.listSteps(uniqueKey, priority != 0)
	attempt.begin.Options = &parakvv1.TransactionOptions{Priority: priority}
	pending := steps[0](attempt)
	var pollResponse func()
	pollResponse = func() {
		switch failure := pending.Response.GetError(); {
		case !pending.IsDone():
		case failure.GetReason() == reasonConflict:
			s.startAttempt(stream, uniqueKey, startedAt, cmp.Or(priority, failure.Priority))
			return
		case failure != nil || len(steps) == 1:
			if failure != nil {
				stream.failures[failure.Reason]++
			}
			stream.finishedCount++
			stream.maxLatency = max(stream.maxLatency, s.cluster.Now()-startedAt)
			return
		default:
			steps = steps[1:]
			pending = steps[0](attempt)
		}
		s.cluster.Schedule(500*time.Microsecond, pollResponse)
	}
	pollResponse()
}

// stopStreams waits for the started transactions, and requires that each has ended within maxLatency.
func (s *script) stopStreams(maxLatency time.Duration, streams ...*requestStream) {
	s.Helper()
	for _, stream := range streams {
		stream.isStopped = true
	}
	for _, stream := range streams {
		s.waitUntil("the stream "+stream.name+" ends", func() bool { return stream.finishedCount == stream.startedCount })
		s.Logf("stream=%q transaction_count=%d max_latency=%v failures=%v", stream.name, stream.startedCount, stream.maxLatency, stream.failures)
		if stream.maxLatency > maxLatency {
			s.Errorf("stream=%q has max_latency=%v, expected at most %v", stream.name, stream.maxLatency, maxLatency)
		}
	}
}

// requireStreamsCommit is stopStreams for transactions that must all commit within maxFairLatency.
func (s *script) requireStreamsCommit(streams ...*requestStream) {
	s.Helper()
	s.stopStreams(maxFairLatency, streams...)
	for _, stream := range streams {
		if len(stream.failures) > 0 {
			s.Errorf("stream=%q has failures=%v, expected none", stream.name, stream.failures)
		}
	}
}
