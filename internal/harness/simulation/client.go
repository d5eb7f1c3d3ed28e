package simulation

import (
	"cmp"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
)

const (
	// normalTimeout is long enough that only a fault makes a commit time out.
	normalTimeout = 1500 * time.Millisecond
	// maxUndisturbedLatency is below the time at which a commit with normalTimeout aborts.
	maxUndisturbedLatency = time.Second
	// silenceTimeout is how long after a request's timeout the client gives up.
	silenceTimeout = 200 * time.Millisecond
	retryInterval  = 20 * time.Millisecond
)

// client is one sequential user of the public API. It runs as a task.
type client struct {
	*workload
	task *task
	// scope confines the current action to one partition, if it is not nil.
	scope         *int
	excludedHosts []*Host
	connections   map[*Host]*Connection
	// priority is the priority of the last conflict, which the next attempt inherits.
	priority uint64
}

// attempt is one entry of the history, and what the client needs to extend it.
type attempt struct {
	history.Transaction
	id []byte
	// forwardedTo is the node of the ID, if the request went to another one.
	forwardedTo *Host
}

func (w *workload) startClient(body func(*client)) {
	w.clientCount++
	w.cluster.startTask(func(t *task) {
		body(&client{workload: w, task: t, connections: map[*Host]*Connection{}})
		w.clientCount--
	})
}

func (c *client) sampleHost() *Host {
	for {
		if host := sampleElement(c.random, c.cluster.Hosts...); !host.destroyed && !host.joining && !slices.Contains(c.excludedHosts, host) {
			return host
		}
	}
}

// sampleTimeout sometimes returns a timeout that expires in the middle of a commit.
func (c *client) sampleTimeout() time.Duration {
	if c.random.sampleChance(0.15) {
		return c.random.sampleDuration(500*time.Microsecond, 300*time.Millisecond)
	}
	return normalTimeout
}

func (c *client) beginAttempt() *attempt {
	now := c.cluster.now
	a := &attempt{Transaction: history.Transaction{Invoked: now, Completed: now, Result: history.ResultAborted}}
	c.attempts = append(c.attempts, a)
	return a
}

func (c *client) submitRequest(host *Host, timeout time.Duration, request *parakvv1.Request) *Call {
	request.TimeoutMicroseconds = uint64(timeout.Microseconds())
	if c.connections[host] == nil {
		c.connections[host] = host.Connect()
	}
	return c.connections[host].Submit(request)
}

// awaitCall returns the response, or nil if the node stopped or stayed silent.
func (c *client) awaitCall(call *Call) *parakvv1.Response {
	if !call.IsDone() {
		waiting := true
		call.onCompletion = func() {
			if waiting {
				waiting = false
				c.task.resume()
			}
		}
		c.cluster.Schedule(call.timeout+silenceTimeout, call.onCompletion)
		c.task.suspend()
	}
	c.checkLatency(call)
	response := call.Response
	if failure := response.GetError(); failure != nil {
		c.checkErrorReason(failure)
	}
	if response == nil || isRejection(response.GetError()) {
		c.task.sleep(retryInterval)
	}
	return response
}

// checkLatency fails the run on a wait that nothing explains, such as a deadlock
// that only a timeout ends. An interactive client may hold locks for any time.
func (c *client) checkLatency(call *Call) {
	latency := c.cluster.now - call.Submitted
	if latency > maxUndisturbedLatency && !c.injector.hasDisruptionSince(call.Submitted) && !slices.Contains(c.scenario.actionNames, "interactive") {
		c.cluster.recordFailure("a request took latency=%v without a fault: %v", latency, call.Response)
	}
}

func isRejection(failure *parakvv1.Error) bool {
	return failure.GetReason() == parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE || failure.GetReason() == parakvv1.ErrorReason_ERROR_REASON_OVERLOADED
}

// checkErrorReason fails the run on an error that a valid request cannot get.
func (c *client) checkErrorReason(failure *parakvv1.Error) {
	c.counts[failure.Reason.String()]++
	if failure.GetLimit().GetName() == "max_blocking_time_milliseconds" {
		return
	}
	switch failure.Reason {
	case parakvv1.ErrorReason_ERROR_REASON_UNSPECIFIED, parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, parakvv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED:
		c.cluster.recordFailure("a valid request failed: %v", failure)
	case parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED:
		if !c.scenario.permitsExpiry() && !c.cluster.precedesAbandonment(failure) {
			c.cluster.recordFailure("history expired within its retention period: %v", failure)
		}
	default:
	}
}

// sendRequest sends a request to a random node and waits for the response.
func (c *client) sendRequest(timeout time.Duration, request *parakvv1.Request) *parakvv1.Response {
	return c.awaitCall(c.submitRequest(c.sampleHost(), timeout, request))
}

// createTransactionID returns an ID from the node or built by the client, or nil
// if the node does not respond.
func (c *client) createTransactionID(host *Host, recordKey string, timeout time.Duration) []byte {
	n := host.GetNode()
	if n == nil || !n.IsReady() {
		c.task.sleep(retryInterval)
		return nil
	}
	if c.random.sampleChance(0.5) {
		id, _ := n.CreateTransactionID(&parakvv1.CreateTransactionIdRequest{RecordKey: []byte(recordKey), TimeoutMicroseconds: uint64(timeout.Microseconds())})
		return id
	}
	description := n.DescribeCluster()
	return parakvv1.TransactionID{
		ClusterID:            description.ClusterId,
		NodeID:               description.NodeId,
		Incarnation:          description.Incarnation,
		DeadlineMicroseconds: description.ClusterTime>>parakvv1.TimestampNodeBits + uint64(timeout.Microseconds()),
		Nonce:                c.random.Uint64(),
		RecordKey:            []byte(recordKey),
	}.Encode()
}

func (c *client) sampleOptions() *parakvv1.TransactionOptions {
	options := &parakvv1.TransactionOptions{Priority: c.priority}
	c.priority = 0
	if c.random.sampleChance(c.scenario.twoRoundProbability) {
		options.CommitProtocol = parakvv1.CommitProtocol_COMMIT_PROTOCOL_TWO_ROUND
	}
	return options
}

// needsMarker reports whether GetOutcome may be unable to reveal the outcome.
func (c *client) needsMarker(a *attempt) bool { return a.id == nil || c.scenario.permitsExpiry() }

func (c *client) commitBatch(operations []history.Operation) {
	c.commitBatchWithTimeout(operations, c.sampleTimeout())
}

func (c *client) commitWithRetries(operations []history.Operation) {
	for c.commitBatchWithTimeout(operations, normalTimeout) != history.ResultCommitted {
		c.task.sleep(retryInterval)
	}
}

func (c *client) commitBatchWithTimeout(operations []history.Operation, timeout time.Duration) history.Result {
	host, a := c.sampleHost(), c.beginAttempt()
	a.Operations = slices.Clip(operations)
	if c.random.sampleChance(0.9) {
		a.id = c.createTransactionID(host, sampleElement(c.random, operations...).Key, timeout)
	}
	if a.id != nil && c.random.sampleChance(0.1) {
		receiver := c.sampleHost()
		if receiver != host {
			host, a.forwardedTo = receiver, host
		}
	}
	if c.needsMarker(a) {
		a.Operations = append(a.Operations, c.createMarker())
	}
	batch := &parakvv1.CommitBatchRequest{Operations: encodeOperations(a.Operations), TransactionId: a.id, Options: c.sampleOptions()}
	request := &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: batch}, IsBackground: c.random.sampleChance(backgroundChance)}
	call := c.submitRequest(host, timeout, request)
	c.startConcurrentQuery(a)
	response := c.awaitCall(call)
	c.recordCommit(a, call, response.GetCommitBatch(), response.GetError())
	if a.Result == history.ResultCommitted && a.id != nil && c.random.sampleChance(0.03) {
		c.startClient(func(other *client) { other.repeatRequest(sampleElement(c.random, host, c.sampleHost()), request) })
	}
	return a.Result
}

// repeatRequest sends a committed batch again, as a proxy might.
func (c *client) repeatRequest(host *Host, request *parakvv1.Request) {
	c.task.sleep(c.random.sampleDuration(10*time.Microsecond, time.Second))
	if response := c.awaitCall(host.Submit(request)); response != nil && response.GetError().GetReason() != parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS {
		c.cluster.recordFailure("%v gave a definite response to the second delivery of a committed batch: %v", host, response)
	}
}

// recordCommit records the response to a commit, which is absent if contact was lost.
func (c *client) recordCommit(a *attempt, call *Call, commit *parakvv1.CommitResponse, failure *parakvv1.Error) {
	a.Completed, a.HistoryHorizon = c.cluster.now, c.computeHistoryHorizon()
	switch {
	case commit != nil:
		c.counts["committed"]++
		a.Result, a.CommitTimestamp, a.Completed = history.ResultCommitted, history.Timestamp(commit.CommitTimestamp), call.Completed
		c.recordBalances(a, call, commit.Balances)
		if commit.CommitTimestamp != 0 {
			c.timestamps = append(c.timestamps, commit.CommitTimestamp)
		}
	case failure == nil || failure.Reason == parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS:
		c.counts["ambiguous"]++
		a.Result = history.ResultAmbiguous
		c.judgeAmbiguity(a, call)
		if a.id == nil {
			a.id = failure.GetTransactionId()
		}
		// Otherwise the cluster must settle the transaction by itself.
		if a.id != nil && c.random.sampleChance(0.5) {
			c.queryOutcome(a)
		}
	default:
		c.recordFailure(a, failure)
	}
}

// judgeAmbiguity sets a.LostContact. A client that stops waiting ends the contact itself, so
// the node's late response is judged instead: with contact, it must be definite and true.
func (c *client) judgeAmbiguity(a *attempt, call *Call) {
	hasLostContact := func() bool {
		return (c.injector.hasDisruptionSince(a.Invoked) && c.injector.contacts.hasLostContact(call.host, a.Invoked)) ||
			(a.forwardedTo != nil && c.hasLostCoordinator(a, call)) ||
			call.host.decommissionedAt >= a.Invoked || call.followsExit(a.Invoked) || c.hasOutcomeExpired(call.Response.GetError().GetTransactionId())
	}
	if call.IsDone() && call.Completed < call.Submitted+call.timeout+silenceTimeout {
		a.LostContact = hasLostContact()
		return
	}
	a.LostContact = true
	call.onCompletion = func() {
		failure, response := call.Response.GetError(), history.Response{Completed: call.Completed, Outcome: history.OutcomeAborted}
		if call.Response == nil || failure.GetReason() == parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS {
			a.LostContact = hasLostContact()
			return
		}
		if commit := cmp.Or(call.Response.GetCommitBatch(), call.Response.GetStep().GetCommit()); commit != nil {
			response.Outcome, response.CommitTimestamp = history.OutcomeCommitted, history.Timestamp(commit.CommitTimestamp)
		}
		a.Responses = append(a.Responses, response)
		if latency := call.Completed - call.Submitted; latency > call.timeout+responseGracePeriod && !hasLostContact() {
			c.cluster.recordFailure("%v responded to a commit with timeout=%v after latency=%v, although it had contact", call.host, call.timeout, latency)
		}
	}
	if call.IsDone() {
		call.onCompletion()
	}
}

// hasLostCoordinator reports whether the receiver of a forwarded commit may have lacked contact with
// the node of its ID, or that node with a majority.
func (c *client) hasLostCoordinator(a *attempt, call *Call) bool {
	coordinator, contacts := a.forwardedTo, &c.injector.contacts
	if call.precedesContact || coordinator.decommissionedAt >= a.Invoked || coordinator.exitedAt >= a.Invoked {
		return true
	}
	return c.injector.hasDisruptionSince(a.Invoked) &&
		(contacts.hasLostContact(coordinator, a.Invoked) || contacts.wasLinkBroken(call.host, coordinator, a.Invoked))
}

// hasOutcomeExpired is true only with a retention of seconds, which a failover or a step of cluster time can outlast.
func (c *client) hasOutcomeExpired(encodedID []byte) bool {
	for _, host := range c.cluster.Hosts {
		host.sampleClusterTime()
	}
	id, err := parakvv1.DecodeTransactionID(encodedID)
	return err == nil && c.cluster.highestClusterTime.Add(-c.cluster.Directory.Settings.OutcomeRetention).Microseconds() > id.DeadlineMicroseconds
}

// recordFailure records a definite failure.
func (c *client) recordFailure(a *attempt, failure *parakvv1.Error) {
	a.Result, a.Completed = history.ResultAborted, c.cluster.now
	switch failure.GetReason() {
	case parakvv1.ErrorReason_ERROR_REASON_CONFLICT:
		c.priority = failure.Priority
	case parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED:
		a.Result, a.FailedCondition = history.ResultConditionFailed, decodeFailedCondition(failure.Condition)
		c.counts[failure.GetCondition().GetFailure().String()]++
	default:
	}
}

// startConcurrentQuery sometimes calls GetOutcome while the transaction runs.
func (c *client) startConcurrentQuery(a *attempt) {
	if a.id != nil && c.random.sampleChance(0.06) {
		c.startClient(func(other *client) {
			other.task.sleep(c.random.sampleDuration(10*time.Microsecond, 20*time.Millisecond))
			if other.random.sampleChance(0.3) {
				other.cancelAttempt(a)
			}
			other.queryOutcome(a)
		})
	}
}

// cancelAttempt is the first step of `parakv transaction cancel`. Only the attempt's coordinator acts on it.
func (c *client) cancelAttempt(a *attempt) {
	id, err := parakvv1.DecodeTransactionID(a.id)
	if err != nil {
		c.cluster.recordFailure("transaction_id=%x: %v", a.id, err)
	}
	for _, host := range c.cluster.Hosts {
		if n := host.GetNode(); n != nil && n.IsReady() {
			host.process.schedule(localDelay, func() { n.CancelTransaction(id, func(*parakvv1.CancelTransactionResponse) {}) })
		}
	}
}

func (c *client) queryRecentOutcome() {
	age := c.random.IntN(min(len(c.attempts), sampleElement(c.random, 5, 50, 1000)))
	if a := c.attempts[len(c.attempts)-1-age]; a.id != nil {
		c.queryOutcome(a)
	} else {
		c.task.sleep(time.Millisecond)
	}
}

// queryOutcome calls GetOutcome once and reports whether it got a response.
func (c *client) queryOutcome(a *attempt) bool {
	request := &parakvv1.Request{Body: &parakvv1.Request_GetOutcome{GetOutcome: &parakvv1.GetOutcomeRequest{TransactionId: a.id}}}
	response := c.sendRequest(normalTimeout, request).GetGetOutcome()
	if response == nil {
		return false
	}
	outcome, isKnown := outcomes[response.Outcome]
	if !isKnown {
		c.cluster.recordFailure("GetOutcome returned outcome=%v", response.Outcome)
	}
	c.counts[response.Outcome.String()]++
	a.Responses = append(a.Responses, history.Response{Completed: c.cluster.now, Outcome: outcome, CommitTimestamp: history.Timestamp(response.CommitTimestamp)})
	return true
}

// auditStore reads every key, and asks for the outcome of every ambiguous
// transaction and of a sample of the others.
func (c *client) auditStore() {
	for !c.scanPages(c.beginAttempt(), history.Scan{}, 0, readOptions{invoked: c.cluster.now}) {
		c.task.sleep(retryInterval)
	}
	for _, a := range c.attempts {
		if a.id != nil && (a.Result == history.ResultAmbiguous || c.random.sampleChance(0.05)) {
			for !c.queryOutcome(a) {
				c.task.sleep(retryInterval)
			}
		}
	}
}
