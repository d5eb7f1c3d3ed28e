package hazards

import (
	"runtime"
	"strconv"
	"strings"
	"testing"
	"weak"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

func TestExpectedValueIsNotReplicatedWithEachStep(t *testing.T) {
	s := startScript(t)
	value := largestValue[:64<<10]
	s.commitBatch(makePut(carol, value))
	sent := s.recordMessages(messages{class: prepares, from: s.coordinator})
	writer := s.beginTransaction(s.coordinator, carol).submitWrites(makeCheckValue(carol, value))
	for index := range 20 {
		writer.submitWrites(makePut(carol, strconv.Itoa(index))).submitGet(carol).requireRows("carol=" + strconv.Itoa(index))
	}
	s.runFor(quietPeriod)
	check := s.submitBatch(s.rival, makeCheckValue(carol, value))
	check.requirePending()
	writer.submitCommit().requireCommit()
	check.requireFailedOperation(0)
	s.submitGet(carol).requireRows("carol=19")
	sentBytes := 0
	for _, frame := range sent.frames {
		sentBytes += len(frame.Data)
	}
	requireBelow(s, "sent_bytes", sentBytes, 4*len(value))
}

// Each Prepare repeats the record key, so these steps lock 60 times their own size.
func TestLocksCountAgainstTheBudgetOfTheirCoordinator(t *testing.T) {
	s := startScript(t)
	s.cluster.Network.Interceptor = func(frame *simulation.Frame) simulation.FrameAction {
		frame.ExtractEnvelopes(func(envelope *wire.Envelope) bool { return prepares(envelope.Body) })
		return simulation.FrameDeliver
	}
	const stepCount = 1000
	for range limits.CoordinatorBudgetBytes/(stepCount*parakvv1.MaxKeyBytes) + 1 {
		writer := s.beginTransaction(s.coordinator, strings.Repeat("c", parakvv1.MaxKeyBytes))
		defer writer.submitRollback()
		for range stepCount {
			writer.submitWrites(makePut(carol, ""))
		}
		if writer.awaitResponse().GetError() != nil {
			writer.requireOverload("max_unfinished_transaction_bytes")
			return
		}
	}
	t.Fatalf("no transaction was rejected, although their locks exceed budget_bytes=%d", limits.CoordinatorBudgetBytes)
}

func TestOpenTransactionDoesNotRetainItsAnsweredRequests(t *testing.T) {
	s := startScript(t)
	open := s.beginTransaction(s.coordinator, alice)
	steps := []*parakvv1.TransactionStep{
		{Begin: open.begin},
		{},
		{Operations: makeTransfer(10)},
		{Action: &parakvv1.TransactionStep_Get{Get: makeGetRequest([]string{carol})}},
		{Action: &parakvv1.TransactionStep_Scan{Scan: &parakvv1.ScanRequest{Span: &parakvv1.Span{Start: []byte(audit), End: []byte(bob)}}}},
	}
	var buffers []weak.Pointer[byte]
	for _, step := range steps {
		open.stepCount++
		step.TransactionId, step.StepNumber, open.begin = open.id, open.stepCount, nil
		buffers = append(buffers, s.runPaddedStep(step))
	}
	// Further steps replace the last request in the reused buffers of the loop.
	for range 20 {
		open.submitWrites().awaitSuccess()
	}
	s.runFor(quietPeriod)
	runtime.GC()
	for index, buffer := range buffers {
		if buffer.Value() != nil {
			t.Errorf("the request of step_index=%d is still in memory", index)
		}
	}
	open.submitCommit().requireCommit()
	s.requireBalances(90, 110)
}

// runPaddedStep submits a step that aliases a buffer of over 1 MiB, as on a stream, and returns that buffer.
func (s *script) runPaddedStep(step *parakvv1.TransactionStep) weak.Pointer[byte] {
	s.Helper()
	content, err := (&parakvv1.Request{Body: &parakvv1.Request_Step{Step: step}}).MarshalVT()
	s.requireSuccess(err)
	buffer, request, isSuccess := make([]byte, len(content)+1<<20), &parakvv1.Request{}, false
	s.requireSuccess(request.UnmarshalVTUnsafe(buffer[:copy(buffer, content)]))
	caller := coordinator.Respond(func(response *parakvv1.Response) { isSuccess = response.GetError() == nil })
	s.coordinator.GetNode().SubmitAll([]*node.Submission{{Request: request, RequestBytes: len(buffer), Caller: caller}}, node.AnyLoop)
	s.waitUntil("the step succeeds", func() bool { return isSuccess })
	return weak.Make(&buffer[0])
}

// Each batch is 30 times smaller than the values that its confirming read holds while it waits for bob's group.
func TestConfirmingReadsCountAgainstTheBudgetOfTheirCoordinator(t *testing.T) {
	const keyCount, absentKey = 1000, bob + "/absent"
	s := startScript(t)
	puts := makePuts(alice, keyCount, largestValue[:parakvv1.MaxConditionValueBytes])
	s.commitBatch(puts...)
	var conditions operations
	for _, put := range puts {
		conditions = append(conditions, makeCheckExists(string(put.Key)))
	}
	conditions[keyCount-1] = makeCheckExists(bob) // The rejected key itself is not read again.
	conditions = append(conditions, makeCheckExists(absentKey))
	held := s.holdMessages(messages{class: reads, key: absentKey})
	var batches []*transaction
	for range limits.CoordinatorBudgetBytes/(keyCount*parakvv1.MaxConditionValueBytes) + 2 {
		batches = append(batches, s.submitBatch(s.coordinator, conditions...))
		s.runFor(quietPeriod / 5)
	}
	held.releaseMessages()
	batches[0].requireFailedOperation(keyCount)
	batches[len(batches)-1].requireOverload("max_unfinished_transaction_bytes")
	for _, batch := range batches {
		batch.awaitResponse()
	}
	s.submitBatch(s.coordinator, conditions...).requireFailedOperation(keyCount)
}
