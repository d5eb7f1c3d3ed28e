package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/adminclient"
)

type nodeState string

const (
	nodeStateUp nodeState = "up"
	// nodeStateWaiting is a node that answers but is in no cluster yet.
	nodeStateWaiting     nodeState = "waiting"
	nodeStateUnreachable nodeState = "unreachable"
	// nodeStateReplaced is a node whose address is served by another.
	nodeStateReplaced nodeState = "replaced"
)

// statusReport is the JSON output of `status`.
type statusReport struct {
	Initialized        bool   `json:"initialized"`
	ClusterID          string `json:"cluster_id,omitempty"`
	NodeCount          int    `json:"node_count"`
	ReachableNodeCount int    `json:"reachable_node_count"`
	RangeCount         uint32 `json:"range_count"`
	GroupCount         uint32 `json:"group_count"`
	// UnleasedRangeCount counts the ranges whose lease no reachable node holds.
	UnleasedRangeCount uint32 `json:"unleased_range_count"`
	leaseCounts
	Nodes []nodeReport `json:"nodes"`
}

type nodeReport struct {
	NodeID  uint32    `json:"node_id"`
	Zone    string    `json:"zone"`
	Address string    `json:"address"`
	State   nodeState `json:"state"`
	Error   string    `json:"error,omitempty"`
	leaseCounts
	ReplicaCount        uint32 `json:"replica_count"`
	LeadsSystemGroup    bool   `json:"leads_system_group"`
	ResidentMemoryBytes uint64 `json:"resident_memory_bytes"`
}

// leaseCounts describes the groups that one node leases, or all nodes.
type leaseCounts struct {
	LeasedGroupCount          uint32 `json:"leased_group_count"`
	LeasedRangeCount          uint32 `json:"leased_range_count"`
	UnderReplicatedGroupCount uint32 `json:"under_replicated_group_count"`
	LockCount                 uint64 `json:"lock_count"`
	StagingRecordCount        uint64 `json:"staging_record_count"`
}

func (c *leaseCounts) addStatus(status *parakvv1.GetNodeStatusResponse) {
	c.LeasedGroupCount += status.LeasedGroupCount
	c.LeasedRangeCount += status.LeasedRangeCount
	c.UnderReplicatedGroupCount += status.UnderReplicatedGroupCount
	c.LockCount += status.LockCount
	c.StagingRecordCount += status.StagingRecordCount
}

func newStatusCommand() *cobra.Command {
	var endpoints []string
	var asJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, leases and locks of a cluster",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			pool, err := newAdminPool(command)
			if err != nil {
				return err
			}
			defer pool.Close()
			report, err := collectStatus(command.Context(), pool, endpoints)
			if err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(report)
			}
			return printStatusReport(command.OutOrStdout(), report)
		},
	}
	command.Flags().StringSliceVar(&endpoints, "endpoints", nil, "HOST:PORT addresses of any nodes, separated by commas")
	command.Flags().BoolVar(&asJSON, "json", false, "print the result as one JSON object")
	cobra.CheckErr(command.MarkFlagRequired("endpoints"))
	return command
}

// collectStatus reports every node of the cluster, or the endpoints themselves
// if none of them is in a cluster.
func collectStatus(ctx context.Context, pool *adminclient.Pool, endpoints []string) (statusReport, error) {
	cluster, describeErr := pool.DescribeCluster(ctx, endpoints)
	report := statusReport{Initialized: describeErr == nil, RangeCount: cluster.GetRangeCount(), GroupCount: cluster.GetGroupCount()}
	members := cluster.GetNodes()
	if report.Initialized {
		report.ClusterID = formatClusterID(cluster.ClusterId)
	} else {
		for _, endpoint := range endpoints {
			members = append(members, &parakvv1.NodeAddress{Address: endpoint})
		}
	}
	addresses := make([]string, len(members))
	for index, member := range members {
		addresses[index] = member.Address
	}
	for index, status := range pool.GetStatuses(ctx, addresses) {
		report.addNode(members[index], cluster.GetClusterId(), status)
	}
	if !report.Initialized && report.ReachableNodeCount == 0 {
		return report, describeErr
	}
	// A lease that moves during the queries can be counted twice.
	report.UnleasedRangeCount = report.RangeCount - min(report.LeasedRangeCount, report.RangeCount)
	slices.SortStableFunc(report.Nodes, func(a, b nodeReport) int { return cmp.Compare(a.Zone, b.Zone) })
	return report, nil
}

func (r *statusReport) addNode(member *parakvv1.NodeAddress, clusterID uint64, status adminclient.NodeStatus) {
	node := nodeReport{NodeID: member.NodeId, Zone: cmp.Or(member.Zone, status.GetZone()), Address: member.Address}
	switch {
	case status.Err != nil:
		node.State, node.Error = nodeStateUnreachable, status.Err.Error()
	case !status.Initialized:
		node.State = nodeStateWaiting
		r.ReachableNodeCount++
	case r.Initialized && (status.ClusterId != clusterID || status.NodeId != member.NodeId):
		node.State = nodeStateReplaced
	default:
		node.State = nodeStateUp
		node.ReplicaCount, node.LeadsSystemGroup, node.ResidentMemoryBytes = status.ReplicaCount, status.LeadsSystemGroup, status.ResidentMemoryBytes
		node.addStatus(status.GetNodeStatusResponse)
		r.addStatus(status.GetNodeStatusResponse)
		r.ReachableNodeCount++
	}
	r.NodeCount++
	r.Nodes = append(r.Nodes, node)
}

func printStatusReport(output io.Writer, report statusReport) error {
	table := newAlignedWriter(output)
	if report.Initialized {
		fmt.Fprintf(table, "Cluster:\t%s\n", report.ClusterID)
		fmt.Fprintf(table, "Nodes:\t%d, %d unreachable\n", report.NodeCount, report.NodeCount-report.ReachableNodeCount)
		fmt.Fprintf(table, "Ranges:\t%d, %d without a leaseholder\n", report.RangeCount, report.UnleasedRangeCount)
		fmt.Fprintf(table, "Groups:\t%d, %d under-replicated\n", report.GroupCount, report.UnderReplicatedGroupCount)
		fmt.Fprintf(table, "Locks:\t%d, and %d staging records\n", report.LockCount, report.StagingRecordCount)
	} else {
		fmt.Fprintln(table, "No endpoint is in a cluster. Create one with 'parakv init'.")
	}
	fmt.Fprintln(table, "\nZONE\tNODE\tADDRESS\tSTATE\tREPLICAS\tLEASED GROUPS\tLEASED RANGES\tLOCKS\tMEMORY")
	for _, node := range report.Nodes {
		id, usage := "-", "-\t-\t-\t-\t-"
		if node.NodeID != 0 {
			id = fmt.Sprint(node.NodeID)
		}
		if node.State == nodeStateUp {
			usage = fmt.Sprintf("%d\t%d\t%d\t%d\t%d MiB", node.ReplicaCount, node.LeasedGroupCount, node.LeasedRangeCount, node.LockCount, node.ResidentMemoryBytes>>20)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", quoteIfUnprintable(cmp.Or(node.Zone, "-")), id, quoteIfUnprintable(node.Address), node.State, usage)
	}
	return table.Flush()
}
