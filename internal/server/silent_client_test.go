package server_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// idlePeriod exceeds the time after which a silent client loses its locks.
const idlePeriod = 1500 * time.Millisecond

// pausableSocket sends nothing while pause is locked.
type pausableSocket struct {
	net.Conn
	pause *sync.Mutex
}

func (s pausableSocket) Write(output []byte) (int, error) {
	s.pause.Lock()
	defer s.pause.Unlock()
	return s.Conn.Write(output)
}

func connectPausableNode(t *testing.T, pause *sync.Mutex) testNode {
	connection, err := grpc.NewClient("passthrough:///"+sharedCluster.Endpoints[0], grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return pausableSocket{socket, pause}, err
		}))
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return testNode{KeyValueClient: parakvv1.NewKeyValueClient(connection), t: t}
}

func TestGRPCClientKeepsItsLocksOnlyWhileItAnswersPings(t *testing.T) {
	for name, openStream := range map[string]func(testNode) func(*parakvv1.Request) error{
		"Transact": func(node testNode) func(*parakvv1.Request) error {
			stream := node.openRawTransact(node.t.Context())
			return func(request *parakvv1.Request) error { return getError(runSteps(stream, request.GetStep())) }
		},
		"Multiplex": func(node testNode) func(*parakvv1.Request) error {
			stream := node.openMultiplex(node.t.Context())
			return func(request *parakvv1.Request) error { return exchangeRequest(stream, request) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			var pause sync.Mutex
			node, key := connectPausableNode(t, &pause), newKeyFactory()("a")
			id, exchangeStep := node.createTransactionID(key), openStream(node)
			waitForLocks(t, sharedCluster, false)
			requireNoError(t, exchangeStep(makeStepRequest(id, makeLongBegin(), makeWriteStep(makePut(key, "locked")))))
			time.Sleep(idlePeriod)
			requireNoError(t, exchangeStep(makeStepRequest(id, nil, makeGetStep(key))))
			waitForLocks(t, sharedCluster, true)
			func() {
				pause.Lock()
				defer pause.Unlock()
				waitForLocks(t, sharedCluster, false)
			}()
			// The error would be gRPC's if its keepalive had closed the connection.
			commit := makeStepRequest(id, nil, makeCommitStep())
			commit.GetStep().StepNumber = 3
			testcheck.CheckErrorText(t, exchangeStep(commit), "has no open transaction")
		})
	}
}

func TestSilentDirectStreamWithoutHeartbeatsLosesItsLocks(t *testing.T) {
	node, key, stream := connectSharedNode(t), newKeyFactory()("a"), openDirectStream(t, sharedCluster.Endpoints[0])
	id := node.createTransactionID(key)
	requireNoError(t, exchangeRequest(stream, makeStepRequest(id, makeLongBegin(), makeWriteStep(makePut(key, "locked")))))
	time.Sleep(idlePeriod)
	var violation error
	if exchangeRequest(stream, makeStepRequest(id, nil, makeCommitStep())) == nil {
		violation = errors.New("the transaction was still open after the idle period")
	}
	testcheck.ExpectFailure(t, "A silent client that the node cannot ping keeps its locks until its idle timeout", violation)
}
