package hazards

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	reasonAmbiguous       = parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS
	reasonConditionFailed = parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED
	reasonConflict        = parakvv1.ErrorReason_ERROR_REASON_CONFLICT
	reasonHistoryExpired  = parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED
	reasonInvalid         = parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT
	reasonUnavailable     = parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE

	outcomeAborted   = parakvv1.Outcome_OUTCOME_ABORTED
	outcomeCommitted = parakvv1.Outcome_OUTCOME_COMMITTED
	outcomeExpired   = parakvv1.Outcome_OUTCOME_EXPIRED
)

type operations = []*parakvv1.Operation

func makePut(key, value string) *parakvv1.Operation {
	return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key), Value: []byte(value)}
}

func makePutIfAbsent(key, value string) *parakvv1.Operation {
	return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT, Key: []byte(key), Value: []byte(value)}
}

func makeDelete(key string) *parakvv1.Operation {
	return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_DELETE, Key: []byte(key)}
}

// makeAdd has the default minimum of 0 for a negative delta.
func makeAdd(key string, delta int64) *parakvv1.Operation {
	return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_ADD, Key: []byte(key), Delta: delta}
}

// makeTransfer moves amount from alice, whose group has the record, to bob.
func makeTransfer(amount int64) operations {
	return operations{makeAdd(alice, -amount), makeAdd(bob, amount)}
}

// makePuts returns count puts of the same value to the keys prefix/0, prefix/1, ...
func makePuts(prefix string, count int, value string) operations {
	puts := make(operations, count)
	for index := range puts {
		puts[index] = makePut(fmt.Sprintf("%s/%d", prefix, index), value)
	}
	return puts
}

func makePrefixSpan(prefix string) *parakvv1.Span {
	return &parakvv1.Span{Start: []byte(prefix + "/"), End: []byte(prefix + "0")}
}

// formatRows writes rows as "alice=90 bob=110 carol=absent".
func formatRows(rows []*parakvv1.Row) string {
	pairs := make([]string, len(rows))
	for index, row := range rows {
		if pairs[index] = string(row.Key) + "=absent"; row.Exists {
			pairs[index] = fmt.Sprintf("%s=%s", row.Key, row.Value)
		}
	}
	return strings.Join(pairs, " ")
}

// call is a request that has been submitted.
type call struct {
	*simulation.Call
	script *script
}

func (s *script) submitRequest(host *simulation.Host, request *parakvv1.Request) call {
	return call{host.Submit(request), s}
}

func (c call) awaitResponse() *parakvv1.Response {
	c.script.Helper()
	response, err := c.script.cluster.AwaitResponse(c.Call)
	c.script.requireSuccess(err)
	return response
}

func (c call) awaitSuccess() *parakvv1.Response {
	c.script.Helper()
	response := c.awaitResponse()
	if response == nil || response.GetError() != nil {
		c.script.Fatalf("response=%v, expected a success", response)
	}
	return response
}

// requirePending runs the cluster for a while and requires that no response arrives.
func (c call) requirePending() {
	c.script.Helper()
	if c.script.runFor(quietPeriod); c.IsDone() {
		c.script.Fatalf("response=%v, expected none yet", c.Response)
	}
}

func (c call) requireCommit() hlc.Timestamp {
	c.script.Helper()
	response := c.awaitSuccess()
	return hlc.Timestamp(cmp.Or(response.GetCommitBatch(), response.GetStep().GetCommit()).CommitTimestamp)
}

func (c call) requireError(expected parakvv1.ErrorReason) *parakvv1.Error {
	c.script.Helper()
	response := c.awaitResponse()
	if response.GetError().GetReason() != expected {
		c.script.Fatalf("response=%v, expected reason=%v", response, expected)
	}
	return response.GetError()
}

// requireRows checks the rows of a get, and returns its read timestamp.
func (c call) requireRows(expected string) hlc.Timestamp {
	c.script.Helper()
	response := c.awaitSuccess()
	result := cmp.Or(response.GetGet(), response.GetStep().GetGet())
	requireEqual(c.script, "rows", formatRows(result.Rows), expected)
	return hlc.Timestamp(result.ReadTimestamp)
}

func (c call) awaitPage() *parakvv1.ScanResponse {
	c.script.Helper()
	response := c.awaitSuccess()
	return cmp.Or(response.GetScan(), response.GetStep().GetScan())
}

// requireOutcome checks the response to an outcome query, and returns its commit timestamp.
func (c call) requireOutcome(expected parakvv1.Outcome) hlc.Timestamp {
	c.script.Helper()
	response := c.awaitSuccess().GetGetOutcome()
	requireEqual(c.script, "outcome", response.Outcome, expected)
	return hlc.Timestamp(response.CommitTimestamp)
}

func makeGetRequest(keys []string) *parakvv1.GetRequest {
	request := &parakvv1.GetRequest{}
	for _, key := range keys {
		request.Keys = append(request.Keys, []byte(key))
	}
	return request
}

// submitGetAt reads at a timestamp, or the newest values if that is zero.
func (s *script) submitGetAt(timestamp hlc.Timestamp, keys ...string) call {
	request := makeGetRequest(keys)
	request.ReadTimestamp = uint64(timestamp)
	return s.submitRequest(s.observer, &parakvv1.Request{Body: &parakvv1.Request_Get{Get: request}})
}

func (s *script) submitGet(keys ...string) call { return s.submitGetAt(0, keys...) }

func (s *script) submitScan(request *parakvv1.ScanRequest) call {
	return s.submitRequest(s.observer, &parakvv1.Request{Body: &parakvv1.Request_Scan{Scan: request}})
}

func (s *script) submitOutcomeQuery(host *simulation.Host, id []byte) call {
	return s.submitRequest(host, &parakvv1.Request{Body: &parakvv1.Request_GetOutcome{GetOutcome: &parakvv1.GetOutcomeRequest{TransactionId: id}}})
}

// requireBalances reads alice and bob from one snapshot.
func (s *script) requireBalances(aliceBalance, bobBalance int) {
	s.Helper()
	s.submitGet(alice, bob).requireRows(fmt.Sprintf("alice=%d bob=%d", aliceBalance, bobBalance))
}

// transaction is one attempt. Its call is the latest request that writes or commits.
type transaction struct {
	call
	host *simulation.Host
	id   []byte
	// begin is nil once the first step is sent.
	begin     *parakvv1.BeginTransaction
	stepCount uint32
	// connection, if set, carries the steps.
	connection *simulation.Connection
}

// createTransaction sends nothing. Its priority is the time of its first request.
func (s *script) createTransaction(host *simulation.Host, recordKey string, timeout time.Duration) *transaction {
	s.Helper()
	id, failure := host.GetNode().CreateTransactionID(&parakvv1.CreateTransactionIdRequest{RecordKey: []byte(recordKey), TimeoutMicroseconds: uint64(timeout.Microseconds())})
	if failure != nil {
		s.Fatal(failure)
	}
	return &transaction{call: call{script: s}, host: host, id: id, begin: &parakvv1.BeginTransaction{}}
}

func (s *script) beginTransaction(host *simulation.Host, recordKey string) *transaction {
	s.Helper()
	return s.createTransaction(host, recordKey, parakvv1.DefaultTransactionTimeout)
}

// submitBatch stores the record with the first key.
func (s *script) submitBatch(host *simulation.Host, batch ...*parakvv1.Operation) *transaction {
	s.Helper()
	return s.beginTransaction(host, string(batch[0].Key)).submitBatch(batch...)
}

// commitBatch commits through the rival.
func (s *script) commitBatch(batch ...*parakvv1.Operation) hlc.Timestamp {
	s.Helper()
	return s.submitBatch(s.rival, batch...).requireCommit()
}

// stageTransfer returns a transfer of 10 whose writes are all replicated, and the
// hold that keeps its coordinator from hearing of bob's.
func (s *script) stageTransfer(timeout time.Duration) (*transaction, *capture) {
	s.Helper()
	replies := s.holdMessages(messages{class: prepareReplies, key: bob, to: s.coordinator})
	transfer := s.createTransaction(s.coordinator, alice, timeout).submitBatch(makeTransfer(10)...)
	replies.awaitPrepareStatus(wire.PrepareReplicated)
	s.awaitLockCount(bob, 1)
	s.awaitRecordCount(alice, 1)
	return transfer, replies
}

func (t *transaction) submitBatch(batch ...*parakvv1.Operation) *transaction {
	t.call = t.script.submitRequest(t.host, &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: &parakvv1.CommitBatchRequest{Operations: batch, TransactionId: t.id}}})
	return t
}

func (t *transaction) submitStep(step *parakvv1.TransactionStep) call {
	t.stepCount++
	step.TransactionId, step.StepNumber, step.Begin, t.begin = t.id, t.stepCount, t.begin, nil
	request := &parakvv1.Request{Body: &parakvv1.Request_Step{Step: step}}
	if t.connection != nil {
		return call{t.connection.Submit(request), t.script}
	}
	return t.script.submitRequest(t.host, request)
}

// submitWrites pipelines writes.
func (t *transaction) submitWrites(writes ...*parakvv1.Operation) *transaction {
	t.call = t.submitStep(&parakvv1.TransactionStep{Operations: writes})
	return t
}

func (t *transaction) submitCommit(writes ...*parakvv1.Operation) *transaction {
	t.call = t.submitStep(&parakvv1.TransactionStep{Operations: writes, Action: &parakvv1.TransactionStep_Commit{Commit: &parakvv1.CommitTransaction{}}})
	return t
}

func (t *transaction) submitRollback() call {
	return t.submitStep(&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Rollback{Rollback: &parakvv1.RollbackTransaction{}}})
}

func (t *transaction) submitGet(keys ...string) call {
	return t.submitStep(&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Get{Get: makeGetRequest(keys)}})
}

func (t *transaction) submitScan(request *parakvv1.ScanRequest) call {
	return t.submitStep(&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Scan{Scan: request}})
}

// queryOutcome asks through the observer, which forces a recovery.
func (t *transaction) queryOutcome() call {
	return t.script.submitOutcomeQuery(t.script.observer, t.id)
}
