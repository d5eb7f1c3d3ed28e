package server_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

// runOnBothStreams runs test on a Multiplex stream and on a direct stream of the shared node.
func runOnBothStreams(t *testing.T, test func(t *testing.T, stream parakvv1.KeyValue_MultiplexClient)) {
	t.Run("Multiplex", func(t *testing.T) { test(t, connectSharedNode(t).openMultiplex(t.Context())) })
	t.Run("direct", func(t *testing.T) { test(t, openDirectStream(t, sharedCluster.Endpoints[0])) })
}

func TestStreamReadsTheCommitThatItsOtherRequestsWaitFor(t *testing.T) {
	runOnBothStreams(t, func(t *testing.T, stream parakvv1.KeyValue_MultiplexClient) {
		node, key := connectSharedNode(t), newKeyFactory()
		id, lockingStep := node.createTransactionID(key("a")), makeGetStep(key("a"))
		lockingStep.GetGet().ForUpdate = true
		sendRequests(t, stream, makeStepRequest(id, makeLongBegin(), lockingStep))
		receiveResponses(t, stream, 1)
		// An unknown field fills the stream's limit, and no other budget.
		const batchCount = 70
		padding := protowire.AppendString(protowire.AppendTag(nil, 100, protowire.BytesType), strings.Repeat("p", 1<<20))
		for index := range batchCount + 1 {
			request := makeStepRequest(id, nil, makeCommitStep(makePut(key("a"), "0")))
			if index < batchCount {
				request = makeBatchRequest(0, makePut(key("a"), strconv.Itoa(index)))
				request.ProtoReflect().SetUnknown(padding)
			}
			request.RequestId, request.TimeoutMicroseconds = uint64(index), uint64(parakvv1.MaxTimeout.Microseconds())
			requireNoError(t, stream.Send(&parakvv1.RequestFrame{Requests: []*parakvv1.Request{request}}))
		}
		if response := receiveResponses(t, stream, batchCount+1)[batchCount]; response.GetStep().GetCommit() == nil {
			t.Fatalf("the lock holder has response=%v, expected a commit", response)
		}
	})
}

func TestMissingHeartbeatsRollBackOnlyTheTransactionsThatAnnouncedThem(t *testing.T) {
	runOnBothStreams(t, func(t *testing.T, stream parakvv1.KeyValue_MultiplexClient) {
		node, key := connectSharedNode(t), newKeyFactory()
		silentID, plainID, begin := node.createTransactionID(key("a")), node.createTransactionID(key("b")), makeLongBegin()
		begin.SendsHeartbeats = true
		lockingStep := makeGetStep(key("a"))
		lockingStep.GetGet().ForUpdate = true
		sendRequests(t, stream, makeStepRequest(silentID, begin, lockingStep), makeStepRequest(plainID, makeLongBegin(), makeWriteStep(makePut(key("b"), "plain"))))
		receiveResponses(t, stream, 2)
		node.commitPuts(makePut(key("a"), "other"))

		sendRequests(t, stream, makeStepRequest(silentID, nil, makeCommitStep()), makeStepRequest(plainID, nil, makeCommitStep()))
		if responses := receiveResponses(t, stream, 2); responses[0].GetError().GetReason() != parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE || responses[1].GetError() != nil {
			t.Fatalf("responses=%v, expected UNAVAILABLE and a commit", responses)
		}
	})
}

func TestHeartbeatsOfTheGoClientKeepAnIdleTransactionOpen(t *testing.T) {
	db, err := client.Connect(t.Context(), client.Config{Endpoints: sharedCluster.Endpoints, IdleTimeout: conditionTimeout, TransactionTimeout: conditionTimeout})
	requireNoError(t, err)
	defer db.Close()
	_, err = db.RunTransaction(t.Context(), func(txn *client.Transaction) error {
		defer time.Sleep(1500 * time.Millisecond)
		return getError(txn.GetForUpdate(t.Context(), newKeyFactory()("a")))
	})
	requireNoError(t, err)
}
