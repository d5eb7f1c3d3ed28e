package cli

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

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
