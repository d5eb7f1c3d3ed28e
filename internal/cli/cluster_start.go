package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

func newClusterStartCommand() *cobra.Command {
	flagOptions := localcluster.GetDefaultOptions()
	var asJSON bool
	command := newDirectoryCommand("start", "Create or reopen a local cluster, and wait until every range serves",
		func(command *cobra.Command, directory string) error {
			options, err := mergeStoredOptions(directory, flagOptions, command.Flags())
			if err != nil {
				return err
			}
			cluster, startDuration, err := startCluster(command, localcluster.Start, directory, options)
			if err != nil {
				return err
			}
			defer cluster.Close()
			return printStartedCluster(command, cluster, startDuration, asJSON)
		})
	command.Flags().AddFlagSet(newClusterFlagSet(&flagOptions))
	addJSONResultFlag(command, &asJSON)
	return command
}

// startCluster calls start with a progress display, and returns the time it took.
func startCluster(
	command *cobra.Command, start func(context.Context, string, localcluster.Options) (*localcluster.Cluster, error),
	directory string, options localcluster.Options,
) (*localcluster.Cluster, time.Duration, error) {
	progress := newProgressDisplay(command.ErrOrStderr())
	defer progress.clearProgress()
	progress.showProgress(fmt.Sprintf("starting %d nodes", options.NodeCount), 0, 0)
	startTime := time.Now()
	cluster, err := start(command.Context(), directory, options)
	return cluster, time.Since(startTime), err
}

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
