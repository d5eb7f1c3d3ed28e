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
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// defaultInitialMemberTimeout limits the wait for initial members in a call without a deadline.
const defaultInitialMemberTimeout = time.Minute

// waitForInitialMembers returns the waiting nodes in the order of their node IDs. It
// waits for nodeCount of them or, if that is zero, for every join address and zone.
func (m *Member) waitForInitialMembers(ctx context.Context, pool *adminclient.Pool, nodeCount int) ([]directory.Node, error) {
	timeout := defaultInitialMemberTimeout
	if deadline, found := ctx.Deadline(); found {
		// The remaining time lets the caller receive the list of what is missing.
		timeout = time.Until(deadline) * 4 / 5
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	missing := "no node responded"
	for {
		responses := m.discoverNodes(ctx, pool, []string{m.config.Address})
		if ctx.Err() != nil {
			return nil, status.Errorf(codes.FailedPrecondition, "after %v, %s", timeout.Round(time.Millisecond), missing)
		}
		initialMembers, err := listInitialMembers(responses)
		if err != nil {
			return nil, err
		}
		if responses[m.config.Address].GetMember().GetStoreId() != m.storeID {
			missing = fmt.Sprintf("this node is not reachable at its advertised address=%s", m.config.Address)
		} else if missing = describeMissingNodes(responses, initialMembers, nodeCount); missing == "" {
			return initialMembers, nil
		}
		sleep(ctx, minPollInterval, nil)
	}
}

// listInitialMembers returns one node per store, sorted by advertised address.
func listInitialMembers(responses map[string]*parakvv1.ProbeResponse) ([]directory.Node, error) {
	var initialMembers []directory.Node
	for response := range maps.Values(responses) {
		member := response.GetMember()
		if member == nil {
			continue
		}
		if member.ClusterId != 0 {
			return nil, newInitializedError(member)
		}
		if err := checkPeerProtocol(member); err != nil {
			return nil, err
		}
		if expected := uint32(clusterversion.GetSupported().Max); member.MaxClusterVersion != expected {
			return nil, status.Errorf(codes.InvalidArgument, "the node at address=%s has max_cluster_version=%d, expected %d; run the same release on all nodes of a new cluster",
				member.Address, member.MaxClusterVersion, expected)
		}
		node := directory.Node{StoreID: member.StoreId, Address: member.Address, Zone: member.Zone}
		index := slices.IndexFunc(initialMembers, func(other directory.Node) bool { return other.StoreID == node.StoreID || other.Address == node.Address })
		if index < 0 {
			initialMembers = append(initialMembers, node)
		} else if other := initialMembers[index]; other != node {
			return nil, status.Errorf(codes.FailedPrecondition,
				"store_id=%016x at address=%s conflicts with store_id=%016x at address=%s; each node needs its own data directory and advertised address",
				node.StoreID, node.Address, other.StoreID, other.Address)
		}
	}
	slices.SortFunc(initialMembers, func(a, b directory.Node) int { return compareAddresses(a.Address, b.Address) })
	return initialMembers, nil
}

// describeMissingNodes returns an empty string if the initial members are complete.
func describeMissingNodes(responses map[string]*parakvv1.ProbeResponse, initialMembers []directory.Node, nodeCount int) string {
	if nodeCount > 0 {
		if len(initialMembers) < nodeCount {
			return fmt.Sprintf("%d nodes are waiting, expected node_count=%d", len(initialMembers), nodeCount)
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
		return fmt.Sprintf("the join addresses %q do not respond", slices.Sorted(maps.Keys(unreachable)))
	}
	zones := map[string]bool{}
	for _, node := range initialMembers {
		zones[node.Zone] = true
	}
	if len(zones) < directory.ReplicaCount {
		return fmt.Sprintf("%d nodes are waiting in the zones %q, expected %d zones", len(initialMembers), slices.Sorted(maps.Keys(zones)), directory.ReplicaCount)
	}
	return ""
}

// compareAddresses orders by host, and then numerically by port.
func compareAddresses(a, b string) int {
	hostA, portA, _ := net.SplitHostPort(a)
	hostB, portB, _ := net.SplitHostPort(b)
	return cmp.Or(cmp.Compare(hostA, hostB), cmp.Compare(len(portA), len(portB)), cmp.Compare(portA, portB))
}
