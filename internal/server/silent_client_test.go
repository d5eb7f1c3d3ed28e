package server_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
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
	return connectPausableEndpoint(t, sharedCluster.Endpoints[0], pause)
}

func connectPausableEndpoint(t *testing.T, endpoint string, pause *sync.Mutex) testNode {
	return connectWithDialer(t, func(ctx context.Context, _ string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint)
		return pausableSocket{socket, pause}, err
	})
}

func connectWithDialer(t *testing.T, dialSocket func(context.Context, string) (net.Conn, error)) testNode {
	connection, err := grpc.NewClient("passthrough:///"+sharedCluster.Endpoints[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(dialSocket))
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return testNode{KeyValueClient: parakvv1.NewKeyValueClient(connection), t: t}
}

type stepExchanger func(*parakvv1.Request) error

// runOnGRPCStreams passes a function that returns the stream for a new transaction.
func runOnGRPCStreams(t *testing.T, test func(t *testing.T, pause *sync.Mutex, getStream func() stepExchanger)) {
	var pause sync.Mutex
	t.Run("Transact", func(t *testing.T) {
		node := connectPausableNode(t, &pause)
		test(t, &pause, func() stepExchanger {
			stream := node.openRawTransact(t.Context())
			return func(request *parakvv1.Request) error { return getError(runSteps(stream, request.GetStep())) }
		})
	})
	t.Run("Multiplex", func(t *testing.T) {
		stream := connectPausableNode(t, &pause).openMultiplex(t.Context())
		test(t, &pause, func() stepExchanger {
			return func(request *parakvv1.Request) error { return exchangeRequest(stream, request) }
		})
	})
}

func pauseUntilUnlocked(t *testing.T, pause *sync.Mutex) {
	waitForLocks(t, sharedCluster, true)
	pause.Lock()
	defer pause.Unlock()
	waitForLocks(t, sharedCluster, false)
}

func TestGRPCClientKeepsItsLocksOnlyWhileItAnswersPings(t *testing.T) {
	runOnGRPCStreams(t, func(t *testing.T, pause *sync.Mutex, getStream func() stepExchanger) {
		key, exchangeStep := newKeyFactory()("a"), getStream()
		id := connectSharedNode(t).createTransactionID(key)
		waitForLocks(t, sharedCluster, false)
		requireNoError(t, exchangeStep(makeStepRequest(id, makeLongBegin(), makeWriteStep(makePut(key, "locked")))))
		time.Sleep(idlePeriod)
		requireNoError(t, exchangeStep(makeStepRequest(id, nil, makeGetStep(key))))
		pauseUntilUnlocked(t, pause)
		commit := makeStepRequest(id, nil, makeCommitStep())
		commit.GetStep().StepNumber = 3
		testcheck.CheckErrorText(t, exchangeStep(commit), "answer to a ping")
	})
}

// requireCommitOfSilentRetry takes a function that makes the client silent during its argument.
func requireCommitOfSilentRetry(t *testing.T, begin *parakvv1.BeginTransaction, getStream func() stepExchanger, runSilently func(func())) {
	node, key := connectSharedNode(t), newKeyFactory()
	waitForLocks(t, sharedCluster, false)
	runAttempt := func() error {
		id, exchangeStep, step := node.createTransactionID(key("a")), getStream(), makeGetStep(key("1"))
		step.Operations, step.GetGet().ForUpdate = []*parakvv1.Operation{makePut(key("a"), "written")}, true
		requireNoError(t, exchangeStep(makeStepRequest(id, begin, step)))
		runSilently(func() {
			time.Sleep(idlePeriod)
			waitForLocks(t, sharedCluster, false)
		})
		return exchangeStep(makeStepRequest(id, nil, makeCommitStep()))
	}
	testcheck.CheckErrorText(t, runAttempt(), "no heartbeat")
	requireNoError(t, runAttempt())
	node.requireValue(key("a"), "written")
}

func TestGRPCClientThatIsRepeatedlySilentCommitsItsRetry(t *testing.T) {
	runOnGRPCStreams(t, func(t *testing.T, pause *sync.Mutex, getStream func() stepExchanger) {
		requireCommitOfSilentRetry(t, makeLongBegin(), getStream, func(wait func()) {
			pause.Lock()
			defer pause.Unlock()
			wait()
		})
	})
}

func TestClientThatRepeatedlyMissesHeartbeatsCommitsItsRetry(t *testing.T) {
	runOnBothStreams(t, func(t *testing.T, stream parakvv1.KeyValue_MultiplexClient) {
		begin := makeLongBegin()
		begin.SendsHeartbeats = true
		exchangeStep := func(request *parakvv1.Request) error { return exchangeRequest(stream, request) }
		requireCommitOfSilentRetry(t, begin, func() stepExchanger { return exchangeStep }, func(wait func()) { wait() })
	})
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

func TestSilentClientLosesItsReservationsAndCanTakeThemAgain(t *testing.T) {
	for name, makeStep := range map[string]func(key []byte) *parakvv1.TransactionStep{
		"get": makeGetForUpdateStep,
		"scan": func(key []byte) *parakvv1.TransactionStep {
			scan := &parakvv1.ScanRequest{Span: &parakvv1.Span{Start: key, End: append(slices.Clone(key), 1)}, ForUpdate: true}
			return &parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Scan{Scan: scan}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			// A new leaseholder has no reservations, and a stale transaction loses its own. Contended cores cause both.
			countLosses := func() uint64 { return countClusterEvents(t, "leader_elected") + countSuspectedCoordinators(t) }
			const maxAttemptCount = 10
			for attemptCount := 1; ; attemptCount++ {
				lossCount := countLosses() + countClusterEvents(t, "slowness_ended")
				// A node can count as slow for minutes, so each attempt has another coordinator.
				err := checkReservationsOfSilentClient(t, sharedCluster.Endpoints[(attemptCount-1)%len(sharedCluster.Endpoints)], makeStep)
				if err == nil {
					return
				} else if countLosses()+countClusterEvents(t, "slowness_detected") == lossCount || attemptCount == maxAttemptCount {
					t.Fatalf("attempt_count=%d: %v", attemptCount, err)
				}
				t.Logf("repeating after a lease move, a suspicion or a slow node: %v", err)
			}
		})
	}
}

// checkReservationsOfSilentClient returns an error if a rival gets the key while the client is not silent.
func checkReservationsOfSilentClient(t *testing.T, endpoint string, makeStep func(key []byte) *parakvv1.TransactionStep) error {
	var pause sync.Mutex
	node, key := connectNode(t, endpoint), newKeyFactory()("a")
	streamContext, closeStream := context.WithCancel(t.Context())
	defer closeStream()
	id, stream := node.createTransactionID(key), connectPausableEndpoint(t, endpoint, &pause).openMultiplex(streamContext)
	reserveAsRival := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return getError(runSteps(node.openRawTransact(ctx), makeGetForUpdateStep(key)))
	}
	requireNoError(t, exchangeRequest(stream, makeStepRequest(id, makeLongBegin(), makeStep(key))))
	for index, step := range []*parakvv1.TransactionStep{makeStep(key), makeCommitStep(makePut(key, "written"))} {
		if reserveAsRival(200*time.Millisecond) == nil {
			return fmt.Errorf("step %d did not reserve the key", index+1)
		}
		pause.Lock()
		err := reserveAsRival(time.Minute)
		pause.Unlock()
		requireNoError(t, err)
		request := makeStepRequest(id, nil, step)
		step.StepNumber = uint32(index + 2)
		requireNoError(t, exchangeRequest(stream, request))
	}
	node.requireValue(key, "written")
	return nil
}

func makeGetForUpdateStep(key []byte) *parakvv1.TransactionStep {
	step := makeGetStep(key)
	step.GetGet().ForUpdate = true
	return step
}
