package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

func newClusterAddCommand() *cobra.Command {
	var nodeCount int
	var asJSON bool
	command := newOpenClusterCommand("add", "Join more nodes to the running cluster, in zones a, b and c in turn",
		func(command *cobra.Command, cluster *localcluster.Cluster) error {
			progress := newProgressDisplay(command.ErrOrStderr())
			progress.showProgress(fmt.Sprintf("adding %d nodes", nodeCount), 0, 0)
			startTime := time.Now()
			_, err := cluster.AddNodes(command.Context(), nodeCount)
			if progress.clearProgress(); err != nil {
				return err
			}
			return printStartedCluster(command, cluster, time.Since(startTime), asJSON)
		})
	command.Flags().IntVar(&nodeCount, "nodes", 3, "number of nodes to add")
	addJSONResultFlag(command, &asJSON)
	return command
}
