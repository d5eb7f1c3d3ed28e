package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Write one snapshot of a running cluster to a directory",
		Long: `Write one consistent snapshot to a new or empty directory while the cluster
serves. After an interruption, the same command finishes the same snapshot.`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), requireLocalPaths),
	}
	flags := addBulkFlags(command)
	flags.addJSONFlag(command)
	var options backup.CreateOptions
	command.Flags().DurationVar(&options.ResumeWindow, "resume-window", backup.DefaultResumeWindow, "how long the cluster keeps the snapshot after an interruption")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.ResumeWindow < time.Second || options.ResumeWindow > bulk.MaxHoldGracePeriod {
			return fmt.Errorf("--resume-window=%v must be between 1s and %v", options.ResumeWindow, bulk.MaxHoldGracePeriod)
		}
		var result backup.CreateResult
		if err := flags.runWithCluster(command, newProgressDisplay(command.ErrOrStderr()), func(ctx context.Context, cluster *bulk.Cluster) (err error) {
			result, err = backup.Create(ctx, cluster, arguments[0], options)
			return err
		}); err != nil {
			return fmt.Errorf("back up to directory=%q: %w", arguments[0], err)
		}
		verb := "Created"
		if result.IsResumed {
			verb = "Resumed and finished"
		}
		printSummary(command, flags.dataFlags, result, "%s %s.", verb, formatManifest(result.Manifest))
		return nil
	}
	command.AddCommand(newVerifyBackupCommand())
	return command
}

func newVerifyBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify DIRECTORY",
		Short: "Check that a backup is complete and undamaged, without a cluster",
		Args:  cobra.MatchAll(cobra.ExactArgs(1), requireLocalPaths),
	}
	flags := &dataFlags{}
	flags.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		progress := newProgressDisplay(command.ErrOrStderr())
		source, err := backup.Verify(command.Context(), arguments[0], bulk.DefaultParallelism, progress.showBulkProgress)
		if progress.clearProgress(); err != nil {
			return fmt.Errorf("directory=%q: %w", arguments[0], err)
		}
		printSummary(command, flags, source.Manifest, "Verified %s.", formatManifest(source.Manifest))
		return nil
	}
	return command
}

func formatManifest(manifest backup.Manifest) string {
	return fmt.Sprintf("backup %v of cluster %v as of %s: %s in %d files", manifest.BackupID, manifest.ClusterID,
		manifest.SnapshotTimestamp.ToTime().UTC().Format(time.RFC3339), formatTotals(manifest.Totals), manifest.FileCount)
}
