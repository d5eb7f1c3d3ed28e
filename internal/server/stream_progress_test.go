package server_test

import (
	"context"
	"fmt"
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

// retryOnBothStreams repeats attempt on each kind of stream until it returns nil. Each
// attempt uses the next node, because a node can count as slow for longer than conditionTimeout.
func retryOnBothStreams(t *testing.T, attempt func(*testing.T, testNode, parakvv1.KeyValue_MultiplexClient) error) {
	for _, name := range []string{"Multiplex", "direct"} {
		t.Run(name, func(t *testing.T) {
			attemptCount := 0
			waitUntil(t, func() (err error) {
				defer func() { t.Logf("attempt %d has error=%v", attemptCount, err) }()
				endpoint := sharedCluster.Endpoints[attemptCount%len(sharedCluster.Endpoints)]
				attemptCount++
				node := connectNode(t, endpoint)
				defer node.connection.Close()
				if name == "direct" {
					stream := openDirectStream(t, endpoint)
					defer stream.socket.Close()
					return attempt(t, node, stream)
				}
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				return attempt(t, node, node.openMultiplex(ctx))
			})
		})
	}
}

func (n testNode) countEvents(event string) uint64 {
	return n.waitForStatus((*parakvv1.GetNodeStatusResponse).GetInitialized).EventCounts[event]
}

func countSuspectedCoordinators(t *testing.T) uint64 {
	return countClusterEvents(t, "coordinator_suspected")
}

func countClusterEvents(t *testing.T, event string) (eventCount uint64) {
	for _, endpoint := range sharedCluster.Endpoints {
		node := connectNode(t, endpoint)
		eventCount += node.countEvents(event)
		node.connection.Close()
	}
	return eventCount
}

// newRecoveryAbortCheck returns a function that gives an error for a commit that recovery has aborted. That
// fails the test unless the coordinator has been slow or suspected since this call, as on contended cores.
func newRecoveryAbortCheck(t *testing.T, coordinator testNode) func(commit *parakvv1.Response) error {
	endedSlownessCount, suspicionCount := coordinator.countEvents("slowness_ended"), countSuspectedCoordinators(t)
	return func(commit *parakvv1.Response) error {
		if !strings.Contains(commit.GetError().GetMessage(), "aborted by recovery") {
			return nil
		}
		if coordinator.countEvents("slowness_detected") == endedSlownessCount && countSuspectedCoordinators(t) == suspicionCount {
			t.Fatalf("the lock holder's commit has error=%v, but its coordinator was neither slow nor suspected", commit.GetError())
		}
		return fmt.Errorf("the lock holder's commit has error=%v", commit.GetError())
	}
}

func TestStreamReadsTheCommitThatItsOtherRequestsWaitFor(t *testing.T) {
	retryOnBothStreams(t, func(t *testing.T, node testNode, stream parakvv1.KeyValue_MultiplexClient) error {
		key, checkRecoveryAbort := newKeyFactory(), newRecoveryAbortCheck(t, node)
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
				request = node.makeBatchRequest(0, makePut(key("a"), strconv.Itoa(index)))
				request.ProtoReflect().SetUnknown(padding)
			}
			request.RequestId, request.TimeoutMicroseconds = uint64(index), uint64(parakvv1.MaxTimeout.Microseconds())
			requireNoError(t, stream.Send(&parakvv1.RequestFrame{Requests: []*parakvv1.Request{request}}))
		}
		response := receiveResponses(t, stream, batchCount+1)[batchCount]
		if err := checkRecoveryAbort(response); err != nil {
			return err
		}
		if response.GetStep().GetCommit() == nil {
			t.Fatalf("the lock holder has response=%v, expected a commit", response)
		}
		return nil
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
