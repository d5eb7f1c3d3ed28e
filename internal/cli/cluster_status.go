package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/localcluster"
)

// startedCluster is the JSON output of `cluster start`.
type startedCluster struct {
	Directory    string              `json:"directory"`
	NodeCount    int                 `json:"node_count"`
	RangeCount   uint32              `json:"range_count"`
	GroupCount   uint32              `json:"group_count"`
	StartSeconds float64             `json:"start_seconds"`
	TLSDirectory string              `json:"tls_directory,omitempty"`
	Endpoints    []localcluster.Node `json:"endpoints"`
}

func printStartedCluster(command *cobra.Command, cluster *localcluster.Cluster, startDuration time.Duration, asJSON bool) error {
	description, err := cluster.Describe(command.Context())
	if err != nil {
		return err
	}
	nodes := cluster.ListMembers()
	if asJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(startedCluster{
			Directory: cluster.GetDirectory(), NodeCount: len(nodes), RangeCount: description.RangeCount,
			GroupCount: description.GroupCount, StartSeconds: startDuration.Seconds(), TLSDirectory: cluster.GetTLSDirectory(), Endpoints: nodes,
		})
	}
	table := newAlignedWriter(command.OutOrStdout())
	fmt.Fprintf(table, "%d nodes serve %d ranges in %d groups, ready after %.1f s.\n\n",
		len(nodes), description.RangeCount, description.GroupCount, startDuration.Seconds())
	fmt.Fprintln(table, "NODE\tZONE\tADDRESS\tHTTP ADDRESS")
	for _, node := range nodes {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", node.Number, node.Zone, node.Address, node.HTTPAddress)
	}
	fmt.Fprintf(table, "\nendpoints: %s\n", strings.Join(localcluster.ListAddresses(nodes), ","))
	if directory := cluster.GetTLSDirectory(); directory != "" {
		fmt.Fprintf(table, "tls-directory: %s\n", quoteIfUnprintable(directory))
	}
	return table.Flush()
}

func newAlignedWriter(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

func newClusterStatusCommand() *cobra.Command {
	var asJSON bool
	command := newOpenClusterCommand("status", "Show the process, leases and faults of each node",
		func(command *cobra.Command, cluster *localcluster.Cluster) error {
			statuses, err := cluster.GetStatus(command.Context())
			if err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"directory": cluster.GetDirectory(), "endpoints": statuses})
			}
			return printLocalStatuses(command.OutOrStdout(), statuses)
		})
	addJSONResultFlag(command, &asJSON)
	return command
}

func printLocalStatuses(output io.Writer, statuses []localcluster.NodeStatus) error {
	table := newAlignedWriter(output)
	fmt.Fprintln(table, "NODE\tZONE\tADDRESS\tSTATE\tPID\tLEASED RANGES\tLOCKS\tMEMORY\tBLOCKED NODES")
	for _, status := range statuses {
		pid, usage, blocked := "-", "-\t-\t-", "-"
		if status.PID != 0 {
			pid = fmt.Sprint(status.PID)
		}
		if report := status.Report; report != nil {
			usage = fmt.Sprintf("%d\t%d\t%d MiB", report.LeasedRangeCount, report.LockCount, report.ResidentMemoryBytes>>20)
		}
		if len(status.Faults.BlockedNodes) > 0 {
			blocked = fmt.Sprint(status.Faults.BlockedNodes)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\n", status.Number, status.Zone, status.Address, status.State, pid, usage, blocked)
	}
	return table.Flush()
}
