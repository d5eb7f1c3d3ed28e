package clusterstatus

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
)

// SlowTransactions is the JSON output of `parakv transaction list --slow`.
type SlowTransactions struct {
	// Transactions are ordered from the slowest.
	Transactions []SlowTransaction `json:"transactions"`
	// UnreachableNodeIDs did not respond, so their transactions are missing.
	UnreachableNodeIDs []uint32 `json:"unreachable_node_ids"`
}

// SlowTransaction is a parakvv1.SlowTransaction and its coordinator.
type SlowTransaction struct {
	TransactionID     string `json:"transaction_id"`
	CoordinatorNodeID uint32 `json:"coordinator_node_id"`
	Client
	Outcome        string       `json:"outcome"`
	Age            Milliseconds `json:"age_ms"`
	DurationMS     float64      `json:"duration_ms"`
	SlowestGroupID uint32       `json:"slowest_group_id,omitempty"`
	SlowestNodeID  uint32       `json:"slowest_node_id,omitempty"`
	// Stages are ordered from the longest, and add up to DurationMS.
	Stages []StageDuration `json:"stages"`
}

// StageDuration is the time that a transaction spent in one stage.
type StageDuration struct {
	Stage      string  `json:"stage"`
	DurationMS float64 `json:"duration_ms"`
}

// ListSlowTransactions returns the limit slowest transactions that any node has coordinated within maxAge.
func ListSlowTransactions(ctx context.Context, pool *adminclient.Pool, endpoints []string, limit int, maxAge time.Duration) (*SlowTransactions, error) {
	if err := checkListLimit(limit); err != nil {
		return nil, err
	}
	if maxAge < time.Millisecond || maxAge > tracing.Retention {
		return nil, fmt.Errorf("max-age=%v must be between 1ms and %v", maxAge, tracing.Retention)
	}
	request := &parakvv1.ListSlowTransactionsRequest{Limit: uint32(limit), MaxAgeMicroseconds: uint64(maxAge.Microseconds())}
	list := &SlowTransactions{Transactions: []SlowTransaction{}}
	fetchList := func(ctx context.Context, connection *grpc.ClientConn) (*parakvv1.ListSlowTransactionsResponse, error) {
		return parakvv1.NewTracingClient(connection).ListSlowTransactions(ctx, request)
	}
	var err error
	list.UnreachableNodeIDs, err = callMembers(ctx, pool, endpoints, fetchList, func(nodeID uint32, response *parakvv1.ListSlowTransactionsResponse) {
		for _, message := range response.Transactions {
			list.Transactions = append(list.Transactions, convertSlowTransaction(nodeID, message))
		}
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(list.Transactions, func(left, right SlowTransaction) int { return cmp.Compare(right.DurationMS, left.DurationMS) })
	list.Transactions = list.Transactions[:min(len(list.Transactions), limit)]
	return list, nil
}

func convertSlowTransaction(nodeID uint32, message *parakvv1.SlowTransaction) SlowTransaction {
	t := SlowTransaction{
		TransactionID: hex.EncodeToString(message.TransactionId), CoordinatorNodeID: nodeID, Client: Client{message.ClientName, message.ClientAddress},
		Outcome: message.Outcome, Age: Milliseconds(message.AgeMicroseconds / 1000), SlowestGroupID: message.SlowestGroupId, SlowestNodeID: message.SlowestNodeId,
		DurationMS: float64(tracing.SumStages(message.StageMicroseconds).Microseconds()) / 1000, Stages: []StageDuration{},
	}
	for stage, microseconds := range message.StageMicroseconds {
		if microseconds > 0 {
			t.Stages = append(t.Stages, StageDuration{Stage: tracing.GetStageName(tracing.Stage(stage)), DurationMS: float64(microseconds) / 1000})
		}
	}
	slices.SortStableFunc(t.Stages, func(left, right StageDuration) int { return cmp.Compare(right.DurationMS, left.DurationMS) })
	return t
}

// DescribeSlowestGroup returns the group and its leaseholder, or "-".
func (t SlowTransaction) DescribeSlowestGroup() string {
	if t.SlowestNodeID == 0 {
		return "-"
	}
	return fmt.Sprintf("%d on node %d", t.SlowestGroupID, t.SlowestNodeID)
}

// DescribeStages returns the milliseconds of the three longest stages, and the sum of the others.
func (t SlowTransaction) DescribeStages() string {
	const namedStageCount = 3
	var parts []string
	var otherMS float64
	for index, stage := range t.Stages {
		if index < namedStageCount {
			parts = append(parts, fmt.Sprintf("%s %.1f", stage.Stage, stage.DurationMS))
		} else {
			otherMS += stage.DurationMS
		}
	}
	return strings.Join(append(parts, fmt.Sprintf("others %.1f", otherMS)), ", ")
}
