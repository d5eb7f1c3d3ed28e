package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
)

// upgradeTimeout ends the wait for a group that has no majority. It takes the version once it has one.
const upgradeTimeout = time.Minute

var upgradeStateDescriptions = map[parakvv1.UpgradeState]string{
	parakvv1.UpgradeState_UPGRADE_STATE_FINALIZED:  "No upgrade is in progress.",
	parakvv1.UpgradeState_UPGRADE_STATE_ROLLING:    "Some nodes run a later release, and can still return to the earlier one.",
	parakvv1.UpgradeState_UPGRADE_STATE_READY:      "All nodes run a later release, and can return to the earlier one until 'parakv upgrade finalize'.",
	parakvv1.UpgradeState_UPGRADE_STATE_FINALIZING: "A finalization has not finished. Keep the later release, and run 'parakv upgrade finalize'.",
}

func newUpgradeCommand() *cobra.Command {
	command := newCommandGroup("upgrade", "Follow and complete a rolling upgrade")
	command.AddCommand(
		newUpgradeSubcommand("status", "Show the cluster version and the release of each node", (*adminclient.Placement).GetUpgradeStatus),
		newUpgradeSubcommand("finalize", "Activate the formats of the release that all nodes run; earlier binaries then no longer start", (*adminclient.Placement).FinalizeUpgrade),
	)
	return command
}

// newUpgradeSubcommand returns a command that prints the status that call returns.
func newUpgradeSubcommand(name, summary string, call func(*adminclient.Placement, context.Context) (*parakvv1.UpgradeStatus, error)) *cobra.Command {
	var asJSON bool
	command := newPlacementSubcommand(name, func(command *cobra.Command, cluster *adminclient.Placement, _ []string) error {
		ctx, cancel := context.WithTimeoutCause(command.Context(), upgradeTimeout, fmt.Errorf("timeout=%v expired", upgradeTimeout))
		defer cancel()
		status, err := call(cluster, ctx)
		if err != nil {
			return err
		}
		if asJSON {
			return printMessageAsJSON(command.OutOrStdout(), status)
		}
		return printUpgradeStatus(command.OutOrStdout(), status)
	})
	command.Short = summary
	addJSONResultFlag(command, &asJSON)
	return command
}

func printUpgradeStatus(output io.Writer, status *parakvv1.UpgradeStatus) error {
	table := newAlignedWriter(output)
	fmt.Fprintf(table, "Cluster version %d. %s\n", status.ActiveVersion, upgradeStateDescriptions[status.State])
	printRows(table, "ID\tZONE\tADDRESS\tRELEASE\tSUPPORTS\tDATA NEEDS\tWRITES", status.Nodes, func(node *parakvv1.NodeVersions) string {
		versions := "unreachable\t-\t-\t-"
		if node.Reachable {
			versions = fmt.Sprintf("%s\t%d..%d\t%d\t%d", quoteIfUnprintable(node.Release), node.MinSupportedVersion, node.MaxSupportedVersion, node.MarkedVersion, node.WrittenVersion)
		}
		return fmt.Sprintf("%d\t%s\t%s\t%s", node.NodeId, quoteIfUnprintable(node.Zone), quoteIfUnprintable(node.Address), versions)
	})
	return table.Flush()
}
