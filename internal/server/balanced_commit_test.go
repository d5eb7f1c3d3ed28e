package server_test

import (
	"context"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// roundRobinProxy ends the client's HTTP/2 connection, and passes each call to the next backend.
type roundRobinProxy struct {
	parakvv1.UnimplementedKeyValueServer
	backends  []testNode
	callCount atomic.Uint64
}

func (p *roundRobinProxy) getNextBackend() testNode {
	return p.backends[p.callCount.Add(1)%uint64(len(p.backends))]
}

func (p *roundRobinProxy) GetCluster(ctx context.Context, request *parakvv1.GetClusterRequest) (*parakvv1.GetClusterResponse, error) {
	return p.getNextBackend().GetCluster(ctx, request)
}

func (p *roundRobinProxy) CreateTransactionId(ctx context.Context, request *parakvv1.CreateTransactionIdRequest) (*parakvv1.CreateTransactionIdResponse, error) {
	return p.getNextBackend().CreateTransactionId(ctx, request)
}

func (p *roundRobinProxy) CommitBatch(ctx context.Context, request *parakvv1.CommitBatchRequest) (*parakvv1.CommitResponse, error) {
	return p.getNextBackend().CommitBatch(ctx, request)
}

func (p *roundRobinProxy) GetOutcome(ctx context.Context, request *parakvv1.GetOutcomeRequest) (*parakvv1.GetOutcomeResponse, error) {
	return p.getNextBackend().GetOutcome(ctx, request)
}

func startRoundRobinProxy(t *testing.T, endpoints ...string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	service := &roundRobinProxy{}
	for _, endpoint := range endpoints {
		service.backends = append(service.backends, connectNode(t, endpoint))
	}
	proxy := grpc.NewServer()
	parakvv1.RegisterKeyValueServer(proxy, service)
	go func() { _ = proxy.Serve(listener) }()
	t.Cleanup(proxy.Stop)
	return listener.Addr().String()
}

func TestCommitsSucceedThroughARoundRobinProxy(t *testing.T) {
	proxy, key := connectNode(t, startRoundRobinProxy(t, sharedCluster.Endpoints...)), newKeyFactory()
	for range 2 * len(sharedCluster.Endpoints) {
		requireNoError(t, getError(proxy.commitWithNewID(t.Context(), makeIncrementBatch(key("a"), key("1")))))
	}
	connectSharedNode(t).requireValue(key("1"), strconv.Itoa(2*len(sharedCluster.Endpoints)))
}

func makeIncrementBatch(keys ...[]byte) *parakvv1.CommitBatchRequest {
	batch := makeBatch()
	for _, key := range keys {
		add := makeAdd(key, 1)
		add.CreateIfAbsent = true
		batch.Operations = append(batch.Operations, add)
	}
	return batch
}

func TestStreamsTakeTheIDOfAnotherNode(t *testing.T) {
	other, key := connectNode(t, sharedCluster.Endpoints[1]), newKeyFactory()
	runOnBothStreams(t, func(t *testing.T, stream parakvv1.KeyValue_MultiplexClient) {
		requireNoError(t, exchangeRequest(stream, other.makeCommitRequest(newKeyFactory()("a"))))
	})
	first := makeWriteStep(makePut(key("a"), "first"))
	first.TransactionId = other.createTransactionID(key("a"))
	requireNoError(t, getError(runSteps(connectSharedNode(t).openTransact(t.Context()), first, makeGetStep(key("a")), makeCommitStep())))
	other.requireValue(key("a"), "first")
}

func TestRepeatedDeliveriesApplyOnceWhileANodeStops(t *testing.T) {
	const batchCount, deliveryCount = 90, 3
	cluster := servertest.StartCluster(t, servertest.Options{})
	proxy, key := connectNode(t, startRoundRobinProxy(t, cluster.Endpoints...)), newKeyFactory()
	var ids [batchCount][]byte
	for index := range ids {
		ids[index] = proxy.createTransactionID(key("a"))
	}
	var deliveries sync.WaitGroup
	var codesByBatch [batchCount][deliveryCount]codes.Code
	for index, id := range ids {
		batch := makeIncrementBatch(key("a"), key("1"))
		batch.TransactionId = id
		for delivery := range deliveryCount {
			deliveries.Go(func() { codesByBatch[index][delivery] = status.Code(getError(proxy.CommitBatch(t.Context(), batch))) })
		}
		switch index {
		case batchCount / 3:
			deliveries.Wait()
		case 2 * batchCount / 3:
			requireNoError(t, cluster.StopNode(1))
		}
	}
	deliveries.Wait()

	committedCount := 0
	for index, id := range ids {
		var outcome *parakvv1.GetOutcomeResponse
		waitUntil(t, func() (err error) {
			outcome, err = proxy.GetOutcome(t.Context(), &parakvv1.GetOutcomeRequest{TransactionId: id})
			return err
		})
		isCommitted := outcome.Outcome == parakvv1.Outcome_OUTCOME_COMMITTED
		if isCommitted {
			committedCount++
		}
		for _, code := range codesByBatch[index] {
			if isIndefinite := code == codes.Unknown || code == codes.Unavailable; !isIndefinite && (code == codes.OK) != isCommitted {
				t.Errorf("batch %d has code=%v, but outcome=%v", index, code, outcome.Outcome)
			}
		}
	}
	if committedCount == 0 || committedCount == batchCount {
		t.Fatalf("committed_count=%d, expected that only some of %d batches commit", committedCount, batchCount)
	}
	for _, name := range []string{"a", "1"} {
		connectNode(t, cluster.Endpoints[0]).requireValue(key(name), strconv.Itoa(committedCount))
	}
}
