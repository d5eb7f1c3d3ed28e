package membership

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// defaultFounderTimeout limits the wait for founders in a call without a deadline.
const defaultFounderTimeout = time.Minute

// waitForFounders returns the waiting nodes in the order of their node IDs. It
// waits for nodeCount of them or, if that is zero, for every join address and zone.
func (m *Member) waitForFounders(ctx context.Context, pool *adminclient.Pool, nodeCount int) ([]directory.Node, error) {
	timeout := defaultFounderTimeout
	if deadline, found := ctx.Deadline(); found {
		// The remaining time lets the caller receive the list of what is missing.
		timeout = time.Until(deadline) * 4 / 5
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	missing := "no node answered"
	for {
		responses := m.discoverNodes(ctx, pool, []string{m.config.Address})
		if ctx.Err() != nil {
			return nil, status.Errorf(codes.FailedPrecondition, "after %v, %s", timeout.Round(time.Millisecond), missing)
		}
		founders, err := listFounders(responses)
		if err != nil {
			return nil, err
		}
		if responses[m.config.Address].GetMember().GetStoreId() != m.storeID {
			missing = fmt.Sprintf("this node is not reachable at its advertised address=%s", m.config.Address)
		} else if missing = describeMissingNodes(responses, founders, nodeCount); missing == "" {
			return founders, nil
		}
		sleep(ctx, minPollInterval, nil)
	}
}

// listFounders returns one node per store, sorted by advertised address.
func listFounders(responses map[string]*parakvv1.ProbeResponse) ([]directory.Node, error) {
	var founders []directory.Node
	for response := range maps.Values(responses) {
		member := response.GetMember()
		if member == nil {
			continue
		}
		if member.ClusterId != 0 {
			return nil, newInitializedError(member)
		}
		node := directory.Node{StoreID: member.StoreId, Address: member.Address, Zone: member.Zone}
		index := slices.IndexFunc(founders, func(other directory.Node) bool { return other.StoreID == node.StoreID || other.Address == node.Address })
		if index < 0 {
			founders = append(founders, node)
		} else if other := founders[index]; other != node {
			return nil, status.Errorf(codes.FailedPrecondition,
				"store_id=%016x at address=%s conflicts with store_id=%016x at address=%s; each node needs its own data directory and advertised address",
				node.StoreID, node.Address, other.StoreID, other.Address)
		}
	}
	slices.SortFunc(founders, func(a, b directory.Node) int { return compareAddresses(a.Address, b.Address) })
	return founders, nil
}

// describeMissingNodes returns an empty string if the founders are complete.
func describeMissingNodes(responses map[string]*parakvv1.ProbeResponse, founders []directory.Node, nodeCount int) string {
	if nodeCount > 0 {
		if len(founders) < nodeCount {
			return fmt.Sprintf("%d nodes are waiting, expected node_count=%d", len(founders), nodeCount)
		}
		return ""
	}
	unreachable := map[string]bool{}
	for response := range maps.Values(responses) {
		for _, address := range response.GetJoinAddresses() {
			if responses[address] == nil {
				unreachable[address] = true
			}
		}
	}
	if len(unreachable) > 0 {
		return fmt.Sprintf("the join addresses %q do not answer", slices.Sorted(maps.Keys(unreachable)))
	}
	zones := map[string]bool{}
	for _, node := range founders {
		zones[node.Zone] = true
	}
	if len(zones) < directory.ReplicaCount {
		return fmt.Sprintf("%d nodes are waiting in the zones %q, expected %d zones", len(founders), slices.Sorted(maps.Keys(zones)), directory.ReplicaCount)
	}
	return ""
}

// compareAddresses orders by host, and then numerically by port.
func compareAddresses(a, b string) int {
	hostA, portA, _ := net.SplitHostPort(a)
	hostB, portB, _ := net.SplitHostPort(b)
	return cmp.Or(cmp.Compare(hostA, hostB), cmp.Compare(len(portA), len(portB)), cmp.Compare(portA, portB))
}
