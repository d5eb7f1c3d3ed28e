package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

// The demo is sized to leave two cores half idle, so that its latency is not queueing.
const (
	demoNodeCount    = 3
	demoRangeCount   = 2000
	demoAccountCount = 20_000
	demoRate         = 100
	// The load has three phases of demoPhaseSeconds: all nodes up, one node down,
	// and that node back.
	demoPhaseSeconds = 4
)

// demoEvents describes what happened in each second of the load.
type demoEvents map[int]string

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run ledger transfers on a temporary cluster, kill a node, and verify the ledger",
		Args:  cobra.NoArgs,
	}
	parentDirectory := addParentDirectoryFlag(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) error { return runDemo(command, *parentDirectory) }
	return command
}

func runDemo(command *cobra.Command, parentDirectory string) error {
	output := command.OutOrStdout()
	fmt.Fprintf(output, "Running %d transfers/s on %d local nodes in 3 zones. One node is killed under load and restarted.\n\n", demoRate, demoNodeCount)
	options := localcluster.GetDefaultOptions()
	options.NodeCount, options.RangeCount = demoNodeCount, demoRangeCount
	events := demoEvents{}
	result, err := runLocalWorkload(command, parentDirectory, options, func(cluster *localcluster.Cluster) workload.Config {
		config := workload.GetDefaultConfig()
		config.Rate, config.AccountCount = demoRate, demoAccountCount
		config.Duration = 3 * demoPhaseSeconds * time.Second
		config.DuringLoad = func(ctx context.Context, load *workload.Load) error {
			return killAndRestartNode(ctx, cluster, load, events)
		}
		return config
	})
	if err != nil {
		return err
	}
	return errors.Join(printDemoTimeline(output, result.Report, events), printBenchResult(output, result), checkViolations(result.Report))
}

// killAndRestartNode restarts the node only after the others have committed a
// whole phase of transfers without it.
func killAndRestartNode(ctx context.Context, cluster *localcluster.Cluster, load *workload.Load, events demoEvents) error {
	const timeout = 40 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	node := cluster.ListNodes()[rand.IntN(demoNodeCount)]
	for _, step := range []struct {
		description string
		action      func(context.Context, []localcluster.Node) error
	}{{"killed with SIGKILL", cluster.Kill}, {"restarted", cluster.Restart}} {
		if err := load.WaitForCommits(ctx, demoPhaseSeconds*demoRate); err != nil {
			return err
		}
		events[int(load.GetElapsedTime()/time.Second)] = fmt.Sprintf("node %d in zone %s %s", node.Number, node.Zone, step.description)
		if err := step.action(ctx, []localcluster.Node{node}); err != nil {
			return err
		}
	}
	return nil
}

func printDemoTimeline(output io.Writer, report *workload.Report, events demoEvents) error {
	table := newAlignedWriter(output)
	fmt.Fprintln(table, "SECOND\tCOMMITTED\tFAILED\tR\tTRANSFER P50\tTRANSFER P99\tEVENT")
	for index, second := range report.Timeline {
		fmt.Fprintf(table, "%d\t%d\t%d\t%.2f ms\t%.2f ms\t%.2f ms\t%s\n", index+1, second.CommittedCount, second.FailedCount+second.AmbiguousCount,
			report.ConsensusRoundTripMS, second.TransferP50MS, second.TransferP99MS, events[index])
	}
	fmt.Fprintln(table)
	return table.Flush()
}
