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
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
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

// startClusterWithBlockingLimit returns an endpoint. Other test clusters have no such limit.
func startClusterWithBlockingLimit(t *testing.T) string {
	enableLimit := func(_ int, config *server.Config) { config.MinBlockingLimit = 0 }
	return servertest.StartCluster(t, servertest.Options{ToleratesStalls: true, Configure: enableLimit}).Endpoints[0]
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

// runOnAllStreams passes a new stream of each kind, whose socket sends nothing while pause is locked.
func runOnAllStreams(t *testing.T, test func(t *testing.T, node testNode, exchangeStep stepExchanger, pause *sync.Mutex)) {
	var pause sync.Mutex
	endpoint := startClusterWithBlockingLimit(t)
	t.Run("Transact", func(t *testing.T) {
		stream := connectPausableEndpoint(t, endpoint, &pause).openRawTransact(t.Context())
		test(t, connectNode(t, endpoint), func(request *parakvv1.Request) error { return getError(runSteps(stream, request.GetStep())) }, &pause)
	})
	for name, stream := range map[string]parakvv1.KeyValue_MultiplexClient{
		"Multiplex": connectPausableEndpoint(t, endpoint, &pause).openMultiplex(t.Context()),
		"direct":    openDirectStream(t, endpoint), // It sends nothing by itself.
	} {
		t.Run(name, func(t *testing.T) {
			test(t, connectNode(t, endpoint), func(request *parakvv1.Request) error { return exchangeRequest(stream, request) }, &pause)
		})
	}
}

// A synchronous gRPC library sends nothing between two calls, not even the answer to an HTTP/2 ping.
func TestClientThatIsSilentBetweenStepsCommitsItsFirstAttempt(t *testing.T) {
	runOnAllStreams(t, func(t *testing.T, node testNode, exchangeStep stepExchanger, pause *sync.Mutex) {
		key := newKeyFactory()("a")
		id := node.createTransactionID(key)
		requireNoError(t, exchangeStep(makeStepRequest(id, makeLongBegin(), makeWriteStep(makePut(key, "written")))))
		pause.Lock()
		time.Sleep(idlePeriod)
		pause.Unlock()
		requireNoError(t, exchangeStep(makeStepRequest(id, nil, makeCommitStep())))
		node.requireValue(key, "written")
	})
}

func TestPausedClientLosesItsLockToAWaiter(t *testing.T) {
	runOnAllStreams(t, func(t *testing.T, node testNode, exchangeStep stepExchanger, pause *sync.Mutex) {
		key := newKeyFactory()("a")
		id, step := node.createTransactionID(key), makeGetStep(key)
		step.GetGet().ForUpdate = true
		requireNoError(t, exchangeStep(makeStepRequest(id, makeLongBegin(), step)))
		pause.Lock()
		node.commitPuts(makePut(key, "rival"))
		pause.Unlock()
		testcheck.CheckErrorText(t, exchangeStep(makeStepRequest(id, nil, makeCommitStep(makePut(key, "blocker")))), "blocking_limit=800ms")
		node.requireValue(key, "rival")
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

func TestGoClientRetriesABlockingTransactionUpToTheSetting(t *testing.T) {
	endpoint := startClusterWithBlockingLimit(t)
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
