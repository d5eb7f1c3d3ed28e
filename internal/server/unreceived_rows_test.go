package server_test

import (
	"errors"
	"fmt"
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

// synchronizedStream allows concurrent calls of Send.
type synchronizedStream struct {
	parakvv1.KeyValue_MultiplexClient
	sendMutex sync.Mutex
}

func (s *synchronizedStream) Send(frame *parakvv1.RequestFrame) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	return s.KeyValue_MultiplexClient.Send(frame)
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

func countLocksAndRecoveryAborts(t *testing.T) (lockCount, abortCount uint64) {
	for _, endpoint := range sharedCluster.Endpoints {
		node := connectNode(t, endpoint)
		nodeStatus := node.waitForStatus((*parakvv1.GetNodeStatusResponse).GetInitialized)
		node.connection.Close()
		lockCount += nodeStatus.LockCount
		abortCount += nodeStatus.EventCounts["recovery_no_record"]
	}
	return lockCount, abortCount
}

func TestUnreadInputKeepsNoTransactionOfASilentClientOpen(t *testing.T) {
	retryOnBothStreams(t, checkSilenceBehindUnreadInput)
}

// checkSilenceBehindUnreadInput returns an error if the lock disappeared for another reason than
// the client's silence. Nodes that lack CPU time start recoveries and transfer leases.
func checkSilenceBehindUnreadInput(t *testing.T, node testNode, stream parakvv1.KeyValue_MultiplexClient) error {
	// The responses exceed the 16 MiB at which the node stops reading, plus the buffers of the transport.
	const largeReadCount = 48
	key, largeValue := newKeyFactory(), strings.Repeat("v", parakvv1.MaxValueBytes)
	node.commitPuts(makePut(key("large"), largeValue))
	waitForLocks(t, sharedCluster, false)
	begin := makeLongBegin()
	begin.SendsHeartbeats = true
	stream = &synchronizedStream{KeyValue_MultiplexClient: stream}
	_, previousAbortCount := countLocksAndRecoveryAborts(t)
	id := node.createTransactionID(key("a"))
	sendRequests(t, stream, makeStepRequest(id, begin, makeWriteStep(makePut(key("a"), "v"))))
	// The node reads none of these requests while its responses wait, but their arrival counts.
	// They continue until the lock is observed, because a busy node's status can take longer than the silence limit.
	stopHeartbeats := startHeartbeats(stream, makeGetRequest(key("absent")))
	defer func() { _, _ = stopHeartbeats() }()
	for range largeReadCount {
		sendRequests(t, stream, makeGetRequest(key("large")))
		// This read paces the others. A burst would delay the nodes' messages until they suspect each other.
		node.requireValue(key("large"), largeValue)
	}
	time.Sleep(2 * time.Second)
	var lockCount, abortCount uint64
	waitUntil(t, func() error {
		if lockCount, abortCount = countLocksAndRecoveryAborts(t); lockCount == 0 && abortCount == previousAbortCount {
			return errors.New("lock_count=0, although the client sends heartbeats and recovery aborted nothing")
		}
		return nil
	})
	if lockCount == 0 {
		return errors.New("recovery aborted the transaction before its lock was observed")
	}
	heartbeatCount, err := stopHeartbeats()
	requireNoError(t, err)
	waitForLocks(t, sharedCluster, false)
	// The commit's error names the cause of the abort. A node's status also omits the lock during a lease transfer.
	commit := makeStepRequest(id, nil, makeCommitStep())
	commit.RequestId, commit.TimeoutMicroseconds = 1, uint64(conditionTimeout.Microseconds())
	requireNoError(t, stream.Send(&parakvv1.RequestFrame{Requests: []*parakvv1.Request{commit}}))
	// The stream is intact, so it was not its failure that released the lock.
	for responseCount := 0; responseCount < 2+largeReadCount+heartbeatCount; {
		frame, err := stream.Recv()
		requireNoError(t, err)
		responseCount += len(frame.Responses)
		for _, response := range frame.Responses {
			if response.RequestId == commit.RequestId && !strings.Contains(response.GetError().GetMessage(), "no heartbeat") {
				return fmt.Errorf("the commit has response=%v, expected an abort for missing heartbeats", response)
			}
		}
	}
	return nil
}
