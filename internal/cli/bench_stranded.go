package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/harness/chaos"
)

func newBenchStrandedCommand() *cobra.Command {
	config := chaos.GetDefaultStrandedReadsConfig()
	command := &cobra.Command{
		Use:   "stranded --endpoints ADDRESSES --coordinator ADDRESS --coordinator-pid PID",
		Short: "Strand transactions on a node of this machine, kill it and measure the reads of their keys",
		Example: "  parakv bench stranded --endpoints 10.0.1.1:7001 --coordinator 10.0.1.20:7001 --coordinator-pid 4242 \\\n" +
			"      --crash-time 2030-01-01T12:00:30Z",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&config.Endpoints, "endpoints", nil, "HOST:PORT addresses of nodes of an existing cluster")
	flags.StringVar(&config.Coordinator, "coordinator", "", "advertised address of a node with --enable-fault-injection")
	pid := flags.Int("coordinator-pid", 0, "process ID of that node, which gets SIGKILL")
	flags.IntVar(&config.StrandedCount, "stranded", config.StrandedCount, "fewest STAGING transactions when their coordinator is killed")
	flags.IntVar(&config.ReaderCount, "readers", config.ReaderCount, "concurrent readers of the stranded keys")
	flags.TimeVar(&config.CrashTime, "crash-time", time.Time{}, []string{time.RFC3339}, "RFC 3339 time of the kill, to align it with a concurrent load")
	asJSON := flags.Bool("json", false, "print the report as one JSON object")
	for _, name := range []string{"endpoints", "coordinator", "coordinator-pid"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}

	command.RunE = func(command *cobra.Command, _ []string) error {
		// A lower value would signal init, a process group or every process.
		if *pid <= 1 {
			return fmt.Errorf("coordinator-pid=%d must exceed 1", *pid)
		}
		if err := syscall.Kill(*pid, 0); err != nil {
			return fmt.Errorf("coordinator-pid=%d: %w", *pid, err)
		}
		config.TLSDirectory = getTLSDirectory(command)
		config.CrashCoordinator = func(context.Context) error { return syscall.Kill(*pid, syscall.SIGKILL) }
		report, err := chaos.MeasureStrandedReads(command.Context(), config)
		switch {
		case report == nil:
			return err
		case *asJSON:
			return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(report))
		default:
			return errors.Join(err, printReportFields(command.OutOrStdout(), report, nil, report.Violations))
		}
	}
	return command
}
