package server_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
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

// commitProxy ends the client's HTTP/2 connection, so it answers the node's pings itself. It forwards timeouts and resets.
type commitProxy struct {
	parakvv1.UnimplementedKeyValueServer
	backend testNode
}

func (p commitProxy) GetCluster(ctx context.Context, request *parakvv1.GetClusterRequest) (*parakvv1.GetClusterResponse, error) {
	return p.backend.GetCluster(ctx, request)
}

func (p commitProxy) CommitBatch(ctx context.Context, request *parakvv1.CommitBatchRequest) (*parakvv1.CommitResponse, error) {
	return p.backend.CommitBatch(ctx, request)
}

func TestProxiedCommitWithoutAnIDIsNotExecutedAfterItsCallHasEnded(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	proxy := grpc.NewServer()
	parakvv1.RegisterKeyValueServer(proxy, commitProxy{backend: connectSharedNode(t)})
	go func() { _ = proxy.Serve(listener) }()
	defer proxy.Stop()

	// On a busy machine, a delivery can time out on the node.
	key := newKeyFactory()("a")
	var violation error
	for deadline := time.Now().Add(conditionTimeout); violation == nil && time.Now().Before(deadline); violation = checkKeyAbsence(t, key) {
		node, socket := connectStalledNode(t, listener.Addr().String())
		requireCode(t, commitsWithoutID["CommitBatch"](newTimeoutContext(t, delayedCommitTimeout), node, makePut(key, "late")), codes.DeadlineExceeded)
		deliverEndedCall(t, socket)
	}
	testcheck.ExpectFailure(t, "A delayed commit without an ID can land at any time behind an HTTP/2 proxy", violation)
}
