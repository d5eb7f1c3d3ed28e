package localcluster

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Faults are the injected faults of one node. They last across its restarts,
// until Heal or the next Start.
type Faults struct {
	// BlockedNodes are the numbers of the nodes to which this node sends nothing.
	BlockedNodes []int `json:"blocked_nodes,omitempty"`
	// SendDelay is added to everything that the node sends to other nodes.
	SendDelay time.Duration `json:"send_delay_nanoseconds,omitzero"`
	// ClockOffset is added to the node's wall clock.
	ClockOffset time.Duration `json:"clock_offset_nanoseconds,omitzero"`
	// SyncDelay is added to every sync of the Raft log.
	SyncDelay time.Duration `json:"sync_delay_nanoseconds,omitzero"`
	// StrandTransactions keeps the transactions that the node coordinates STAGING.
	StrandTransactions bool `json:"strand_transactions,omitzero"`
	// LostWriteFraction is the fraction of those transactions that lose one write.
	LostWriteFraction float64 `json:"lost_write_fraction,omitzero"`
	// UnacknowledgedNodeID is the coordinator whose writes the node does not acknowledge.
	UnacknowledgedNodeID uint32 `json:"unacknowledged_node_id,omitzero"`
}

// UpdateFaults calls update for each of the nodes and applies the results.
func (c *Cluster) UpdateFaults(ctx context.Context, nodes []Node, update func(Node, *Faults)) error {
	return c.updateState(func(state *clusterState) error {
		if !state.Options.EnableFaultInjection {
			return errors.New("enable-fault-injection=false: stop the cluster and start it with --enable-fault-injection")
		}
		for _, node := range nodes {
			faults := state.getNode(node).Faults
			update(node, &faults)
			for _, number := range faults.BlockedNodes {
				if _, err := c.SelectNodes(Selector{Numbers: []int{number}}); err != nil {
					return fmt.Errorf("blocked_nodes: %w", err)
				}
			}
			if faults.SendDelay < 0 || faults.SyncDelay < 0 {
				return fmt.Errorf("send_delay=%s and sync_delay=%s must not be negative", faults.SendDelay, faults.SyncDelay)
			}
			state.getNode(node).Faults = faults
		}
		return c.applyFaults(ctx, state, nodes)
	})
}

// Partition drops the traffic between the isolated nodes and all others, and
// replaces any earlier partition. With oneWay, the isolated nodes still receive.
// Clients reach both sides.
func (c *Cluster) Partition(ctx context.Context, isolated []Node, oneWay bool) error {
	if len(isolated) >= len(c.nodes) {
		return fmt.Errorf("a partition needs nodes on both sides, but all %d nodes are selected", len(c.nodes))
	}
	return c.UpdateFaults(ctx, c.nodes, func(sender Node, faults *Faults) {
		faults.BlockedNodes = nil
		isSenderIsolated := slices.Contains(isolated, sender)
		for _, receiver := range c.nodes {
			if slices.Contains(isolated, receiver) != isSenderIsolated && (isSenderIsolated || !oneWay) {
				faults.BlockedNodes = append(faults.BlockedNodes, receiver.Number)
			}
		}
	})
}

// Heal removes every injected fault.
func (c *Cluster) Heal(ctx context.Context) error {
	return c.UpdateFaults(ctx, c.nodes, func(_ Node, faults *Faults) { *faults = Faults{} })
}

// applyFaults sends the stored faults to those of the nodes that are neither
// down nor paused.
func (c *Cluster) applyFaults(ctx context.Context, state *clusterState, nodes []Node) error {
	const timeout = 30 * time.Second
	if !state.Options.EnableFaultInjection {
		return nil
	}
	return waitUntil(ctx, timeout, func(ctx context.Context) error {
		var targets []Node
		for _, node := range nodes {
			if pid, err := findProcess(node); err != nil {
				return err
			} else if pid != 0 && !state.getNode(node).Paused {
				targets = append(targets, node)
			}
		}
		if err := c.sendFaults(ctx, state, targets); err != nil {
			return pendingError{fmt.Errorf("set faults: %w", err)}
		}
		return nil
	})
}

func (c *Cluster) sendFaults(ctx context.Context, state *clusterState, nodes []Node) error {
	const callTimeout = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// The directory also has the IDs of nodes that are down.
	describeCluster := sync.OnceValues(func() (*parakvv1.GetClusterResponse, error) { return c.Describe(ctx) })
	statuses := c.admin.GetStatuses(ctx, ListAddresses(nodes))
	return errors.Join(c.admin.CallEach(ListAddresses(nodes), func(index int, connection *grpc.ClientConn) error {
		faults := state.getNode(nodes[index]).Faults
		// A node that has not joined yet rejects SetFaults, and has no faults to remove.
		if statuses[index].Err == nil && !statuses[index].Initialized && reflect.ValueOf(faults).IsZero() {
			return nil
		}
		request := &parakvv1.SetFaultsRequest{
			SendDelayMicroseconds:   uint64(faults.SendDelay.Microseconds()),
			ClockOffsetMicroseconds: faults.ClockOffset.Microseconds(),
			SyncDelayMicroseconds:   uint64(faults.SyncDelay.Microseconds()),
			StrandTransactions:      faults.StrandTransactions,
			LostWriteFraction:       faults.LostWriteFraction,
			UnacknowledgedNodeId:    faults.UnacknowledgedNodeID,
		}
		for _, number := range faults.BlockedNodes {
			description, err := describeCluster()
			if err != nil {
				return err
			}
			for _, member := range description.Nodes {
				if member.Address == c.nodes[number-1].Address {
					request.BlockedNodeIds = append(request.BlockedNodeIds, member.NodeId)
				}
			}
		}
		_, err := parakvv1.NewAdminClient(connection).SetFaults(ctx, request)
		return err
	})...)
}
