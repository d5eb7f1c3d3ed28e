package simulation

import (
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
)

// interactiveTransaction is the client's side of one interactive transaction.
type interactiveTransaction struct {
	*client
	*attempt
	host  *Host
	begin *parakvv1.BeginTransaction
	// stepCount includes the steps that a proxy dropped.
	stepCount uint32
	// unsentCount is the number of trailing Operations that no step has carried yet.
	unsentCount int
	// pipelined holds the steps whose responses the client has not waited for.
	pipelined []*Call
	// timeout is the total time of the transaction, and the timeout of each step.
	timeout time.Duration
}

// runInteractive performs random steps, and then commits, rolls back or vanishes.
func (c *client) runInteractive() {
	r := c.random
	t := &interactiveTransaction{client: c, attempt: c.beginAttempt(), host: c.sampleHost(), timeout: c.sampleTimeout()}
	t.begin = &parakvv1.BeginTransaction{Options: c.sampleOptions(), IdleTimeoutMicroseconds: uint64(r.sampleDuration(30*time.Millisecond, time.Second).Microseconds())}
	if t.id = c.createTransactionID(t.host, c.sampleReadKeys()[0], 2*t.timeout); t.id == nil {
		return
	}
	c.startConcurrentQuery(t.attempt)
	if r.sampleChance(0.3) {
		// Only the blocking limit or its deadline then ends an abandoned transaction.
		t.begin.IdleTimeoutMicroseconds, t.begin.SendsHeartbeats = 0, r.sampleChance(0.5)
	}
	for range r.sampleInteger(1, 4) {
		if !sampleElement(r, t.appendToList, t.appendToList, t.getKeys, t.scanPages, t.writeKeys)() {
			t.rollBack()
			return
		}
		if r.sampleChance(0.1) {
			c.task.sleep(r.sampleDuration(time.Millisecond, 100*time.Millisecond))
		} else if r.sampleChance(0.02) {
			c.task.sleep(r.sampleDuration(500*time.Millisecond, 2*time.Second))
		}
	}
	switch sample := r.Float64(); {
	case sample < 0.04:
		c.counts["abandoned"]++
		t.submitStep(&parakvv1.TransactionStep{})
	case sample < 0.1:
		t.rollBack()
	default:
		t.commit()
	}
}

func (t *interactiveTransaction) addOperations(operations ...history.Operation) {
	t.Operations = append(t.Operations, operations...)
	t.unsentCount += len(operations)
	sample := t.random.Float64()
	if sample >= 0.6 {
		return
	}
	deliveryCount := 1
	if sample < 0.01 {
		t.counts["dropped_step"]++
		deliveryCount = 0
	} else if sample < 0.02 {
		t.counts["repeated_step"]++
		deliveryCount = 2
	}
	request := t.buildRequest(&parakvv1.TransactionStep{})
	for range deliveryCount {
		t.pipelined = append(t.pipelined, t.submitRequest(t.host, t.timeout, request))
	}
}

func (t *interactiveTransaction) submitStep(step *parakvv1.TransactionStep) *Call {
	return t.submitRequest(t.host, t.timeout, t.buildRequest(step))
}

func (t *interactiveTransaction) buildRequest(step *parakvv1.TransactionStep) *parakvv1.Request {
	t.stepCount++
	step.TransactionId, step.Begin, step.StepNumber = t.id, t.begin, t.stepCount
	step.Operations = encodeOperations(t.Operations[len(t.Operations)-t.unsentCount:])
	t.begin, t.unsentCount = nil, 0
	return &parakvv1.Request{Body: &parakvv1.Request_Step{Step: step}}
}

// awaitStep returns the call's result and the first error of it and the pipelined steps.
func (t *interactiveTransaction) awaitStep(call *Call) (*parakvv1.TransactionStepResponse, *parakvv1.Error) {
	response := t.awaitCall(call)
	failure := response.GetError()
	for _, earlier := range slices.Backward(t.pipelined) {
		if earlier.Response.GetError() != nil {
			failure = earlier.Response.GetError()
		}
		if response != nil && !earlier.IsDone() {
			t.cluster.recordFailure("%v responded to request_id=%d before an earlier step", t.host, response.RequestId)
		}
	}
	if failure != nil && response.GetStep() != nil {
		t.cluster.recordFailure("%v continued with request_id=%d after an earlier step failed: %v", t.host, response.RequestId, failure)
	}
	t.pipelined = nil
	return response.GetStep(), failure
}

// executeRead returns nil if the transaction failed.
func (t *interactiveTransaction) executeRead(step *parakvv1.TransactionStep) *parakvv1.TransactionStepResponse {
	result, failure := t.awaitStep(t.submitStep(step))
	if result == nil {
		t.recordFailure(t.attempt, failure)
	}
	return result
}

func (t *interactiveTransaction) executeGet(keys []string) bool {
	options := readOptions{invoked: t.cluster.now}
	request := &parakvv1.GetRequest{Keys: encodeKeys(keys), ForUpdate: t.random.sampleChance(0.4)}
	result := t.executeRead(&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Get{Get: request}})
	if result != nil {
		t.recordGet(t.attempt, options, keys, result.GetGet())
	}
	return result != nil
}

func (t *interactiveTransaction) getKeys() bool {
	keys := t.sampleReadKeys()
	if len(t.Operations) > 0 && t.random.sampleChance(0.5) {
		keys = append(keys, sampleElement(t.random, t.Operations...).Key)
	}
	return t.executeGet(keys)
}

func (t *interactiveTransaction) appendToList() bool {
	key := t.sampleKey(kindList)
	if !t.executeGet([]string{key}) {
		return false
	}
	t.addOperations(t.createAppend(key, t.Reads[len(t.Reads)-1].Rows[0].Value))
	return true
}

func (t *interactiveTransaction) writeKeys() bool {
	if t.random.sampleChance(0.3) {
		t.addOperations(t.generateTransfer()...)
	} else {
		t.addOperations(t.generateOperations(t.sampleOperationCount())...)
	}
	return true
}

func (t *interactiveTransaction) scanPages() bool {
	scan, limit := t.sampleScan(), t.samplePageLimit()
	request := &parakvv1.ScanRequest{Span: encodeSpan(scan), Reverse: scan.Reverse, Limit: limit, ForUpdate: t.random.sampleChance(0.2)}
	options := readOptions{invoked: t.cluster.now}
	for range t.random.sampleInteger(1, 3) {
		result := t.executeRead(&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Scan{Scan: request}})
		if result == nil {
			return false
		}
		scan = t.recordPage(t.attempt, options, scan, request, result.GetScan())
		if request.PageToken = result.GetScan().NextPageToken; len(request.PageToken) == 0 {
			break
		}
	}
	return true
}

func (t *interactiveTransaction) rollBack() {
	t.unsentCount = 0
	t.submitStep(&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Rollback{Rollback: &parakvv1.RollbackTransaction{}}})
}

func (t *interactiveTransaction) commit() {
	if len(t.Operations) > 0 && t.needsMarker(t.attempt) {
		t.addOperations(t.createMarker())
	}
	call := t.submitStep(&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Commit{Commit: &parakvv1.CommitTransaction{}}})
	if t.random.sampleChance(0.05) {
		// A cancellation after the commit was sent must not decide the outcome.
		t.cluster.Schedule(t.random.sampleDuration(10*time.Microsecond, 10*time.Millisecond), t.rollBack)
	}
	result, failure := t.awaitStep(call)
	t.recordCommit(t.attempt, call, result.GetCommit(), failure)
}
