package server_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// steppedTransfer moves 10 from alice to bob in four steps: begin, debit, credit and commit.
type steppedTransfer struct {
	node       testNode
	alice, bob []byte
	id         []byte
	steps      []*parakvv1.TransactionStep
}

func newSteppedTransfer(node testNode, isNumbered bool) *steppedTransfer {
	key := newKeyFactory()
	transfer := &steppedTransfer{node: node, alice: key("alice"), bob: key("1bob")}
	node.commitPuts(makePut(transfer.alice, "100"), makePut(transfer.bob, "100"))
	transfer.id = node.createTransactionID(transfer.alice)
	transfer.steps = []*parakvv1.TransactionStep{
		{Begin: makeLongBegin()}, makeWriteStep(makeAdd(transfer.alice, -10)), makeWriteStep(makeAdd(transfer.bob, 10)), makeCommitStep(),
	}
	for index, step := range transfer.steps {
		if step.TransactionId = transfer.id; isNumbered {
			step.StepNumber = uint32(index + 1)
		}
	}
	return transfer
}

func (s *steppedTransfer) requireBalances(isCommitted bool) {
	s.node.t.Helper()
	aliceBalance, bobBalance := "100", "100"
	if isCommitted {
		aliceBalance, bobBalance = "90", "110"
	}
	s.node.requireValue(s.alice, aliceBalance)
	s.node.requireValue(s.bob, bobBalance)
}

// exchangeStep returns the error of the step, or nil.
func exchangeStep(t *testing.T, stream parakvv1.KeyValue_MultiplexClient, requestID uint64, step *parakvv1.TransactionStep) *parakvv1.Error {
	t.Helper()
	request := &parakvv1.Request{RequestId: requestID, TimeoutMicroseconds: uint64(conditionTimeout.Microseconds()), Body: &parakvv1.Request_Step{Step: step}}
	requireNoError(t, stream.Send(&parakvv1.RequestFrame{Requests: []*parakvv1.Request{request}}))
	frame, err := stream.Recv()
	requireNoError(t, err)
	return frame.Responses[0].GetError()
}

// A schedule lists deliveries such as "a2", which is step 2 on stream a. The streams a and
// b reach the coordinator, and c reaches another node.
var stepSchedules = []struct {
	deliveries  string
	isCommitted bool
}{
	{deliveries: "a1 a2 a3 a4", isCommitted: true},
	{deliveries: "a1 a2 a3 a4 a1 a2 a3 a4", isCommitted: true},
	{deliveries: "a1 a2 a3 a4 b1 b2 b3 b4", isCommitted: true},
	{deliveries: "a1 a2 a3 a4 c1 c2 c3 c4", isCommitted: true},
	{deliveries: "a1 a2 b1 b2 b3 b4"},
	{deliveries: "a1 a2 b2 b3 b4"},
	{deliveries: "a1 a2 b2 a3 a4"},
	{deliveries: "a1 b2 a3 a4"},
	{deliveries: "a1 a2 b4 a3 a4"},
	{deliveries: "a1 c2 a3 a4"},
	{deliveries: "a1 a2 c1 c2 c3 c4 a3 a4"},
	{deliveries: "a1 a2 a1 a2 a3 a4"},
	{deliveries: "a1 a2 a2 a3 a4"},
	{deliveries: "a1 a2 a3 a2 a4"},
	{deliveries: "a2 a1 a3 a4"},
	{deliveries: "a2 a3 a4"},
	{deliveries: "a1 a3 a4"},
	{deliveries: "a1 a3 a2 a4"},
	{deliveries: "a1 a2 a4 a3"},
}

func TestMisplacedMultiplexedStepAbortsItsTransaction(t *testing.T) {
	for protocol, openStream := range map[string]func(*testing.T, string) parakvv1.KeyValue_MultiplexClient{
		"Multiplex": func(t *testing.T, address string) parakvv1.KeyValue_MultiplexClient {
			return connectNode(t, address).openMultiplex(t.Context())
		},
		"direct": func(t *testing.T, address string) parakvv1.KeyValue_MultiplexClient {
			return openDirectStream(t, address)
		},
	} {
		for _, schedule := range stepSchedules {
			for _, isNumbered := range []bool{true, false} {
				isCommitted := schedule.isCommitted && isNumbered
				t.Run(fmt.Sprintf("%s/%s/numbered=%v", protocol, schedule.deliveries, isNumbered), func(t *testing.T) {
					transfer, endpoints := newSteppedTransfer(connectSharedNode(t), isNumbered), sharedCluster.Endpoints
					streams := map[byte]parakvv1.KeyValue_MultiplexClient{
						'a': openStream(t, endpoints[0]), 'b': openStream(t, endpoints[0]), 'c': openStream(t, endpoints[1]),
					}
					commitCount := 0
					for delivery := range strings.FieldsSeq(schedule.deliveries) {
						number := uint64(delivery[1] - '0')
						failure := exchangeStep(t, streams[delivery[0]], number, transfer.steps[number-1])
						if commitCount > 0 && failure.GetReason() != parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS {
							t.Fatalf("delivery=%s after the commit has error=%v, expected AMBIGUOUS", delivery, failure)
						} else if failure == nil && number == 4 {
							commitCount++
						}
					}
					if (commitCount == 1) != isCommitted {
						t.Errorf("commit_count=%d, expected is_committed=%v", commitCount, isCommitted)
					}
					transfer.requireBalances(isCommitted)
				})
			}
		}
	}
}

func TestEqualStepsThatAreNoCopiesBothApply(t *testing.T) {
	for name, requestIDs := range map[string][4]uint64{
		"unique request IDs":    {9, 5, 7, 1},
		"no request IDs":        {},
		"one request ID":        {7, 7, 7, 7},
		"alternate request IDs": {1, 2, 1, 2},
		"a repeated request ID": {1, 2, 2, 2},
	} {
		t.Run(name, func(t *testing.T) {
			node := connectSharedNode(t)
			transfer, stream := newSteppedTransfer(node, true), node.openMultiplex(t.Context())
			transfer.steps[2].Operations = transfer.steps[1].Operations
			for index, step := range transfer.steps {
				if failure := exchangeStep(t, stream, requestIDs[index], step); failure != nil {
					t.Fatalf("step_index=%d has error=%v", index, failure)
				}
			}
			node.requireValue(transfer.alice, "80")
		})
	}
}

func TestMisplacedTransactStepAbortsItsTransaction(t *testing.T) {
	for numbers, isCommitted := range map[string]bool{
		"1 2 3 4": true, "1 2 2 3 4": false, "1 2 1 2 3 4": false, "1 3 2 4": false, "1 2 4": false, "3 4": false, "4": false,
	} {
		t.Run(numbers, func(t *testing.T) {
			node := connectSharedNode(t)
			transfer := newSteppedTransfer(node, true)
			var steps []*parakvv1.TransactionStep
			for field := range strings.FieldsSeq(numbers) {
				number, err := strconv.Atoi(field)
				requireNoError(t, err)
				step := proto.CloneOf(transfer.steps[number-1])
				if len(steps) > 0 {
					step.TransactionId = nil
				}
				steps = append(steps, step)
			}
			if _, err := runSteps(node.openRawTransact(t.Context()), steps...); isCommitted {
				requireNoError(t, err)
			} else {
				requireFailure(t, err, codes.Aborted, parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE)
			}
			transfer.requireBalances(isCommitted)
		})
	}
}

func TestMultiplexedStepCannotJoinATransactStream(t *testing.T) {
	node := connectSharedNode(t)
	transfer, stream := newSteppedTransfer(node, true), node.openRawTransact(t.Context())
	requireNoError(t, getError(runSteps(stream, transfer.steps[:2]...)))
	if exchangeStep(t, node.openMultiplex(t.Context()), 2, transfer.steps[2]) == nil {
		t.Error("the next step succeeded on another stream")
	}
	requireFailure(t, getError(runSteps(stream, transfer.steps[2:]...)), codes.Aborted, parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE)
	transfer.requireBalances(false)
}

func TestUnnumberedTransactStepsCannotWriteOrCommit(t *testing.T) {
	for name, stepIndexes := range map[string][]int{
		"repeated debit": {0, 1, 1, 2, 3}, "dropped credit": {0, 1, 3}, "dropped writes": {0, 3}, "only the commit": {3},
	} {
		t.Run(name, func(t *testing.T) {
			node := connectSharedNode(t)
			transfer := newSteppedTransfer(node, false)
			var steps []*parakvv1.TransactionStep
			for _, index := range stepIndexes {
				steps = append(steps, transfer.steps[index])
			}
			_, err := runSteps(node.openRawTransact(t.Context()), steps...)
			requireFailure(t, err, codes.InvalidArgument, parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT)
			transfer.requireBalances(false)
		})
	}
}

func TestReadsAndASoleStepNeedNoNumbers(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	soleStep := makeCommitStep(makePut(key("a"), "v"))
	soleStep.Begin, soleStep.TransactionId = makeLongBegin(), node.createTransactionID(key("a"))
	requireNoError(t, getError(runSteps(node.openRawTransact(t.Context()), soleStep)))
	responses, err := runSteps(node.openRawTransact(t.Context()), makeGetStep(key("b")), makeGetStep(key("a")))
	requireNoError(t, err)
	if value := responses[1].GetGet().Rows[0].Value; string(value) != "v" {
		t.Fatalf("value=%q, expected v", value)
	}
}
