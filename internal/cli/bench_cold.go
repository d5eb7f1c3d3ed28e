package cli

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

// runColdWorkload is runLocalWorkload with the tables kept out of the page cache.
func runColdWorkload(command *cobra.Command, parentDirectory string, options localcluster.Options, config workload.Config) (benchResult, error) {
	if runtime.GOOS != "linux" {
		return benchResult{}, fmt.Errorf("--cold needs Linux, but os=%s", runtime.GOOS)
	}
	stopEvictions := func() error { return nil }
	result, err := runLocalWorkload(command, parentDirectory, options, func(cluster *localcluster.Cluster) workload.Config {
		stopEvictions = cluster.StartEvictingTables()
		return config
	})
	err = errors.Join(err, stopEvictions())
	if err == nil {
		result.Cold = true
	}
	return result, err
}
