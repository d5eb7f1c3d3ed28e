package clusterstatus

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
)

const (
	// StateUnavailable is the State of a transaction whose record cannot be read.
	StateUnavailable = "unavailable"
	// recordTimeout outlasts a failover of the record's group.
	recordTimeout = 3 * time.Second
)

// Transaction is the state of one transaction, and the JSON output of `parakv inspect`.
type Transaction struct {
	// State is a parakvv1.TransactionState in lower case, or StateUnavailable with Error.
	State             string       `json:"state"`
	Error             string       `json:"error,omitempty"`
	CommitTimestamp   uint64       `json:"commit_timestamp,string,omitempty"`
	CoordinatorNodeID uint32       `json:"coordinator_node_id"`
	Deadline          time.Time    `json:"deadline"`
	RecordKey         Key          `json:"record_key"`
	InFlightKeys      []Key        `json:"in_flight_keys"`
	Holders           []LockHolder `json:"holders"`
	Waits             []LockWait   `json:"waits"`
	// UnreachableNodeIDs did not respond, so Holders and Waits may be incomplete.
	UnreachableNodeIDs []uint32 `json:"unreachable_node_ids"`
}

// LockWait is a request that waits for a lock.
type LockWait struct {
	Key Key `json:"key"`
	// TransactionID is empty for a read outside a transaction.
	TransactionID        string       `json:"transaction_id,omitempty"`
	BlockerTransactionID string       `json:"blocker_transaction_id"`
	Age                  Milliseconds `json:"age_ms"`
}

// InspectTransaction reads the record of a transaction and its locks on every
// node. The nodes respond at slightly different times.
func InspectTransaction(ctx context.Context, pool *adminclient.Pool, endpoints []string, transactionID []byte) (*Transaction, error) {
	t, err := collectTransaction(ctx, pool, endpoints, transactionID)
	// The node behind a load balancer may have become isolated after its selection.
	if err == nil && t.State == StateUnavailable && pool.ReplaceFailedRelay(ctx) {
		return collectTransaction(ctx, pool, endpoints, transactionID)
	}
	return t, err
}

func collectTransaction(ctx context.Context, pool *adminclient.Pool, endpoints []string, transactionID []byte) (*Transaction, error) {
	id, err := parakvv1.DecodeTransactionID(transactionID)
	if err != nil {
		return nil, err
	}
	cluster, err := pool.DescribeMembers(ctx, endpoints)
	if err != nil {
		return nil, err
	}
	if id.ClusterID != cluster.ClusterId {
		return nil, fmt.Errorf("transaction_id has cluster_id=%016x, but the endpoints are in cluster %016x", id.ClusterID, cluster.ClusterId)
	}
	t := &Transaction{
		CoordinatorNodeID: id.NodeID, Deadline: time.UnixMicro(int64(id.DeadlineMicroseconds)).UTC(), RecordKey: id.RecordKey,
		InFlightKeys: []Key{}, Holders: []LockHolder{}, Waits: []LockWait{}, UnreachableNodeIDs: []uint32{},
	}
	addresses := t.addLocks(ctx, pool, cluster.Nodes, transactionID)
	record, err := readRecord(ctx, pool, addresses, transactionID)
	if err != nil {
		t.State, t.Error = StateUnavailable, status.Convert(err).Message()
		return t, nil
	}
	t.State, t.CommitTimestamp = formatEnum(record.State, "TRANSACTION_STATE_"), record.CommitTimestamp
	for _, key := range record.InFlightKeys {
		t.InFlightKeys = append(t.InFlightKeys, key)
	}
	return t, nil
}

// readRecord asks a second node too, which covers one that is cut off from the record's group.
func readRecord(ctx context.Context, pool *adminclient.Pool, addresses []string, transactionID []byte) (*parakvv1.InspectTransactionResponse, error) {
	return callFirst(ctx, pool, addresses[:min(len(addresses), 2)], recordTimeout, func(ctx context.Context, node parakvv1.MonitoringClient) (*parakvv1.InspectTransactionResponse, error) {
		return node.InspectTransaction(ctx, &parakvv1.InspectTransactionRequest{TransactionId: transactionID}, allowLargeResponse)
	})
}

// addLocks returns the addresses of the members that responded.
func (t *Transaction) addLocks(ctx context.Context, pool *adminclient.Pool, members []*parakvv1.NodeAddress, transactionID []byte) (addresses []string) {
	ctx, cancel := pool.StartTimeout(ctx, callTimeout, adminclient.ListAddresses(members)...)
	defer cancel()
	responses := make([]*parakvv1.ListLocksResponse, len(members))
	for index, err := range pool.CallEach(adminclient.ListAddresses(members), func(index int, connection *grpc.ClientConn) (err error) {
		responses[index], err = parakvv1.NewMonitoringClient(connection).ListLocks(ctx, &parakvv1.ListLocksRequest{TransactionId: transactionID}, allowLargeResponse)
		return err
	}) {
		if err != nil {
			t.UnreachableNodeIDs = append(t.UnreachableNodeIDs, members[index].NodeId)
			continue
		}
		addresses = append(addresses, members[index].Address)
		t.Holders = appendHolders(t.Holders, members[index].NodeId, responses[index].Holders)
		for _, wait := range responses[index].Waits {
			t.Waits = append(t.Waits, LockWait{wait.Key, hex.EncodeToString(wait.TransactionId), hex.EncodeToString(wait.BlockerTransactionId), Milliseconds(wait.AgeMicroseconds / 1000)})
		}
	}
	sortByAge(t.Holders)
	return addresses
}

func appendHolders(holders []LockHolder, nodeID uint32, messages []*parakvv1.LockHolder) []LockHolder {
	for _, message := range messages {
		holder := LockHolder{
			TransactionID: hex.EncodeToString(message.TransactionId), NodeID: nodeID, GroupID: message.GroupId,
			Age: Milliseconds(message.AgeMicroseconds / 1000), LockCount: message.LockCount, WaiterCount: message.WaiterCount,
		}
		for _, lock := range message.Locks {
			holder.Locks = append(holder.Locks, Lock{lock.Key, formatEnum(lock.Mode, "LOCK_MODE_")})
		}
		if len(holder.Locks) > 0 {
			holders = append(holders, holder)
		}
	}
	return holders
}

func sortByAge(holders []LockHolder) {
	slices.SortStableFunc(holders, func(left, right LockHolder) int { return cmp.Compare(right.Age, left.Age) })
}
