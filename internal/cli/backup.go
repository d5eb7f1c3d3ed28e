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
		Use:   "backup LOCATION",
		Short: "Write one snapshot of a running cluster to a directory or to S3",
		Long: `Write one consistent snapshot to an empty directory or s3://BUCKET/PREFIX while the
cluster serves. After an interruption, the same command finishes the same snapshot.
With --part, several processes share the work, and the last one completes the backup.`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), requireBackupLocations),
	}
	flags := addBulkFlags(command, backup.DefaultParallelism)
	flags.addJSONFlag(command)
	location := addLocationFlags(command)
	var options backup.CreateOptions
	command.Flags().Var((*timeFlag)(&options.Timestamp), "at", "take the snapshot at this commit timestamp or RFC 3339 time (default: now)")
	command.Flags().Var((*partFlag)(&options.Part), "part", "write only share I of N, beside the processes that write the others")
	command.Flags().DurationVar(&options.ResumeWindow, "resume-window", backup.DefaultResumeWindow, "how long the cluster keeps the snapshot after an interruption")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.ResumeWindow < time.Second || options.ResumeWindow > bulk.MaxHoldGracePeriod {
			return fmt.Errorf("--resume-window=%v must be between 1s and %v", options.ResumeWindow, bulk.MaxHoldGracePeriod)
		}
		store, err := location.openStore(arguments[0], flags.timeout)
		if err != nil {
			return err
		}
		var result backup.CreateResult
		if err := flags.runWithCluster(command, newProgressDisplay(command.ErrOrStderr()), func(ctx context.Context, cluster *bulk.Cluster) (err error) {
			result, err = backup.Create(ctx, cluster, store, options)
			return err
		}); err != nil {
			return fmt.Errorf("back up to location=%q: %w", arguments[0], err)
		}
		if !result.IsComplete {
			printSummary(command, flags.dataFlags, result, "Finished part %d of backup %v, which is incomplete until parts %v have finished.",
				options.Part.Number, result.BackupID, result.UnfinishedParts)
			return nil
		}
		verb := "Created"
		if result.IsResumed && options.Part.Count <= 1 {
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
		Use:   "verify LOCATION",
		Short: "Check that a backup is complete and undamaged, without a cluster",
		Args:  cobra.MatchAll(cobra.ExactArgs(1), requireBackupLocations),
	}
	flags := &dataFlags{}
	flags.addJSONFlag(command)
	location := addLocationFlags(command)
	timeout := command.Flags().Duration("timeout", defaultBulkTimeout, "limit for the retries of each request to an s3:// location")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		store, err := location.openStore(arguments[0], *timeout)
		if err != nil {
			return err
		}
		progress := newProgressDisplay(command.ErrOrStderr())
		source, err := backup.Verify(command.Context(), store, bulk.DefaultParallelism, progress.showBulkProgress)
		if progress.clearProgress(); err != nil {
			return fmt.Errorf("location=%q: %w", arguments[0], err)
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
