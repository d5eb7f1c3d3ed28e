package server_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

const delayedCommitTimeout = time.Second

var commitsWithoutID = map[string]func(ctx context.Context, node testNode, operations ...*parakvv1.Operation) error{
	"CommitBatch": func(ctx context.Context, node testNode, operations ...*parakvv1.Operation) error {
		return getError(node.CommitBatch(ctx, makeBatch(operations...)))
	},
	"Transact with two steps": func(ctx context.Context, node testNode, operations ...*parakvv1.Operation) error {
		stream, err := node.Transact(ctx)
		if err != nil {
			return err
		}
		write, commit := makeWriteStep(operations...), makeCommitStep()
		write.StepNumber, commit.StepNumber = 1, 2
		return getError(runSteps(stream, write, commit))
	},
	"Transact": func(ctx context.Context, node testNode, operations ...*parakvv1.Operation) error {
		stream, err := node.Transact(ctx)
		if err != nil {
			return err
		}
		step := makeCommitStep()
		step.StepNumber, step.Operations = 1, operations
		return getError(runSteps(stream, step))
	},
}

// delayingSocket accepts all output, as the buffer of a stalled TCP connection does.
type delayingSocket struct {
	net.Conn
	mutex     sync.Mutex
	isStalled bool
	delayed   []byte
}

func (s *delayingSocket) Write(output []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStalled {
		return s.Conn.Write(output)
	}
	s.delayed = append(s.delayed, output...)
	return len(output), nil
}

// deliverOutput sends the delayed output, except for its last keptBytes. The stall ends if that is zero.
func (s *delayingSocket) deliverOutput(keptBytes int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	byteCount, err := s.Conn.Write(s.delayed[:max(len(s.delayed)-keptBytes, 0)])
	s.delayed, s.isStalled = s.delayed[byteCount:], keptBytes > 0
	return err
}

func connectStalledNode(t *testing.T, address string) (testNode, *delayingSocket) {
	tcpSocket, err := net.Dial("tcp", address)
	requireNoError(t, err)
	socket := &delayingSocket{Conn: tcpSocket}
	node := connectWithDialer(t, func(context.Context, string) (net.Conn, error) { return socket, nil })
	requireNoError(t, getError(node.GetCluster(t.Context(), &parakvv1.GetClusterRequest{})))
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.isStalled = true
	return node, socket
}

func checkKeyAbsence(t *testing.T, key []byte) error {
	node := connectSharedNode(t)
	var response *parakvv1.GetResponse
	waitUntil(t, func() (err error) {
		response, err = node.Get(t.Context(), &parakvv1.GetRequest{Keys: [][]byte{key}})
		return err
	})
	if response.Rows[0].Exists {
		return fmt.Errorf("key=%q was committed after twice its timeout=%v", key, delayedCommitTimeout)
	}
	return nil
}

// deliverEndedCall delivers a call's output one delayedCommitTimeout after its end.
func deliverEndedCall(t *testing.T, socket *delayingSocket) {
	const resetFrameBytes = 13
	time.Sleep(delayedCommitTimeout)
	// The RST_STREAM frame is in a later packet than the request.
	requireNoError(t, socket.deliverOutput(resetFrameBytes))
	time.Sleep(delayedCommitTimeout / 2)
	requireNoError(t, socket.deliverOutput(0))
	time.Sleep(delayedCommitTimeout / 2)
}

func TestCommitWithoutAnIDIsNotExecutedAfterItsCallHasEnded(t *testing.T) {
	for name, commit := range commitsWithoutID {
		t.Run(name, func(t *testing.T) {
			key := newKeyFactory()("a")
			node, socket := connectStalledNode(t, sharedCluster.Endpoints[0])
			requireCode(t, commit(newTimeoutContext(t, delayedCommitTimeout), node, makePut(key, "late")), codes.DeadlineExceeded)
			deliverEndedCall(t, socket)
			requireNoError(t, checkKeyAbsence(t, key))
			failure := requireFailure(t, commit(t.Context(), node, makePut(key, "v")), codes.InvalidArgument, parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT)
			if !strings.Contains(failure.Message, "CreateTransactionId") {
				t.Errorf("message=%q, expected it to name CreateTransactionId", failure.Message)
			}
			requireNoError(t, checkKeyAbsence(t, key))
		})
	}
}

// No frame tells the node that the caller has stopped waiting for one request of a stream.
func TestMultiplexedCommitWithoutAnIDIsNotExecutedAfterItsTimeout(t *testing.T) {
	runOnBothStreams(t, func(t *testing.T, stream parakvv1.KeyValue_MultiplexClient) {
		key := newKeyFactory()("a")
		request := &parakvv1.Request{
			TimeoutMicroseconds: uint64(delayedCommitTimeout.Microseconds()),
			Body:                &parakvv1.Request_CommitBatch{CommitBatch: makeBatch(makePut(key, "late"))},
		}
		// The request is in transit meanwhile.
		time.Sleep(2 * delayedCommitTimeout)
		requireNoError(t, stream.Send(&parakvv1.RequestFrame{Requests: []*parakvv1.Request{request}}))
		// On a busy machine, an accepted batch could time out and leave its key absent too.
		if response := receiveResponses(t, stream, 1)[0]; response.GetError().GetReason() != parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT {
			t.Errorf("response=%v, expected INVALID_ARGUMENT", response)
		}
		requireNoError(t, checkKeyAbsence(t, key))
		node := connectSharedNode(t)
		waitUntil(t, func() error { return exchangeRequest(stream, node.makeCommitRequest(key)) })
	})
}

func TestProxiedCommitWithoutAnIDIsNotExecutedAfterItsCallHasEnded(t *testing.T) {
	key := newKeyFactory()("a")
	node, socket := connectStalledNode(t, startRoundRobinProxy(t, sharedCluster.Endpoints...))
	requireCode(t, commitsWithoutID["CommitBatch"](newTimeoutContext(t, delayedCommitTimeout), node, makePut(key, "late")), codes.DeadlineExceeded)
	deliverEndedCall(t, socket)
	requireNoError(t, checkKeyAbsence(t, key))
}

// The second delivery gets a new ID, so its commit step names the first one's.
func TestRepeatedTransactWithAGeneratedIDCommitsOnce(t *testing.T) {
	node, key := connectSharedNode(t), newKeyFactory()("a")
	write, commit := makeWriteStep(makeIncrementBatch(key).Operations...), makeCommitStep()
	responses, err := runSteps(node.openTransact(t.Context()), write, commit)
	requireNoError(t, err)
	commit.TransactionId = responses[0].TransactionId
	_, err = runSteps(node.openRawTransact(t.Context()), write, commit)
	requireFailure(t, err, codes.Unknown, parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS)
	node.requireValue(key, "1")
}
