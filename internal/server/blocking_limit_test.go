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
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// idlePeriod exceeds the blocking limit of a first attempt.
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

// A synchronous gRPC library sends nothing between two calls, not even the answer to an HTTP/2 ping.
func TestGRPCClientThatIsSilentBetweenStepsCommitsItsFirstAttempt(t *testing.T) {
	runOnGRPCStreams(t, func(t *testing.T, pause *sync.Mutex, getStream func() stepExchanger) {
		node, key, exchangeStep := connectSharedNode(t), newKeyFactory()("a"), getStream()
		id := node.createTransactionID(key)
		requireNoError(t, exchangeStep(makeStepRequest(id, makeLongBegin(), makeWriteStep(makePut(key, "written")))))
		pause.Lock()
		time.Sleep(idlePeriod)
		pause.Unlock()
		requireNoError(t, exchangeStep(makeStepRequest(id, nil, makeCommitStep())))
		node.requireValue(key, "written")
	})
}

// requireAbortOfBlockingTransaction holds pause while another client waits for the transaction's lock.
func requireAbortOfBlockingTransaction(t *testing.T, exchangeStep stepExchanger, pause *sync.Mutex) {
	node, key := connectSharedNode(t), newKeyFactory()("a")
	id, step := node.createTransactionID(key), makeGetStep(key)
	step.GetGet().ForUpdate = true
	requireNoError(t, exchangeStep(makeStepRequest(id, makeLongBegin(), step)))
	pause.Lock()
	node.commitPuts(makePut(key, "rival"))
	pause.Unlock()
	testcheck.CheckErrorText(t, exchangeStep(makeStepRequest(id, nil, makeCommitStep(makePut(key, "blocker")))), "blocking_limit=800ms")
	node.requireValue(key, "rival")
}

func TestPausedGRPCClientLosesItsLockToAWaiter(t *testing.T) {
	runOnGRPCStreams(t, func(t *testing.T, pause *sync.Mutex, getStream func() stepExchanger) {
		requireAbortOfBlockingTransaction(t, getStream(), pause)
	})
}

func TestStreamWithoutHeartbeatsLosesItsLockToAWaiter(t *testing.T) {
	runOnBothStreams(t, func(t *testing.T, stream parakvv1.KeyValue_MultiplexClient) {
		requireAbortOfBlockingTransaction(t, func(request *parakvv1.Request) error { return exchangeRequest(stream, request) }, new(sync.Mutex))
	})
}

// setMaxBlockingTime returns once the node at endpoint applies the setting.
func setMaxBlockingTime(t *testing.T, endpoint string, limit time.Duration) {
	var pool adminclient.Pool
	defer pool.Close()
	changes := &parakvv1.ClusterSettings{MaxBlockingTimeMicroseconds: new(uint64(limit.Microseconds()))}
	requireNoError(t, getError(pool.NewPlacement([]string{endpoint}).SetClusterSettings(t.Context(), changes)))
	requireNoError(t, getError(parakvv1.NewClusterClient(connectNode(t, endpoint).connection).GetSettings(t.Context(), &parakvv1.GetSettingsRequest{})))
}

// makeUnlimitedBegin raises the cluster's setting, and begins a retry that has reached it. No limit then ends that transaction within a test.
func makeUnlimitedBegin(t *testing.T, endpoint string) *parakvv1.BeginTransaction {
	setMaxBlockingTime(t, endpoint, parakvv1.MaxTimeout)
	begin := makeLongBegin()
	begin.Options = &parakvv1.TransactionOptions{Priority: uint64(hlc.MakeTimestamp(1, hlc.MaxNodeID))}
	return begin
}

func TestGoClientRetriesABlockingTransactionUpToTheSetting(t *testing.T) {
	endpoint := startDedicatedCluster(t).Endpoints[0]
	setMaxBlockingTime(t, endpoint, 1600*time.Millisecond)
	config := client.Config{Endpoints: []string{endpoint}, DisableDiscovery: true, IdleTimeout: conditionTimeout, TransactionTimeout: conditionTimeout, SilenceTimeout: conditionTimeout}
	db, err := client.Connect(t.Context(), config)
	requireNoError(t, err)
	defer db.Close()
	node, key, attemptCount := connectNode(t, endpoint), newKeyFactory()("a"), 0
	_, err = db.RunTransaction(t.Context(), func(txn *client.Transaction) error {
		attemptCount++
		requireNoError(t, getError(txn.GetForUpdate(t.Context(), key)))
		node.commitPuts(makePut(key, "rival"))
		return txn.Put(t.Context(), key, []byte("blocker"))
	})
	if !errors.Is(err, client.ErrLimitExceeded) || attemptCount != 2 {
		t.Errorf("error=%v and attempt_count=%d, expected ErrLimitExceeded after the limits of 800 ms and 1.6 s", err, attemptCount)
	}
	testcheck.CheckErrorText(t, err, "max-blocking-time")
	node.requireValue(key, "rival")
}
