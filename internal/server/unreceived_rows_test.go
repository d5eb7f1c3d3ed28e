package server_test

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestMultiplexShedsReadsOfTransactionsByAbortingThem(t *testing.T) {
	const readCount = 300
	runOnBothStreams(t, func(t *testing.T, stream parakvv1.KeyValue_MultiplexClient) {
		node, key := connectSharedNode(t), newKeyFactory()
		node.commitPuts(makePut(key("large"), strings.Repeat("v", parakvv1.MaxValueBytes)))
		readerID, otherID := node.createTransactionID(key("reader")), node.createTransactionID(key("other"))
		requests := []*parakvv1.Request{
			makeStepRequest(otherID, makeLongBegin(), makeWriteStep(makePut(key("other"), "v"))),
			makeStepRequest(readerID, makeLongBegin(), makeWriteStep(makePut(key("reader"), "v"))),
		}
		for range readCount {
			requests = append(requests, makeStepRequest(readerID, nil, makeGetStep(key("large"))))
		}
		requests = append(requests, makeStepRequest(readerID, nil, makeCommitStep()))
		for index, request := range requests[1:] {
			request.GetStep().StepNumber = uint32(index + 1)
		}
		countShedRequests := func() uint64 {
			return node.waitForStatus((*parakvv1.GetNodeStatusResponse).GetInitialized).EventCounts["request_shed"]
		}
		previousCount := countShedRequests()
		sendRequests(t, stream, requests...)
		waitUntil(t, func() error {
			if countShedRequests() == previousCount {
				return errors.New("no read was rejected")
			}
			return nil
		})

		if commit := receiveResponses(t, stream, len(requests))[len(requests)-1]; commit.GetError().GetReason() != parakvv1.ErrorReason_ERROR_REASON_OVERLOADED {
			t.Fatalf("the commit behind the rejected read has response=%v, expected OVERLOADED", commit)
		}
		sendRequests(t, stream, makeStepRequest(otherID, nil, makeCommitStep()))
		receiveResponses(t, stream, 1)
		node.requireValue(key("reader"), "")
		node.requireValue(key("other"), "v")
	})
}

// startHeartbeats sends request every 50 ms, until the returned function is called.
func startHeartbeats(stream parakvv1.KeyValue_MultiplexClient, request *parakvv1.Request) (stop func() (sentCount int, err error)) {
	request.TimeoutMicroseconds = uint64(conditionTimeout.Microseconds())
	var (
		sender    sync.WaitGroup
		isStopped atomic.Bool
		sentCount int
		err       error
	)
	sender.Go(func() {
		for ; err == nil && !isStopped.Load(); sentCount++ {
			time.Sleep(50 * time.Millisecond)
			err = stream.Send(&parakvv1.RequestFrame{Requests: []*parakvv1.Request{request}})
		}
	})
	return func() (int, error) {
		isStopped.Store(true)
		sender.Wait()
		return sentCount, err
	}
}

func TestUnreadInputKeepsNoTransactionOfASilentClientOpen(t *testing.T) {
	runOnBothStreams(t, func(t *testing.T, stream parakvv1.KeyValue_MultiplexClient) {
		node, key := connectSharedNode(t), newKeyFactory()
		node.commitPuts(makePut(key("large"), strings.Repeat("v", parakvv1.MaxValueBytes)))
		waitForLocks(t, sharedCluster, false)
		begin := makeLongBegin()
		begin.SendsHeartbeats = true
		requests := []*parakvv1.Request{makeStepRequest(node.createTransactionID(key("a")), begin, makeWriteStep(makePut(key("a"), "v")))}
		for range 100 {
			requests = append(requests, makeGetRequest(key("large")))
		}
		sendRequests(t, stream, requests...)
		// The node reads none of these requests while its responses wait, but their arrival counts.
		// They continue until the lock is observed, because a busy node's status can take longer than the silence limit.
		stopHeartbeats := startHeartbeats(stream, makeGetRequest(key("absent")))
		defer func() { _, _ = stopHeartbeats() }()
		time.Sleep(2 * time.Second)
		waitForLocks(t, sharedCluster, true)
		heartbeatCount, err := stopHeartbeats()
		requireNoError(t, err)
		waitForLocks(t, sharedCluster, false)
		// The stream is intact, so it was not its failure that released the lock.
		for responseCount := 0; responseCount < len(requests)+heartbeatCount; {
			frame, err := stream.Recv()
			requireNoError(t, err)
			responseCount += len(frame.Responses)
		}
	})
}
