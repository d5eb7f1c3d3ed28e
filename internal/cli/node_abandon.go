package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/admin/abandonment"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
)

// abandonmentResult is the JSON output of `node abandon`.
type abandonmentResult struct {
	*abandonment.Plan
	IsDryRun bool `json:"is_dry_run"`
}

func newNodeAbandonCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "abandon {NODE | --zone ZONE}",
		Short: "Let restarted replicas serve without the unreachable nodes that they wait for",
		Example: `  parakv node abandon 4 --dry-run --endpoints 127.0.0.1:7401
  parakv node abandon --zone b --accept-data-loss --endpoints 127.0.0.1:7401`,
		Args: cobra.MaximumNArgs(1),
	}
	command.Long = command.Short + `.

Only those nodes can confirm that the remaining disks have every acknowledged commit. If
one does not, those commits are lost. Start the nodes instead, if their disks still exist.
An abandoned node is rejected permanently, and keeps its data.`
	flags := addReportFlags(command)
	zone := command.Flags().String("zone", "", "abandon every node of this zone that is down")
	isDryRun := command.Flags().Bool("dry-run", false, "only show the effect, and whether a remaining disk has signs of loss")
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "confirm that commits which only these nodes hold may be lost")
	acceptsUnavailableGroups := command.Flags().Bool("accept-unavailable-groups", false, "continue although a group has a second replica that is down, has lost its rows or is far behind")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if (len(arguments) == 0) == (*zone == "") {
			return errors.New("pass either a NODE or --zone")
		}
		if !*acceptsDataLoss && !*isDryRun {
			return errors.New("--accept-data-loss is required, because an abandoned node may hold the only copy of acknowledged commits; --dry-run shows the risk")
		}
		pool, err := newAdminPool(command)
		if err != nil {
			return err
		}
		defer pool.Close()
		pool.SelectBackend(command.Context(), flags.endpoints)
		report, err := clusterstatus.Collect(command.Context(), pool, flags.endpoints, 0)
		if err != nil {
			return err
		}
		nodeIDs, err := selectAbandonedNodes(report, arguments, *zone)
		if err != nil {
			return err
		}
		plan := abandonment.MakePlan(report, nodeIDs)
		if !*isDryRun {
			if risk := describeAvailabilityRisk(plan); risk != "" && !*acceptsUnavailableGroups {
				return fmt.Errorf("%s, or pass --accept-unavailable-groups", risk)
			}
			if err := plan.Execute(command.Context(), pool); err != nil {
				return err
			}
		}
		return flags.printReport(command.OutOrStdout(), abandonmentResult{plan, *isDryRun}, func(table io.Writer) { printAbandonment(table, plan, *isDryRun) })
	}
	return command
}

func selectAbandonedNodes(report *clusterstatus.Report, arguments []string, zone string) ([]uint32, error) {
	if zone != "" {
		return abandonment.SelectZone(report, zone)
	}
	nodeID, err := abandonment.SelectNode(report, arguments[0])
	return []uint32{nodeID}, err
}

// describeAvailabilityRisk returns why a group might never serve again and how to avoid that, or an empty string.
func describeAvailabilityRisk(plan *abandonment.Plan) string {
	switch {
	case plan.DependentGroupCount > 0:
		return describeDependentGroups(plan) + "; start it first"
	case plan.DamagedGroupCount > 0:
		return describeDamagedGroups(plan) + "; start it instead"
	case plan.SingleCopyGroupCount > 0:
		return fmt.Sprintf("%s; start node %s instead", describeSingleCopyGroups(plan), clusterstatus.FormatNodeIDs(plan.NodeIDs))
	}
	return ""
}

func describeSingleCopyGroups(plan *abandonment.Plan) string {
	return fmt.Sprintf("%d groups have rows on only one remaining disk, and never serve again if it has a damaged table", plan.SingleCopyGroupCount)
}

func describeDependentGroups(plan *abandonment.Plan) string {
	return fmt.Sprintf("%d groups also lack node %s, and could then regain a majority only through it",
		plan.DependentGroupCount, clusterstatus.FormatNodeIDs(plan.RequiredNodeIDs))
}

func describeDamagedGroups(plan *abandonment.Plan) string {
	return fmt.Sprintf("%d groups have a replica that lost its rows, and may never serve again without node %s",
		plan.DamagedGroupCount, clusterstatus.FormatNodeIDs(plan.NodeIDs))
}

func printAbandonment(table io.Writer, plan *abandonment.Plan, isDryRun bool) {
	nodes := clusterstatus.FormatNodeIDs(plan.NodeIDs)
	if isDryRun {
		fmt.Fprintf(table, "Dry run: nothing was changed. Abandoning node %s would resume %d groups with %d ranges.\n", nodes, plan.ResumedGroupCount, plan.ResumedRangeCount)
	} else {
		fmt.Fprintf(table, "The running replicas no longer wait for node %s, which the cluster rejects from now on.\n", nodes)
	}
	printRows(table, "REMAINING NODE\tZONE\tREPLICAS\tSIGNS OF LOSS", plan.Survivors, func(survivor abandonment.Survivor) string {
		state := "confirmed"
		if survivor.IsUnconfirmed {
			state = "unconfirmed"
		}
		return fmt.Sprintf("%d\t%s\t%s\t%s", survivor.NodeID, quoteIfUnprintable(survivor.Zone), state, quoteIfUnprintable(cmp.Or(strings.Join(survivor.LossSigns, ", "), "none")))
	})
	switch {
	case plan.DamagedGroupCount > 0:
		fmt.Fprintf(table, "\nAcknowledged commits may be lost: %s.\n", describeDamagedGroups(plan))
	case plan.SingleCopyGroupCount > 0:
		fmt.Fprintf(table, "\nAcknowledged commits may be lost: besides any sign in a log, %s.\n", describeSingleCopyGroups(plan))
	case plan.HasLossSigns:
		fmt.Fprintln(table, "\nA remaining disk shows signs of loss. Acknowledged commits may be lost, unless it is a complete copy of a stopped node.")
	default:
		fmt.Fprintln(table, "\nNo remaining disk shows signs of loss. No commit is lost, unless an unconfirmed one was restored from a volume snapshot or ignores syncs.")
	}
	fmt.Fprintln(table, "An abandonment ends every position of the change feed. Afterwards, start a new continuous backup and standby, and each consumer from a snapshot.")
	if plan.IsRecordPending {
		fmt.Fprintln(table, "The system group has yet to record the abandonment. Until 'parakv status' is healthy, start no node with v0.1.1, which would continue those positions.")
		fmt.Fprintln(table, "If a node runs an earlier release, also wait for that before you start consumers, backups and exports, because the record ends that node's timestamps.")
	}
	if err := plan.CheckReleases(); err != nil {
		fmt.Fprintf(table, "The abandonment would be refused: %v.\n", err)
	}
	if plan.DependentGroupCount > 0 {
		fmt.Fprintf(table, "Warning: %s.\n", describeDependentGroups(plan))
	}
	if plan.ResumesSystemGroup && len(plan.OtherDownNodeIDs) > 0 {
		fmt.Fprintf(table, "Repairs, joins and other directory changes then wait until node %s is started or abandoned too.\n", clusterstatus.FormatNodeIDs(plan.OtherDownNodeIDs))
	}
}
