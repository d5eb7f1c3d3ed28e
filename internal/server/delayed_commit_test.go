package server_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

const delayedCommitTimeout = time.Second

var commitsWithoutID = map[string]func(ctx context.Context, node testNode, operations ...*parakvv1.Operation) error{
	"CommitBatch": func(ctx context.Context, node testNode, operations ...*parakvv1.Operation) error {
		return getError(node.CommitBatch(ctx, makeBatch(operations...)))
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

func connectStalledNode(t *testing.T) (testNode, *delayingSocket) {
	tcpSocket, err := net.Dial("tcp", sharedCluster.Endpoints[0])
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

func TestCommitWithoutAnIDIsNotExecutedAfterItsCallHasEnded(t *testing.T) {
	const resetFrameBytes = 13
	for name, commit := range commitsWithoutID {
		t.Run(name, func(t *testing.T) {
			key := newKeyFactory()("a")
			node, socket := connectStalledNode(t)
			requireCode(t, commit(newTimeoutContext(t, delayedCommitTimeout), node, makePut(key, "late")), codes.DeadlineExceeded)
			time.Sleep(delayedCommitTimeout)
			// The RST_STREAM frame is in a later packet than the request.
			requireNoError(t, socket.deliverOutput(resetFrameBytes))
			time.Sleep(delayedCommitTimeout / 2)
			requireNoError(t, socket.deliverOutput(0))
			time.Sleep(delayedCommitTimeout / 2)
			requireNoError(t, checkKeyAbsence(t, key))
			waitUntil(t, func() error { return commit(t.Context(), node, makePut(key, "v")) })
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
		// The request is in transit meanwhile. On a busy machine, a delivery can time out on the node.
		time.Sleep(2 * delayedCommitTimeout)
		var violation error
		for deadline := time.Now().Add(conditionTimeout); violation == nil && time.Now().Before(deadline); violation = checkKeyAbsence(t, key) {
			requireNoError(t, stream.Send(&parakvv1.RequestFrame{Requests: []*parakvv1.Request{request}}))
			receiveResponses(t, stream, 1)
		}
		testcheck.ExpectFailure(t, "A delayed commit without an ID can land at any time on a stream or behind an HTTP/2 proxy", violation)
	})
}
