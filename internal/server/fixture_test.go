package server_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// conditionTimeout only ends a test that would otherwise hang.
const conditionTimeout = 2 * time.Minute

// sharedCluster serves the tests that inject no fault and flood no node.
var sharedCluster *servertest.Cluster

func TestMain(m *testing.M) {
	var err error
	if sharedCluster, err = servertest.Start(servertest.Options{ToleratesStalls: true}); err != nil {
		log.Fatal(err)
	}
	exitCode := m.Run()
	if err := sharedCluster.Close(); err != nil {
		log.Fatal(err)
	}
	os.Exit(exitCode)
}

// startDedicatedCluster is for a test that floods a node, whose backlog and used budgets would affect later tests.
func startDedicatedCluster(t *testing.T) *servertest.Cluster {
	t.Helper()
	return servertest.StartCluster(t, servertest.Options{ToleratesStalls: true})
}

// testNode calls one node through the generated stubs.
type testNode struct {
	parakvv1.KeyValueClient
	parakvv1.AdminClient
	t          *testing.T
	connection *grpc.ClientConn
}

func connectNode(t *testing.T, address string) testNode {
	t.Helper()
	pool := &adminclient.Pool{}
	t.Cleanup(pool.Close)
	connection, err := pool.GetConnection(address)
	requireNoError(t, err)
	return testNode{parakvv1.NewKeyValueClient(connection), parakvv1.NewAdminClient(connection), t, connection}
}

func connectSharedNode(t *testing.T) testNode { return connectNode(t, sharedCluster.Endpoints[0]) }

var keyPrefixCount atomic.Uint64

// newKeyFactory returns keys that no other test uses. Keys whose names start
// with different letters of "a1~" are in different groups.
func newKeyFactory() func(name string) []byte {
	prefix := keyPrefixCount.Add(1)
	return func(name string) []byte { return fmt.Appendf(nil, "%s/%06d/%s", name[:1], prefix, name[1:]) }
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireFailure returns the Error in the details of a status with the code and reason.
func requireFailure(t *testing.T, err error, code codes.Code, reason parakvv1.ErrorReason) *parakvv1.Error {
	t.Helper()
	if failure := getFailure(err); status.Code(err) == code && failure.GetReason() == reason {
		return failure
	}
	t.Fatalf("error=%v with details=%v, expected code=%v and reason=%v", err, getFailure(err), code, reason)
	return nil
}

func requireCode(t *testing.T, err error, code codes.Code) {
	t.Helper()
	if status.Code(err) != code {
		t.Fatalf("error=%v, expected code=%v", err, code)
	}
}

func getFailure(err error) *parakvv1.Error {
	for _, detail := range status.Convert(err).Details() {
		if failure, ok := detail.(*parakvv1.Error); ok {
			return failure
		}
	}
	return nil
}

// waitUntil polls check until it returns nil.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(conditionTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("condition not met within %v: %v", conditionTimeout, err)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func newTimeoutContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func makePut(key []byte, value string) *parakvv1.Operation {
	return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_PUT, Key: key, Value: []byte(value)}
}

func makeAdd(key []byte, delta int64) *parakvv1.Operation {
	return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_ADD, Key: key, Delta: delta}
}

func makeBatch(operations ...*parakvv1.Operation) *parakvv1.CommitBatchRequest {
	return &parakvv1.CommitBatchRequest{Operations: operations}
}

// commitWithNewID sends batch with an ID from the same node.
func (n testNode) commitWithNewID(ctx context.Context, batch *parakvv1.CommitBatchRequest) (*parakvv1.CommitResponse, error) {
	request := &parakvv1.CreateTransactionIdRequest{TimeoutMicroseconds: uint64(parakvv1.MaxTimeout.Microseconds())}
	if len(batch.Operations) > 0 && len(batch.Operations[0].Key) <= parakvv1.MaxKeyBytes {
		request.RecordKey = batch.Operations[0].Key
	}
	created, err := n.CreateTransactionId(ctx, request)
	if err != nil {
		return nil, err
	}
	batch.TransactionId = created.TransactionId
	return n.CommitBatch(ctx, batch)
}

// commitPuts retries after any error, which is safe for puts.
func (n testNode) commitPuts(operations ...*parakvv1.Operation) (commitTimestamp uint64) {
	n.t.Helper()
	waitUntil(n.t, func() error {
		response, err := n.commitWithNewID(n.t.Context(), makeBatch(operations...))
		commitTimestamp = response.GetCommitTimestamp()
		return err
	})
	return commitTimestamp
}

// requireValue expects an absent key if expected is empty.
func (n testNode) requireValue(key []byte, expected string) {
	n.t.Helper()
	var response *parakvv1.GetResponse
	waitUntil(n.t, func() (err error) {
		response, err = n.Get(n.t.Context(), &parakvv1.GetRequest{Keys: [][]byte{key}})
		return err
	})
	if row := response.Rows[0]; string(row.Value) != expected || row.Exists != (expected != "") {
		n.t.Fatalf("key=%q has row=%v, expected value=%q", key, row, expected)
	}
}

func (n testNode) createTransactionID(recordKey []byte) []byte {
	n.t.Helper()
	response, err := n.CreateTransactionId(n.t.Context(), &parakvv1.CreateTransactionIdRequest{
		RecordKey: recordKey, TimeoutMicroseconds: uint64(parakvv1.MaxTimeout.Microseconds()),
	})
	requireNoError(n.t, err)
	return response.TransactionId
}

// waitForStatus returns the first status that satisfies isExpected.
func (n testNode) waitForStatus(isExpected func(*parakvv1.GetNodeStatusResponse) bool) (response *parakvv1.GetNodeStatusResponse) {
	n.t.Helper()
	waitUntil(n.t, func() (err error) {
		if response, err = n.GetNodeStatus(n.t.Context(), &parakvv1.GetNodeStatusRequest{}); err == nil && !isExpected(response) {
			return fmt.Errorf("unexpected status=%v", response)
		}
		return err
	})
	return response
}

func (n testNode) getNodeID() uint32 {
	n.t.Helper()
	return n.waitForStatus((*parakvv1.GetNodeStatusResponse).GetInitialized).NodeId
}

// waitForLocks waits until the cluster has locks, or has none.
func waitForLocks(t *testing.T, cluster *servertest.Cluster, expected bool) {
	t.Helper()
	var pool adminclient.Pool
	defer pool.Close()
	waitUntil(t, func() error {
		var lockCount uint64
		var leasedGroupCount, groupCount uint32
		for _, nodeStatus := range pool.GetStatuses(t.Context(), cluster.Endpoints) {
			lockCount += nodeStatus.GetLockCount()
			leasedGroupCount += nodeStatus.GetLeasedGroupCount()
			groupCount = max(groupCount, nodeStatus.GetReplicaCount(), 1)
		}
		// No node reports the locks of a group without a leaseholder.
		if (lockCount > 0) != expected || (!expected && leasedGroupCount < groupCount) {
			return fmt.Errorf("lock_count=%d with leased_group_count=%d of %d", lockCount, leasedGroupCount, groupCount)
		}
		return nil
	})
}
