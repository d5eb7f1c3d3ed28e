package server_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/steptest"
)

// makeLongBegin keeps the idle timeout from ending a transaction within a test.
func makeLongBegin() *parakvv1.BeginTransaction {
	return &parakvv1.BeginTransaction{IdleTimeoutMicroseconds: uint64(parakvv1.MaxTimeout.Microseconds())}
}

func makeWriteStep(operations ...*parakvv1.Operation) *parakvv1.TransactionStep {
	return &parakvv1.TransactionStep{Operations: operations}
}

func makeGetStep(key []byte) *parakvv1.TransactionStep {
	return &parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Get{Get: &parakvv1.GetRequest{Keys: [][]byte{key}}}}
}

func makeCommitStep(operations ...*parakvv1.Operation) *parakvv1.TransactionStep {
	return &parakvv1.TransactionStep{Operations: operations, Action: &parakvv1.TransactionStep_Commit{Commit: &parakvv1.CommitTransaction{}}}
}

func (n testNode) openTransact(ctx context.Context) parakvv1.KeyValue_TransactClient {
	n.t.Helper()
	return steptest.NumberSteps(n.openRawTransact(ctx))
}

// openRawTransact returns a stream that does not set step_number.
func (n testNode) openRawTransact(ctx context.Context) parakvv1.KeyValue_TransactClient {
	n.t.Helper()
	stream, err := n.Transact(ctx)
	requireNoError(n.t, err)
	return stream
}

// runSteps sends all steps and then receives their responses, up to the first error.
func runSteps(stream parakvv1.KeyValue_TransactClient, steps ...*parakvv1.TransactionStep) (responses []*parakvv1.TransactionStepResponse, err error) {
	for _, step := range steps {
		// After a failed send, Recv returns the status of the stream.
		_ = stream.Send(step)
	}
	for range steps {
		response, err := stream.Recv()
		if err != nil {
			return responses, err
		}
		responses = append(responses, response)
	}
	return responses, nil
}

func TestTransactReadsItsWritesAndCommits(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	stream := node.openTransact(t.Context())
	scan := &parakvv1.ScanRequest{Span: &parakvv1.Span{Start: key("a"), End: key("a~")}}
	responses, err := runSteps(stream, makeWriteStep(makePut(key("a"), "first")), makeGetStep(key("a")),
		&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Scan{Scan: scan}}, makeCommitStep(makePut(key("1"), "second")))
	requireNoError(t, err)
	id, err := parakvv1.DecodeTransactionID(responses[0].TransactionId)
	requireNoError(t, err)
	if !bytes.Equal(id.RecordKey, key("a")) || string(responses[1].GetGet().Rows[0].Value) != "first" ||
		len(responses[2].GetScan().Rows) != 1 || responses[3].GetCommit().GetCommitTimestamp() == 0 {
		t.Fatalf("responses=%v, expected record_key=%q, the own write twice and a commit timestamp", responses, key("a"))
	}
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Fatalf("error=%v after the commit, expected the end of the stream", err)
	}
	node.requireValue(key("1"), "second")
}

func TestTransactRollsBackWhenItEndsWithoutCommit(t *testing.T) {
	for name, end := range map[string]func(parakvv1.KeyValue_TransactClient, context.CancelFunc) error{
		"rollback": func(stream parakvv1.KeyValue_TransactClient, _ context.CancelFunc) error {
			return getError(runSteps(stream, &parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Rollback{Rollback: &parakvv1.RollbackTransaction{}}}))
		},
		"half-close":   func(stream parakvv1.KeyValue_TransactClient, _ context.CancelFunc) error { return stream.CloseSend() },
		"cancellation": func(_ parakvv1.KeyValue_TransactClient, cancel context.CancelFunc) error { cancel(); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			node, key := connectSharedNode(t), newKeyFactory()
			waitForLocks(t, sharedCluster, false)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			stream := node.openTransact(ctx)
			first := makeWriteStep(makePut(key("a"), "abandoned"))
			first.Begin, first.TransactionId = makeLongBegin(), node.createTransactionID(key("a"))
			requireNoError(t, getError(runSteps(stream, first)))
			waitForLocks(t, sharedCluster, true)
			requireNoError(t, end(stream, cancel))
			waitForLocks(t, sharedCluster, false)
			node.requireValue(key("a"), "")
		})
	}
}

func TestTransactDoesNotCommitAfterAFailedStep(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	_, err := runSteps(node.openTransact(t.Context()), makeWriteStep(makePut(key("a"), "v")), makeGetStep(nil), makeCommitStep())
	requireFailure(t, err, codes.InvalidArgument, parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT)
	node.requireValue(key("a"), "")
}

// makeChainedSteps returns steps that succeed only in order: each checks the value of the one before.
func makeChainedSteps(key []byte, stepCount int) []*parakvv1.TransactionStep {
	steps := []*parakvv1.TransactionStep{makeWriteStep(makePut(key, "0"))}
	for index := 1; index < stepCount; index++ {
		check := &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_CHECK_VALUE, Key: key, Value: []byte(strconv.Itoa(index - 1))}
		steps = append(steps, makeWriteStep(check, makePut(key, strconv.Itoa(index))))
	}
	return steps
}

func TestTransactRunsPipelinedStepsInOrderAndRespondsToEach(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	writes, largeWrite := makeChainedSteps(key("a"), 2000), makeWriteStep(makePut(key("b"), strings.Repeat("v", 64<<10)))
	steps := slices.Concat(writes[:1000], []*parakvv1.TransactionStep{makeGetStep(key("a")), largeWrite}, writes[1000:])
	responses, err := runSteps(node.openTransact(t.Context()), append(steps, makeCommitStep())...)
	requireNoError(t, err)
	if rows := responses[1000].GetGet().GetRows(); len(rows) != 1 || string(rows[0].Value) != "999" || responses[len(steps)].GetCommit() == nil {
		t.Fatalf("rows=%v last_response=%v, expected value=999 and a commit", rows, responses[len(steps)])
	}
	node.requireValue(key("a"), "1999")
}

func TestTransactDoesNotCommitAfterAFailedPipelinedWrite(t *testing.T) {
	const invalidIndex = 500
	node, key := connectSharedNode(t), newKeyFactory()
	steps := slices.Insert(makeChainedSteps(key("a"), 1000), invalidIndex, makeWriteStep(makePut(nil, "v")))
	responses, err := runSteps(node.openTransact(t.Context()), append(steps, makeCommitStep())...)
	requireFailure(t, err, codes.InvalidArgument, parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT)
	if len(responses) < invalidIndex {
		t.Fatalf("response_count=%d, expected one for each of the %d steps before the invalid one", len(responses), invalidIndex)
	}
	node.requireValue(key("a"), "")
}

func TestTransactReportsAConflictWithItsKeyAndPriority(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	stream := node.openTransact(t.Context())
	first := makeGetStep(key("a"))
	first.Begin = makeLongBegin()
	requireNoError(t, getError(runSteps(stream, first)))
	node.commitPuts(makePut(key("a"), "concurrent"))
	_, err := runSteps(stream, makeCommitStep(makePut(key("a"), "lost update")))
	if failure := requireFailure(t, err, codes.Aborted, parakvv1.ErrorReason_ERROR_REASON_CONFLICT); !bytes.Equal(failure.Key, key("a")) || failure.Priority == 0 {
		t.Fatalf("failure=%v, expected key=%q and a priority", failure, key("a"))
	}
	node.requireValue(key("a"), "concurrent")
}

func TestIdleTransactionReleasesItsLocks(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	getTimeoutCount := func(status *parakvv1.GetNodeStatusResponse) uint64 {
		return status.EventCounts["transaction_timed_out"]
	}
	previousCount := getTimeoutCount(node.waitForStatus((*parakvv1.GetNodeStatusResponse).GetInitialized))
	stream := node.openTransact(t.Context())
	first := makeWriteStep(makePut(key("a"), "idle"))
	first.Begin = &parakvv1.BeginTransaction{IdleTimeoutMicroseconds: 50_000}
	requireNoError(t, getError(runSteps(stream, first)))
	node.waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool {
		return getTimeoutCount(status) > previousCount
	})
	node.commitPuts(makePut(key("a"), "later"))
	_, err := runSteps(stream, makeCommitStep())
	requireCode(t, err, codes.Aborted)
	node.requireValue(key("a"), "later")
}
