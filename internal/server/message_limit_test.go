package server_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestMessagePastMaxElementCountIsRejectedOnEveryPath(t *testing.T) {
	const expected = "exceeds max_element_count=262144"
	node, ctx := connectSharedNode(t), t.Context()
	operations := slices.Repeat([]*parakvv1.Operation{{}}, parakvv1.MaxElementCount+1)
	requireLimit := func(err error) {
		t.Helper()
		if failure := requireFailure(t, err, codes.OutOfRange, parakvv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED); !strings.Contains(failure.Message, expected) {
			t.Errorf("message=%q, expected %q", failure.Message, expected)
		}
	}
	requireLimit(getError(node.CommitBatch(ctx, makeBatch(operations...))))

	transaction, err := node.Transact(ctx)
	requireNoError(t, err)
	requireNoError(t, transaction.Send(&parakvv1.TransactionStep{Operations: operations}))
	requireLimit(getError(transaction.Recv()))

	multiplexed, err := node.Multiplex(ctx)
	requireNoError(t, err)
	if err := exchangeRequest(multiplexed, node.makeBatchRequest(0, operations...)); status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), expected) {
		t.Errorf("error=%v, expected RESOURCE_EXHAUSTED with %q", err, expected)
	}

	direct := openDirectStream(t, sharedCluster.Endpoints[0])
	sendRequests(t, direct, node.makeBatchRequest(0, operations...))
	direct.requireProtocolError(expected)

	_, err = node.LocateKeys(ctx, &parakvv1.LocateKeysRequest{Keys: make([][]byte, parakvv1.MaxElementCount+1)})
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error=%v, expected %q", err, expected)
	}
}

func TestDirectStreamRespondsToTheRequestsBeforeAnInvalidFrameAndNoneAfterIt(t *testing.T) {
	stream, key := openDirectStream(t, sharedCluster.Endpoints[0]), newKeyFactory()
	stream.writeBytes(bytes.Join([][]byte{
		stream.encodeFrame(makeGetRequest(key("a"))), append(binary.BigEndian.AppendUint32(nil, 1), 0xff), stream.encodeFrame(connectSharedNode(t).makeCommitRequest(key("1"))),
	}, nil))
	responseCount, protocolError := 0, ""
	for frame, err := stream.Recv(); err == nil; frame, err = stream.Recv() {
		responseCount, protocolError = responseCount+len(frame.Responses), frame.ProtocolError
	}
	if responseCount != 1 || !strings.Contains(protocolError, "malformed") {
		t.Errorf("response_count=%d protocol_error=%q, expected 1 and a malformed frame", responseCount, protocolError)
	}
	connectSharedNode(t).requireValue(key("1"), "")
}

func TestIDCannotCommitAfterItsMessageExceededTheElementLimit(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()
	operations := slices.Repeat([]*parakvv1.Operation{{}}, parakvv1.MaxElementCount+1)
	for _, sendOversized := range []func(id []byte) error{
		func(id []byte) error {
			return getError(node.CommitBatch(t.Context(), &parakvv1.CommitBatchRequest{TransactionId: id, Operations: operations}))
		},
		func(id []byte) error {
			return getError(runSteps(node.openTransact(t.Context()), &parakvv1.TransactionStep{TransactionId: id, Operations: operations}))
		},
	} {
		id := node.createTransactionID(key("a"))
		requireFailure(t, sendOversized(id), codes.OutOfRange, parakvv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED)
		if _, err := node.CommitBatch(t.Context(), &parakvv1.CommitBatchRequest{TransactionId: id, Operations: []*parakvv1.Operation{makePut(key("a"), "v")}}); err == nil {
			t.Error("the ID committed after a definite error")
		}
	}
}
