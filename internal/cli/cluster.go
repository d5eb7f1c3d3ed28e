package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

func newClusterCommand() *cobra.Command {
	command := newCommandGroup("cluster", "Run a cluster of local processes, and inject faults into it")
	var oneWay bool
	partition := newNodeActionCommand("partition", "Cut the selected nodes off from all other nodes",
		func(cluster *localcluster.Cluster, ctx context.Context, nodes []localcluster.Node) error {
			return cluster.Partition(ctx, nodes, oneWay)
		})
	partition.Flags().BoolVar(&oneWay, "one-way", false, "drop only what the selected nodes send")
	stop := newNodeActionCommand("stop", "Shut down the selected nodes, by default all; their data stays", (*localcluster.Cluster).Stop)
	stop.Annotations = map[string]string{selectsAllByDefault: ""}
	command.AddCommand(
		newClusterStartCommand(),
		newClusterAddCommand(),
		stop,
		newClusterStatusCommand(),
		newNodeActionCommand("kill", "End the selected nodes with SIGKILL", (*localcluster.Cluster).Kill),
		newNodeActionCommand("restart", "Start the selected nodes, after killing those that run", restartNodes),
		newNodeActionCommand("pause", "Freeze the selected nodes with SIGSTOP", (*localcluster.Cluster).Pause),
		newNodeActionCommand("resume", "Continue the selected nodes with SIGCONT", (*localcluster.Cluster).Resume),
		newNodeActionCommand("wipe", "Kill the selected nodes and delete their data", (*localcluster.Cluster).Wipe),
		partition,
		newOpenClusterCommand("heal", "Remove the partition and every other injected fault",
			func(command *cobra.Command, cluster *localcluster.Cluster) error {
				return cluster.Heal(command.Context())
			}),
		newClusterSuperviseCommand(),
	)
	return command
}

// newDirectoryCommand returns a subcommand of `cluster` that requires --directory.
func newDirectoryCommand(name, summary string, run func(command *cobra.Command, directory string) error) *cobra.Command {
	command := &cobra.Command{Use: name + " --directory D", Short: summary, Args: cobra.NoArgs}
	directory := command.Flags().String("directory", "", "directory of the cluster's state, data and logs (required)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *directory == "" {
			return errors.New(`directory="" must name the cluster's directory`)
		}
		return run(command, *directory)
	}
	return command
}

// newOpenClusterCommand returns a subcommand that acts on an existing cluster.
func newOpenClusterCommand(name, summary string, run func(*cobra.Command, *localcluster.Cluster) error) *cobra.Command {
	return newDirectoryCommand(name, summary, func(command *cobra.Command, directory string) error {
		cluster, err := localcluster.Open(directory)
		if err != nil {
			return err
		}
		return errors.Join(run(command, cluster), cluster.Close())
	})
}

// selectsAllByDefault annotates a node action that needs no selector.
const selectsAllByDefault = "selects-all-by-default"

// newNodeActionCommand returns a subcommand that applies action to the nodes
// that --node, --zone and --all select.
func newNodeActionCommand(name, summary string, action func(*localcluster.Cluster, context.Context, []localcluster.Node) error) *cobra.Command {
	var selector localcluster.Selector
	command := newOpenClusterCommand(name, summary, func(command *cobra.Command, cluster *localcluster.Cluster) error {
		if _, found := command.Annotations[selectsAllByDefault]; found && !command.Flags().Changed("node") && !command.Flags().Changed("zone") {
			selector.All = true
		}
		nodes, err := cluster.SelectNodes(selector)
		if err != nil {
			return err
		}
		progress := newProgressDisplay(command.ErrOrStderr())
		defer progress.clearProgress()
		progress.showProgress(fmt.Sprintf("%s of %d nodes", name, len(nodes)), 0, 0)
		return action(cluster, command.Context(), nodes)
	})
	command.Flags().IntSliceVar(&selector.Numbers, "node", nil, "select nodes by number, from 1")
	command.Flags().StringSliceVar(&selector.Zones, "zone", nil, "select every node of these zones")
	command.Flags().BoolVar(&selector.All, "all", false, "select every node")
	return command
}

// restartNodes also waits until every range serves, unless another node or a
// partition may prevent that.
func restartNodes(cluster *localcluster.Cluster, ctx context.Context, nodes []localcluster.Node) error {
	if err := cluster.Restart(ctx, nodes); err != nil {
		return err
	}
	statuses, err := cluster.GetStatus(ctx)
	if err != nil || slices.ContainsFunc(statuses, func(status localcluster.NodeStatus) bool {
		return (status.State != localcluster.StateRunning && status.State != localcluster.StateDecommissioned) || len(status.Faults.BlockedNodes) > 0
	}) {
		return err
	}
	return cluster.WaitUntilReady(ctx)
}

func newClusterSuperviseCommand() *cobra.Command {
	command := newDirectoryCommand(localcluster.SupervisorCommand, "Remove a temporary cluster when standard input closes",
		func(command *cobra.Command, directory string) error {
			return localcluster.RunSupervisor(directory, command.InOrStdin())
		})
	command.Hidden = true
	return command
}
