package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
)

// nodeChange changes the state of one node. showProgress takes what is left to move.
type nodeChange func(ctx context.Context, placement *adminclient.Placement, nodeID uint32, showProgress func(remainingCount uint32)) error

func newNodeDrainCommand() *cobra.Command {
	command := newNodeStateCommand("drain", "moving leases", "is drained and can be stopped", 5*time.Minute,
		func(ctx context.Context, placement *adminclient.Placement, nodeID uint32, showProgress func(uint32)) error {
			return placement.DrainNode(ctx, nodeID, func(node *parakvv1.NodeLayout) { showProgress(node.LeasedGroupCount) })
		})
	command.Short = "Move leases and requests off a node, so that it can be stopped"
	command.Long = command.Short + `.

The node keeps its replicas. It is active again after a restart or after
'parakv node activate'. The command refuses if a group needs the node for its majority.`
	return command
}

func newNodeDecommissionCommand() *cobra.Command {
	command := newNodeStateCommand("decommission", "moving replicas", "is decommissioned", 0,
		func(ctx context.Context, placement *adminclient.Placement, nodeID uint32, showProgress func(uint32)) error {
			return placement.DecommissionNode(ctx, nodeID, func(node *parakvv1.NodeLayout) { showProgress(node.ReplicaCount) })
		})
	command.Short = "Move all replicas off a running or dead node, and remove it from the cluster"
	command.Long = command.Short + `.

The node then deletes its data and exits. Until then, 'parakv node activate' cancels.
The command refuses the last node of a zone, and a node that a group needs for its majority.`
	return command
}

func newNodeActivateCommand() *cobra.Command {
	command := newNodeStateCommand("activate", "activating", "is active", time.Minute,
		func(ctx context.Context, placement *adminclient.Placement, nodeID uint32, _ func(uint32)) error {
			return placement.SetNodeState(ctx, nodeID, parakvv1.NodeState_NODE_STATE_ACTIVE)
		})
	command.Short = "Reverse a drain or an unfinished decommission"
	return command
}

func newNodeStateCommand(name, stage, result string, timeout time.Duration, change nodeChange) *cobra.Command {
	command := newPlacementSubcommand(name+" NODE", func(command *cobra.Command, placement *adminclient.Placement, arguments []string) error {
		ctx := command.Context()
		if timeout < 0 {
			return fmt.Errorf("--timeout=%v must not be negative", timeout)
		} else if timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeoutCause(ctx, timeout, fmt.Errorf("--timeout=%v expired", timeout))
			defer cancel()
		}
		node, err := findNode(ctx, placement, arguments[0])
		if err != nil {
			return err
		}
		progress := newProgressDisplay(command.ErrOrStderr())
		totalCount := 0
		err = change(ctx, placement, node.NodeId, func(remainingCount uint32) {
			totalCount = max(totalCount, int(remainingCount))
			// The extra step is the final confirmation.
			progress.showProgress(stage, totalCount-int(remainingCount), totalCount+1)
		})
		progress.clearProgress()
		if err != nil && totalCount > 0 {
			return fmt.Errorf("%w; node %d keeps its state: repeat the command to wait, or run 'parakv node activate'", err, node.NodeId)
		} else if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Node %d at %s %s.\n", node.NodeId, quoteIfUnprintable(node.Address), result)
		return err
	})
	command.Args = cobra.ExactArgs(1)
	command.Example = fmt.Sprintf("  parakv node %[1]s 4 --endpoints 127.0.0.1:7401\n  parakv node %[1]s 127.0.0.1:7404 --endpoints 127.0.0.1:7401", name)
	command.Flags().DurationVar(&timeout, "timeout", timeout, "limit for the wait; 0 is none")
	return command
}

// findNode takes a node ID or an address. An address names its one member, or without
// any, the last node that left from there.
func findNode(ctx context.Context, placement *adminclient.Placement, name string) (*parakvv1.NodeLayout, error) {
	layout, err := placement.GetLayout(ctx)
	if err != nil {
		return nil, err
	}
	var member, departed *parakvv1.NodeLayout
	for _, node := range layout.Nodes {
		switch {
		case name != node.Address && name != strconv.Itoa(int(node.NodeId)):
		case node.State == parakvv1.NodeState_NODE_STATE_DECOMMISSIONED:
			departed = node
		case member != nil:
			return nil, fmt.Errorf("NODE=%.80q is the address of both node %d and node %d; give the ID, see 'parakv placement show'", name, member.NodeId, node.NodeId)
		default:
			member = node
		}
	}
	if node := cmp.Or(member, departed); node != nil {
		return node, nil
	}
	return nil, fmt.Errorf("NODE=%.80q is neither the ID nor the address of a node; see 'parakv placement show'", name)
}
