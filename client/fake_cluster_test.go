package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

const (
	// testTimeout only ends a test that has already failed.
	testTimeout         = 2 * time.Minute
	fakeCommitTimestamp = 4242
	// fakeClusterMicroseconds is far from wall time, so that a deadline derived
	// from the wall clock is noticed.
	fakeClusterMicroseconds = 1_000_000_000
)

// fakeHandler returns the response to a request, or nil to send none.
type fakeHandler func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response

// fakeCluster is a set of gRPC servers that respond as a test scripts them.
type fakeCluster struct {
	id                  uint64
	nodes               []*fakeNode
	clusterMicroseconds atomic.Uint64
	// failedNodeID, if not zero, is listed in every frame.
	failedNodeID atomic.Uint32

	mutex    channelMutex
	handle   fakeHandler
	received []receivedRequest
}

type receivedRequest struct {
	*parakvv1.Request
	node *fakeNode
}

type fakeNode struct {
	parakvv1.UnimplementedKeyValueServer
	cluster *fakeCluster
	address *parakvv1.NodeAddress
	// A silent node reads requests and sends nothing. A stopped one ends streams.
	silent, stopped    atomic.Bool
	isSlow, isDraining atomic.Bool
	// With a backendCount, the node acts as a round-robin load balancer whose second backend refuses streams.
	backendCount, callCount atomic.Int64
	// describedNode, if set, responds to GetCluster instead, as behind a load balancer.
	describedNode                atomic.Pointer[fakeNode]
	incarnation, loadPercent     atomic.Uint32
	frameCount, delayNanoseconds atomic.Int64
	streams                      sync.Map // *context.CancelFunc to nothing
}

func startFakeCluster(t testing.TB, zones ...string) *fakeCluster {
	cluster := &fakeCluster{id: 77, mutex: make(channelMutex, 1), handle: respondWithSuccess}
	cluster.clusterMicroseconds.Store(fakeClusterMicroseconds)
	for index, zone := range zones {
		listener, address := openTestListener(t)
		node := &fakeNode{cluster: cluster, address: &parakvv1.NodeAddress{NodeId: uint32(index + 1), Address: address, Zone: zone}}
		node.incarnation.Store(1)
		cluster.nodes = append(cluster.nodes, node)
		server := grpc.NewServer(grpc.MaxRecvMsgSize(parakvv1.MaxMessageBytes))
		parakvv1.RegisterKeyValueServer(server, node)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	return cluster
}

// connect returns a client that is connected to every node. Unless config says
// otherwise it has no timeout that a slow machine could reach.
func (c *fakeCluster) connect(t testing.TB, config Config) *DB {
	if config.Endpoints == nil {
		for _, node := range c.nodes {
			config.Endpoints = append(config.Endpoints, node.address.Address)
		}
	}
	config.SilenceTimeout = cmp.Or(config.SilenceTimeout, testTimeout)
	config.RequestTimeout = cmp.Or(config.RequestTimeout, testTimeout)
	config.TransactionTimeout = cmp.Or(config.TransactionTimeout, testTimeout)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, testTimeout)
	if hasVirtualTime(t) {
		config.dialOverride = dialTestListener
	}
	db, err := Connect(t.Context(), config)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { db.Close() })
	for _, address := range config.Endpoints {
		waitUntil(t, "a connection to "+address, func() bool { return findConnection(db, address) != nil })
	}
	return db
}

func findConnection(db *DB, address string) *connection {
	db.pool.mutex.Lock()
	defer db.pool.mutex.Unlock()
	if node := db.pool.nodes[address]; node != nil {
		return node.connection.Load()
	}
	return nil
}

func (c *fakeCluster) setHandler(handle fakeHandler) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handle = handle
}

func (c *fakeCluster) setSilent(isSilent bool) {
	for _, node := range c.nodes {
		node.silent.Store(isSilent)
	}
}

// scriptHandlers uses each handler for one request, and then respondWithSuccess.
// Rollbacks are not scripted.
func (c *fakeCluster) scriptHandlers(handlers ...fakeHandler) {
	c.setHandler(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
		handle := respondWithSuccess
		if len(handlers) > 0 && !isRollback(request) {
			handle, handlers = handlers[0], handlers[1:]
		}
		return handle(node, request)
	})
}

func (c *fakeCluster) listRequests(matches func(*parakvv1.Request) bool) []receivedRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.received), func(received receivedRequest) bool { return !matches(received.Request) })
}

func isAnyRequest(*parakvv1.Request) bool           { return true }
func isBatch(request *parakvv1.Request) bool        { return request.GetCommitBatch() != nil }
func isOutcomeQuery(request *parakvv1.Request) bool { return request.GetGetOutcome() != nil }
func isRollback(request *parakvv1.Request) bool     { return request.GetStep().GetRollback() != nil }
func isCommitStep(request *parakvv1.Request) bool   { return request.GetStep().GetCommit() != nil }

func (c *fakeCluster) readClusterTime() uint64 {
	return c.clusterMicroseconds.Load() << parakvv1.TimestampNodeBits
}

func (c *fakeCluster) respondToRequest(received receivedRequest) *parakvv1.Response {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if received.node.stopped.Load() {
		return nil
	}
	c.received = append(c.received, received)
	return c.handle(received.node, received.Request)
}

func (n *fakeNode) GetCluster(context.Context, *parakvv1.GetClusterRequest) (*parakvv1.GetClusterResponse, error) {
	n.callCount.Add(1)
	n = cmp.Or(n.describedNode.Load(), n)
	response := &parakvv1.GetClusterResponse{
		ClusterId: n.cluster.id, NodeId: n.address.NodeId, Incarnation: n.incarnation.Load(), ClusterTime: n.cluster.readClusterTime(),
	}
	for _, node := range n.cluster.nodes {
		response.Nodes = append(response.Nodes, node.address)
	}
	return response, nil
}

func (n *fakeNode) Multiplex(stream parakvv1.KeyValue_MultiplexServer) error {
	if callIndex, backendCount := n.callCount.Add(1)-1, n.backendCount.Load(); backendCount > 0 && callIndex%backendCount == 1 {
		return status.Error(codes.Unavailable, "the backend is isolated")
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	n.streams.Store(&cancel, nil)
	defer n.streams.Delete(&cancel)
	if !n.stopped.Load() {
		go func() {
			defer cancel()
			for n.serveFrame(ctx, stream) == nil {
			}
		}()
		<-ctx.Done()
	}
	return status.Error(codes.Unavailable, "the node stopped")
}

func (n *fakeNode) serveFrame(ctx context.Context, stream parakvv1.KeyValue_MultiplexServer) error {
	frame, err := stream.Recv()
	if err != nil {
		return err
	}
	n.frameCount.Add(1)
	time.Sleep(time.Duration(n.delayNanoseconds.Load()))
	reply := &parakvv1.ResponseFrame{ClusterTime: n.cluster.readClusterTime(), NodeIsSlow: n.isSlow.Load(), CoordinatorLoadPercent: n.loadPercent.Load()}
	reply.ClusterId, reply.NodeId, reply.Incarnation, reply.NodeIsDraining = n.cluster.id, n.address.NodeId, n.incarnation.Load(), n.isDraining.Load()
	if nodeID := n.cluster.failedNodeID.Load(); nodeID != 0 {
		reply.FailedNodeIds = []uint32{nodeID}
	}
	for _, request := range frame.Requests {
		if response := n.cluster.respondToRequest(receivedRequest{request, n}); response != nil {
			response.RequestId = request.RequestId
			reply.Responses = append(reply.Responses, response)
		}
	}
	if n.silent.Load() || ctx.Err() != nil {
		return ctx.Err()
	}
	return stream.Send(reply)
}

func (n *fakeNode) stop() {
	n.stopped.Store(true)
	for cancel := range n.streams.Range {
		(*cancel.(*context.CancelFunc))()
	}
}

func (n *fakeNode) restart() {
	n.incarnation.Add(1)
	n.stopped.Store(false)
}

// respondWithSuccess commits everything and finds no key.
func respondWithSuccess(_ *fakeNode, request *parakvv1.Request) *parakvv1.Response {
	commit := &parakvv1.CommitResponse{CommitTimestamp: fakeCommitTimestamp}
	respondToGet := func(get *parakvv1.GetRequest) *parakvv1.GetResponse {
		response := &parakvv1.GetResponse{}
		for _, key := range get.Keys {
			response.Rows = append(response.Rows, &parakvv1.Row{Key: key})
		}
		return response
	}
	switch body := request.Body.(type) {
	case *parakvv1.Request_CommitBatch:
		return &parakvv1.Response{Body: &parakvv1.Response_CommitBatch{CommitBatch: commit}}
	case *parakvv1.Request_Get:
		return &parakvv1.Response{Body: &parakvv1.Response_Get{Get: respondToGet(body.Get)}}
	case *parakvv1.Request_Scan:
		return &parakvv1.Response{Body: &parakvv1.Response_Scan{Scan: &parakvv1.ScanResponse{ReadTimestamp: cmp.Or(body.Scan.ReadTimestamp, fakeCommitTimestamp)}}}
	case *parakvv1.Request_OpenSnapshot:
		return &parakvv1.Response{Body: &parakvv1.Response_OpenSnapshot{OpenSnapshot: &parakvv1.OpenSnapshotResponse{ReadTimestamp: fakeCommitTimestamp}}}
	case *parakvv1.Request_GetOutcome:
		return respondWithOutcome(parakvv1.Outcome_OUTCOME_COMMITTED)(nil, request)
	}
	step := &parakvv1.TransactionStepResponse{}
	switch action := request.GetStep().Action.(type) {
	case *parakvv1.TransactionStep_Get:
		step.Result = &parakvv1.TransactionStepResponse_Get{Get: respondToGet(action.Get)}
	case *parakvv1.TransactionStep_Scan:
		step.Result = &parakvv1.TransactionStepResponse_Scan{Scan: &parakvv1.ScanResponse{ReadTimestamp: fakeCommitTimestamp}}
	case *parakvv1.TransactionStep_Commit:
		step.Result = &parakvv1.TransactionStepResponse_Commit{Commit: commit}
	}
	return &parakvv1.Response{Body: &parakvv1.Response_Step{Step: step}}
}

func respondWithOutcome(outcome parakvv1.Outcome) fakeHandler {
	return func(*fakeNode, *parakvv1.Request) *parakvv1.Response {
		return &parakvv1.Response{Body: &parakvv1.Response_GetOutcome{
			GetOutcome: &parakvv1.GetOutcomeResponse{Outcome: outcome, CommitTimestamp: fakeCommitTimestamp},
		}}
	}
}

const fakePriority = 999

func respondWithError(reason parakvv1.ErrorReason) fakeHandler {
	return func(*fakeNode, *parakvv1.Request) *parakvv1.Response {
		return &parakvv1.Response{Body: &parakvv1.Response_Error{Error: &parakvv1.Error{Reason: reason, Message: "scripted", Priority: fakePriority}}}
	}
}

var (
	responseConflict    = respondWithError(parakvv1.ErrorReason_ERROR_REASON_CONFLICT)
	responseUnavailable = respondWithError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE)
	responseOverloaded  = respondWithError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED)
	responseAmbiguous   = respondWithError(parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS)
)

func stopNode(node *fakeNode, _ *parakvv1.Request) *parakvv1.Response {
	node.stop()
	return nil
}

func silenceNode(node *fakeNode, _ *parakvv1.Request) *parakvv1.Response {
	node.silent.Store(true)
	return nil
}

// runAndIgnore calls action and sends no response.
func runAndIgnore(action func()) fakeHandler {
	return func(*fakeNode, *parakvv1.Request) *parakvv1.Response {
		action()
		return nil
	}
}
