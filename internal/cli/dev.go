package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/inprocess"
)

const (
	defaultDevBasePort = 7400
	// maxDevBasePort leaves a port for each of the three nodes.
	maxDevBasePort = math.MaxUint16 - 2
)

func newDevCommand() *cobra.Command {
	var directory string
	var basePort int
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster for development in one process, until SIGTERM or SIGINT",
		Long: `Run a cluster for development in one process, until SIGTERM or SIGINT.

It has three nodes on loopback, with the real engine, the change feed and no TLS.`,
		Example: "  parakv dev &\n  parakv put --endpoints 127.0.0.1:7400 alice 100",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if basePort < 0 || basePort > maxDevBasePort {
				return fmt.Errorf("--base-port=%d must be between 0 and %d", basePort, maxDevBasePort)
			}
			return runDevCluster(command, directory, basePort)
		},
	}
	command.Flags().StringVar(&directory, "directory", "", "keep the data in this `directory`, and reopen it (default: delete the data at the exit)")
	command.Flags().IntVar(&basePort, "base-port", defaultDevBasePort, "first of the three consecutive ports of the nodes; 0 selects free ports")
	return command
}

func runDevCluster(command *cobra.Command, directory string, basePort int) error {
	command.Root().SetErr(&logQueue{output: command.ErrOrStderr()})
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelError}))
	options := inprocess.MakeDevelopmentOptions(nil, func(index int, config *server.Config) { config.Logger = logger.With("node_index", index) })
	options.Directory, options.BasePort = directory, basePort
	ctx := command.Context()
	// SIGHUP, as from a closed terminal, would end the process before it deletes its temporary data.
	if !signal.Ignored(syscall.SIGHUP) {
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	cluster, err := inprocess.Start(ctx, options)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "status page: http://%s/\nendpoints: %s\n", cluster.GetHTTPAddress(0), strings.Join(cluster.Endpoints, ","))
	if err == nil {
		cluster.WaitForFailure(ctx)
	}
	return errors.Join(err, cluster.Close())
}
