package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/cluster/liveness"
)

const (
	// prepareTimeout leaves time for the second call to arrive before the preparation expires.
	prepareTimeout = liveness.AbandonmentPreparationDuration / 2
	// abandonTimeout includes a flush of each node's store.
	abandonTimeout = time.Minute
)

func newNodeAbandonCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "abandon NODE",
		Short:   "Let restarted replicas serve without the unreachable node that they wait for",
		Example: "  parakv node abandon 4 --accept-data-loss --endpoints 127.0.0.1:7401",
		Args:    cobra.ExactArgs(1),
	}
	command.Long = command.Short + `.

Only that node can confirm that their disks have every acknowledged commit. If one does
not, those commits are lost. Start the node instead, if its disk still exists.`
	var endpoints []string
	addEndpointsFlag(command, &endpoints)
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "confirm that commits which only NODE holds may be lost")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !*acceptsDataLoss {
			return errors.New("--accept-data-loss is required, because NODE may hold the only copy of acknowledged commits")
		}
		pool, err := newAdminPool(command)
		if err != nil {
			return err
		}
		defer pool.Close()
		report, err := clusterstatus.Collect(command.Context(), pool, endpoints, 0)
		if err != nil {
			return err
		}
		nodeID := findAwaitedNode(report, arguments[0])
		if nodeID == 0 {
			return fmt.Errorf("NODE=%.80q is not the ID or address of a node that is down and that a group waits for; see 'parakv status'", arguments[0])
		}
		if err := abandonNode(command.Context(), pool, report.Nodes, nodeID); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "The running replicas no longer wait for node %d.\n", nodeID)
		return err
	}
	return command
}

// findAwaitedNode returns the ID of the awaited node that name identifies, or zero if there is
// none or it is up. The report does not list a displaced node, so only its ID identifies that.
func findAwaitedNode(report *clusterstatus.Report, name string) uint32 {
	for _, nodeID := range report.AwaitedNodeIDs {
		var node clusterstatus.Node
		index := slices.IndexFunc(report.Nodes, func(listed clusterstatus.Node) bool { return listed.NodeID == nodeID })
		if index >= 0 {
			node = report.Nodes[index]
		}
		if node.State != clusterstatus.NodeStateUp && (name == strconv.Itoa(int(nodeID)) || (index >= 0 && name == node.Address)) {
			return nodeID
		}
	}
	return 0
}

// abandonNode calls every node that is up, in two phases. A node that returned in between
// could otherwise make one survivor quarantine its store while the other rejects that node.
func abandonNode(ctx context.Context, pool *adminclient.Pool, nodes []clusterstatus.Node, nodeID uint32) error {
	var addresses []string
	for _, node := range nodes {
		if node.State == clusterstatus.NodeStateUp {
			addresses = append(addresses, node.Address)
		}
	}
	callNodes := func(timeout time.Duration, request *parakvv1.AbandonNodeRequest) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return errors.Join(pool.CallEach(addresses, func(_ int, connection *grpc.ClientConn) error {
			_, err := parakvv1.NewAdminClient(connection).AbandonNode(ctx, request)
			return err
		})...)
	}
	if err := callNodes(prepareTimeout, &parakvv1.AbandonNodeRequest{NodeId: nodeID, Prepare: true}); err != nil {
		return fmt.Errorf("node_id=%d was not abandoned: %w", nodeID, err)
	}
	return callNodes(abandonTimeout, &parakvv1.AbandonNodeRequest{NodeId: nodeID})
}
