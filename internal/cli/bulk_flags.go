package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

const (
	// defaultBulkTimeout lets a long job outlast the restart of a majority.
	defaultBulkTimeout = time.Minute
	maxParallelism     = 256
	bytesPerMegabyte   = 1_000_000
)

// bulkFlags are the flags of backup, restore, import and export.
type bulkFlags struct {
	*dataFlags
	parallelism           int
	maxMegabytesPerSecond uint16
	queueDelay            time.Duration
}

func addBulkFlags(command *cobra.Command, defaultParallelism int) *bulkFlags {
	f := &bulkFlags{dataFlags: addConnectionFlags(command, defaultBulkTimeout)}
	flags := command.Flags()
	flags.IntVar(&f.parallelism, "parallelism", defaultParallelism, "spans, files or input chunks in progress; memory grows with it")
	flags.Uint16Var(&f.maxMegabytesPerSecond, "max-rate", 0, "limit in `MB/s` of keys and values (default: the cluster's spare capacity)")
	flags.DurationVar(&f.queueDelay, "queue-delay", bulk.DefaultQueueDelay, "latency that the command may add to requests; lower is slower, and spares other clients")
	return f
}

// runWithCluster connects and calls run, which shows its progress on a terminal.
func (f *bulkFlags) runWithCluster(command *cobra.Command, progress *progressDisplay, run func(context.Context, *bulk.Cluster) error) error {
	if f.parallelism < 1 || f.parallelism > maxParallelism {
		return fmt.Errorf("--parallelism=%d must be between 1 and %d", f.parallelism, maxParallelism)
	}
	if f.queueDelay <= 0 {
		return fmt.Errorf("--queue-delay=%v must be positive", f.queueDelay)
	}
	pool, err := newAdminPool(command)
	if err != nil {
		return err
	}
	defer pool.Close()
	defer progress.clearProgress()
	cluster, err := bulk.Connect(command.Context(), bulk.Config{
		Client: f.buildClientConfig(command), Pool: pool,
		Parallelism: f.parallelism, MaxBytesPerSecond: int(f.maxMegabytesPerSecond) * bytesPerMegabyte, QueueDelay: f.queueDelay,
		OnProgress: progress.showBulkProgress,
		OnWarning: func(warning error) {
			progress.clearProgress()
			command.PrintErrln("parakv: warning:", escapeUnprintable(warning.Error()))
		},
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	return run(command.Context(), cluster)
}

// printSummary prints the result of a bulk command that has succeeded, so a failed output does not change its exit code.
func printSummary(command *cobra.Command, flags *dataFlags, record any, format string, arguments ...any) {
	printer := newDataPrinter(command.OutOrStdout(), flags)
	if err := cmp.Or(printer.printRecord(record, fmt.Sprintf(format+"\n", arguments...)), printer.output.Flush()); err != nil {
		command.PrintErrln("parakv: print the summary:", err)
	}
}

func formatTotals(totals bulk.Totals) string {
	return fmt.Sprintf("%d rows (%.1f MB)", totals.RowCount, float64(totals.ByteCount)/bytesPerMegabyte)
}
