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
		waitForLocks(t, sharedCluster, false)
		id := node.createTransactionID(key("a"))
		sendRequests(t, stream, makeStepRequest(id, makeLongBegin(), makeWriteStep(makePut(key("a"), "locked"))))
		receiveResponses(t, stream, 1)
		waitForLocks(t, sharedCluster, true)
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
		waitForLocks(t, sharedCluster, false)
		sendRequests(t, stream, makeStepRequest(plainID, makeLongBegin(), makeWriteStep(makePut(key("b"), "plain"))))
		receiveResponses(t, stream, 1)
		waitForLocks(t, sharedCluster, true)
		// The step locks one key and waits for the other, so only its abort gives it a response.
		waitingStep := makeGetStep(key("b"))
		waitingStep.Operations = []*parakvv1.Operation{makePut(key("a"), "silent")}
		sendRequests(t, stream, makeStepRequest(silentID, begin, waitingStep))
		if failure := receiveResponses(t, stream, 1)[0].GetError(); failure.GetReason() != parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE || !strings.Contains(failure.Message, "no heartbeat") {
			t.Fatalf("failure=%v, expected UNAVAILABLE for the missing heartbeats", failure)
		}

		sendRequests(t, stream, makeStepRequest(plainID, nil, makeCommitStep()))
		receiveResponses(t, stream, 1)
		waitForLocks(t, sharedCluster, false)
		node.requireValue(key("a"), "")
		node.requireValue(key("b"), "plain")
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
