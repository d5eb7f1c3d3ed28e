package clusterstatus

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
)

// ActiveTransactions is the JSON output of `parakv transaction list`.
type ActiveTransactions struct {
	// Transactions has the oldest of TransactionCount transactions, oldest first.
	Transactions     []ActiveTransaction `json:"transactions"`
	TransactionCount uint32              `json:"transaction_count"`
	// UnreachableNodeIDs did not respond, so their transactions are missing.
	UnreachableNodeIDs []uint32 `json:"unreachable_node_ids"`
}

// ActiveTransaction is a parakvv1.ActiveTransaction and its coordinator.
type ActiveTransaction struct {
	TransactionID     string `json:"transaction_id"`
	CoordinatorNodeID uint32 `json:"coordinator_node_id"`
	Client
	State        string       `json:"state"`
	Age          Milliseconds `json:"age_ms"`
	IdleTime     Milliseconds `json:"idle_ms"`
	BlockingTime Milliseconds `json:"blocking_ms"`
	KeyCount     uint32       `json:"key_count"`
}

// Client is who began a transaction.
type Client struct {
	ClientName    string `json:"client_name,omitempty"`
	ClientAddress string `json:"client_address,omitempty"`
}

// DescribeClient returns the client's name and address, as far as they are known.
func (c Client) DescribeClient() string {
	return cmp.Or(strings.TrimSpace(c.ClientName+" "+c.ClientAddress), "-")
}

// ListActiveTransactions returns the limit oldest unfinished transactions of all nodes.
func ListActiveTransactions(ctx context.Context, pool *adminclient.Pool, endpoints []string, limit int) (*ActiveTransactions, error) {
	if err := checkListLimit(limit); err != nil {
		return nil, err
	}
	list := &ActiveTransactions{Transactions: []ActiveTransaction{}}
	fetchList := func(ctx context.Context, connection *grpc.ClientConn) (*parakvv1.ListTransactionsResponse, error) {
		return parakvv1.NewTransactionsClient(connection).ListTransactions(ctx, &parakvv1.ListTransactionsRequest{Limit: uint32(limit)}, allowLargeResponse)
	}
	var err error
	list.UnreachableNodeIDs, err = callMembers(ctx, pool, endpoints, fetchList, func(nodeID uint32, response *parakvv1.ListTransactionsResponse) {
		list.TransactionCount += response.TransactionCount
		for _, message := range response.Transactions {
			list.Transactions = append(list.Transactions, ActiveTransaction{
				TransactionID: hex.EncodeToString(message.TransactionId), CoordinatorNodeID: nodeID, Client: Client{message.ClientName, message.ClientAddress},
				State: message.State, Age: Milliseconds(message.AgeMicroseconds / 1000), IdleTime: Milliseconds(message.IdleMicroseconds / 1000),
				BlockingTime: Milliseconds(message.BlockingMicroseconds / 1000), KeyCount: message.KeyCount,
			})
		}
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(list.Transactions, func(left, right ActiveTransaction) int { return cmp.Compare(right.Age, left.Age) })
	list.Transactions = list.Transactions[:min(len(list.Transactions), limit)]
	return list, nil
}

func checkListLimit(limit int) error {
	if limit < 1 || limit > tracing.MaxListedCount {
		return fmt.Errorf("limit=%d must be between 1 and %d", limit, tracing.MaxListedCount)
	}
	return nil
}

// callMembers runs call on all members concurrently, and then passes each response to add. It fails if none responds.
func callMembers[Response any](ctx context.Context, pool *adminclient.Pool, endpoints []string,
	call func(context.Context, *grpc.ClientConn) (*Response, error), add func(nodeID uint32, response *Response),
) (unreachableNodeIDs []uint32, err error) {
	cluster, err := pool.DescribeMembers(ctx, endpoints)
	if err != nil {
		return nil, err
	}
	addresses := adminclient.ListAddresses(cluster.Nodes)
	ctx, cancel := pool.StartTimeout(ctx, callTimeout, addresses...)
	defer cancel()
	responses, unreachableNodeIDs := make([]*Response, len(addresses)), []uint32{}
	for index, err := range pool.CallEach(addresses, func(index int, connection *grpc.ClientConn) (err error) {
		responses[index], err = call(ctx, connection)
		return err
	}) {
		if err == nil {
			add(cluster.Nodes[index].NodeId, responses[index])
		} else {
			unreachableNodeIDs = append(unreachableNodeIDs, cluster.Nodes[index].NodeId)
		}
	}
	if len(unreachableNodeIDs) == len(addresses) {
		return nil, errNodesUnreachable
	}
	return unreachableNodeIDs, nil
}
