package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
)

const healthPollInterval = 200 * time.Millisecond

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health, latency, hot keys and oldest locks of a cluster",
		Args:  cobra.NoArgs,
	}
	flags := addReportFlags(command)
	window := command.Flags().Duration("window", clusterstatus.DefaultWindow, "time for which rates, latency and hot keys are measured; 0 leaves them out")
	healthTimeout := command.Flags().Duration("wait-healthy", 0, "wait up to this long until every node is up and every range has 3 current replicas; fail otherwise")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *healthTimeout < 0 {
			return fmt.Errorf("--wait-healthy=%v is negative", *healthTimeout)
		}
		pool, err := newAdminPool(command)
		if err != nil {
			return err
		}
		defer pool.Close()
		pool.SelectBackend(command.Context(), flags.endpoints)
		report, err := waitForHealthyReport(command.Context(), *healthTimeout, func() (*clusterstatus.Report, error) {
			return clusterstatus.CollectForDisplay(command.Context(), pool, flags.endpoints, *window)
		})
		if err != nil {
			return err
		}
		err = flags.printReport(command.OutOrStdout(), report, func(table io.Writer) { printStatus(table, report) })
		if err == nil && *healthTimeout > 0 && len(report.Problems) > 0 {
			return fmt.Errorf("the cluster is not healthy after --wait-healthy=%v: %s", *healthTimeout, strings.Join(report.Problems, "; "))
		}
		return err
	}
	return command
}

// waitForHealthyReport returns the first report without problems, or the last
// result once timeout has passed.
func waitForHealthyReport(ctx context.Context, timeout time.Duration, collect func() (*clusterstatus.Report, error)) (*clusterstatus.Report, error) {
	deadline := time.Now().Add(timeout)
	for {
		report, err := collect()
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if (err == nil && len(report.Problems) == 0) || !time.Now().Before(deadline) {
			return report, err
		}
		time.Sleep(healthPollInterval)
	}
}

func printStatus(table io.Writer, report *clusterstatus.Report) {
	fmt.Fprintf(table, "Health:\t%s\n", cmp.Or(strings.Join(report.Problems, "; "), "healthy"))
	for _, action := range report.Actions {
		fmt.Fprintf(table, "Action:\t%s\n", quoteIfUnprintable(action))
	}
	if report.Initialized {
		printStatusSummary(table, report)
	}
	fmt.Fprintln(table, "\nZONE\tNODE\tADDRESS\tSTATE\tREPLICAS\tLEASED GROUPS\tLEASED RANGES\tLOCKS\tMEMORY\tFREE DISK\tVERSION")
	for _, node := range report.Nodes {
		id, usage := "-", "-\t-\t-\t-\t-\t-"
		if node.NodeID != 0 {
			id = fmt.Sprint(node.NodeID)
		}
		if node.State == clusterstatus.NodeStateUp {
			usage = fmt.Sprintf("%d\t%d\t%d\t%d\t%d MiB\t%s", node.ReplicaCount, node.LeasedGroupCount, node.LeasedRangeCount, node.LockCount,
				node.ResidentMemoryBytes>>20, node.DescribeFreeDisk())
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", quoteIfUnprintable(cmp.Or(node.Zone, "-")), id, quoteIfUnprintable(node.Address), node.DescribeState(), usage,
			quoteIfUnprintable(cmp.Or(node.Version, "-")))
	}
	printRows(table, "DEGRADED GROUP\tSTATE\tRANGES\tREPLICAS ON NODES\tDOWN\tWAITS FOR", report.DegradedGroups, func(group clusterstatus.Group) string {
		name := "system"
		if group.GroupID != 0 {
			name = fmt.Sprint(group.GroupID)
		}
		return fmt.Sprintf("%s\t%s\t%d\t%s\t%s\t%s", name, group.State, group.RangeCount,
			clusterstatus.FormatNodeIDs(group.ReplicaNodeIDs), clusterstatus.FormatNodeIDs(group.DownNodeIDs), clusterstatus.FormatNodeIDs(group.AwaitedNodeIDs))
	})
	if omittedCount := report.DegradedGroupCount - len(report.DegradedGroups); omittedCount > 0 {
		fmt.Fprintf(table, "and %d more\n", omittedCount)
	}
	if report.Activity != nil {
		printRows(table, "TRANSACTIONS\tWAITERS\tNODE\tHOT KEY", report.Activity.HotKeys, func(hotKey clusterstatus.HotKey) string {
			return fmt.Sprintf("%d\t%d\t%d\t%s", hotKey.TransactionCount, hotKey.MaxWaiterCount, hotKey.NodeID, hotKey.Key)
		})
	}
	printRows(table, "LOCK AGE\tLOCKS\tWAITERS\tNODE\tFIRST KEY\tTRANSACTION ID", report.OldestLocks, func(holder clusterstatus.LockHolder) string {
		return fmt.Sprintf("%s\t%d\t%d\t%d\t%s\t%s", holder.Age, holder.LockCount, holder.WaiterCount, holder.NodeID, holder.Locks[0].Key, holder.TransactionID)
	})
}

func printStatusSummary(table io.Writer, report *clusterstatus.Report) {
	fmt.Fprintf(table, "Cluster:\t%s\n", report.ClusterID)
	if report.IsStandby {
		fmt.Fprintln(table, "Standby:\tit replays a continuous backup, and refuses clients until 'parakv promote' or the end of 'parakv restore'")
	}
	fmt.Fprintf(table, "Nodes:\t%d, %d unreachable\n", report.NodeCount, report.NodeCount-report.ReachableNodeCount)
	fmt.Fprintf(table, "Ranges:\t%d in %d groups, %d unavailable, %d under-replicated\n",
		report.RangeCount, report.GroupCount, report.UnleasedRangeCount, report.UnderReplicatedRangeCount)
	fmt.Fprintf(table, "Verification:\t%s\n", report.Verification)
	if report.HistoryHoldCount > 0 {
		fmt.Fprintf(table, "History holds:\t%d, of the last %v\n", report.HistoryHoldCount, time.Duration(report.HeldHistorySeconds)*time.Second)
	}
	fmt.Fprintf(table, "Locks:\t%d, and %d staging records\n", report.LockCount, report.StagingRecordCount)
	fmt.Fprintf(table, "Recoveries:\t%d since the nodes started: %d committed, %d aborted\n",
		report.Recoveries.CountAll(), report.Recoveries.CommittedCount, report.Recoveries.AbortedCount)
	if activity := report.Activity; activity != nil {
		fmt.Fprintf(table, "Last %g s:\t%.0f commits/s, %.0f aborts/s, %d ambiguous, %d shed, %d recoveries\n", activity.WindowSeconds,
			activity.CommittedPerSecond, activity.AbortedPerSecond, activity.AmbiguousCount, activity.ShedCount, activity.RecoveryCount)
		fmt.Fprintf(table, "Commit latency:\t%s\n", activity.DescribeLatency())
	}
}
