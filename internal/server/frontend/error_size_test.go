package frontend

import (
	"bytes"
	"context"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// receiveFailure returns failure as a client with a metadata limit of 8 KiB receives it.
func receiveFailure(t *testing.T, failure *parakvv1.Error) *parakvv1.Error {
	socket, server := bufconn.Listen(1<<20), grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return ConvertError(failure) }))
	go func() { _ = server.Serve(socket) }()
	defer server.Stop()
	connection, err := grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithMaxHeaderListSize(8<<10),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return socket.Dial() }))
	testcheck.RequireNoError(t, err)
	defer connection.Close()
	_, err = parakvv1.NewKeyValueClient(connection).CommitBatch(t.Context(), &parakvv1.CommitBatchRequest{})
	if status.Code(err) != getStatusCode(failure.Reason) {
		t.Fatalf("error=%.200v, expected code=%v", err, getStatusCode(failure.Reason))
	}
	return status.Convert(err).Details()[0].(*parakvv1.Error)
}

func TestErrorFitsTheDefaultMetadataLimit(t *testing.T) {
	value := bytes.Repeat([]byte("v"), parakvv1.MaxConditionValueBytes)
	for _, message := range []string{"short", strings.Repeat("€", 600)} {
		for keyBytes := 256; keyBytes <= parakvv1.MaxKeyBytes; keyBytes += 256 {
			sent := &parakvv1.Error{
				Reason: parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED, Message: message, Key: make([]byte, keyBytes), Condition: &parakvv1.FailedCondition{CurrentValue: value},
			}
			received := receiveFailure(t, sent)
			valueBytes, isTruncated := len(received.Condition.CurrentValue), received.Condition.CurrentValueTruncated
			const maxIntegerBytes = 20
			if len(received.Key) != keyBytes || valueBytes < maxIntegerBytes || isTruncated != (valueBytes < len(value)) || (isTruncated && keyBytes <= 2<<10) {
				t.Errorf("key_bytes=%d arrived with key_bytes=%d value_bytes=%d is_truncated=%v", keyBytes, len(received.Key), valueBytes, isTruncated)
			}
		}
		id := parakvv1.TransactionID{RecordKey: make([]byte, parakvv1.MaxKeyBytes)}.Encode()
		if received := receiveFailure(t, &parakvv1.Error{Reason: parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS, Message: message, TransactionId: id}); !bytes.Equal(received.TransactionId, id) {
			t.Errorf("transaction_id has %d bytes, expected %d", len(received.TransactionId), len(id))
		}
	}
}
