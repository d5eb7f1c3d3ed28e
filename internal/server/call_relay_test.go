package server_test

import (
	"context"
	"encoding/hex"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/nettest"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestReportsReachEveryNodeThroughALoadBalancerAlone(t *testing.T) {
	o := startObserver(t, servertest.Options{ToleratesStalls: true})
	id, _ := o.holdLock("alice") // Its coordinator is not behind the balancer.
	endpoints := []string{nettest.StartBalancer(t, o.cluster.Endpoints[1])}
	pool := &adminclient.Pool{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		if address != endpoints[0] {
			return nil, errors.New("no route to the node")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}}
	defer pool.Close()
	waitForProblem := func(expected string) (report *clusterstatus.Report) {
		waitUntil(t, func() (err error) {
			report, err = clusterstatus.CollectForDisplay(t.Context(), pool, endpoints, 10*time.Millisecond)
			if err == nil && !slices.Contains(report.Problems, expected) && (expected != "" || len(report.Problems) > 0) {
				return errors.New(strings.Join(report.Problems, "; "))
			}
			return err
		})
		return report
	}
	if report := waitForProblem(""); report.ReachableNodeCount != 3 || report.RangeCount != 16 {
		t.Errorf("report=%+v, expected 3 reachable nodes and 16 ranges", report)
	}
	waitForHolderCount := func(expected int) {
		waitUntil(t, func() error {
			transaction, err := clusterstatus.InspectTransaction(t.Context(), pool, endpoints, id)
			if err == nil && (len(transaction.Holders) != expected || len(transaction.UnreachableNodeIDs) > 0) {
				return errors.New("the transaction has another number of holders, or a node is unreachable")
			}
			return err
		})
	}
	waitForHolderCount(1)
	list, err := clusterstatus.ListActiveTransactions(t.Context(), pool, endpoints, 10)
	requireNoError(t, err)
	if len(list.Transactions) != 1 || list.Transactions[0].TransactionID != hex.EncodeToString(id) {
		t.Errorf("list=%+v, expected transaction_id=%x", list, id)
	}
	requireNoError(t, getError(clusterstatus.ListSlowTransactions(t.Context(), pool, endpoints, 10, time.Minute)))
	cluster, err := pool.DescribeMembers(t.Context(), endpoints)
	requireNoError(t, err)
	requireNoError(t, pool.CancelAtCoordinator(t.Context(), cluster.Nodes, id))
	waitForHolderCount(0)

	requireNoError(t, o.cluster.StopNode(2))
	waitForProblem("1 of 3 nodes down")
}

func TestNodeRelaysOnlyListedMethodsToMembers(t *testing.T) {
	node, stranger := connectSharedNode(t), nettest.OpenListener(t, "127.0.0.1:0")
	relayTo := func(address string) context.Context {
		return metadata.AppendToOutgoingContext(t.Context(), parakvv1.RelayAddressMetadataKey, address)
	}
	_, strangerErr := node.GetCluster(relayTo(stranger.Addr().String()), &parakvv1.GetClusterRequest{})
	_, methodErr := node.GetNodeStatus(relayTo(sharedCluster.Endpoints[1]), &parakvv1.GetNodeStatusRequest{})
	for expected, err := range map[string]error{"is not the address of a member": strangerErr, "does not accept the metadata": methodErr} {
		testcheck.CheckErrorText(t, err, expected)
		if status.Code(err) != codes.InvalidArgument {
			t.Errorf("error=%v, expected InvalidArgument", err)
		}
	}
}
