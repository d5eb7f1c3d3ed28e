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
		Short: "Back up a running cluster to a directory or to S3, once or continuously",
		Long: `Write one consistent snapshot to an empty directory or s3://BUCKET/PREFIX while the
cluster serves. After an interruption, the same command finishes the same snapshot.
With --part, several processes share the work, and the last one completes the backup.
With --continuous, the command also stores every later commit until it is stopped,
and the same command continues after the last stored one.`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), requireBackupLocations),
	}
	flags := addBulkFlags(command, backup.DefaultParallelism)
	flags.addJSONFlag(command)
	location := addLocationFlags(command)
	var options backup.CreateOptions
	command.Flags().Var((*timeFlag)(&options.Timestamp), "at", "take the snapshot at this commit timestamp or RFC 3339 time (default: now)")
	command.Flags().Var((*partFlag)(&options.Part), "part", "write only share I of N, beside the processes that write the others")
	command.Flags().DurationVar(&options.ResumeWindow, "resume-window", backup.DefaultResumeWindow, "how long the cluster keeps the snapshot after an interruption")
	continuousBackup := addContinuousFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.ResumeWindow < time.Second || options.ResumeWindow > bulk.MaxHoldGracePeriod {
			return fmt.Errorf("--resume-window=%v must be between 1s and %v", options.ResumeWindow, bulk.MaxHoldGracePeriod)
		}
		if err := continuousBackup.validate(command); err != nil {
			return err
		}
		store, err := location.openStore(arguments[0], flags.timeout)
		if err != nil {
			return err
		}
		if continuousBackup.isEnabled {
			continuousBackup.options.Snapshot = options
			if err := continuousBackup.runContinuousBackup(command, flags, store); err != nil {
				return fmt.Errorf("back up to location=%q: %w", arguments[0], err)
			}
			return nil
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
		if !result.HasConfiguration {
			return fmt.Errorf("location=%q has all rows, but lacks the settings and expiry rules, because the system group had no majority; set them after a restore", arguments[0])
		}
		return nil
	}
	command.AddCommand(
		newBackupInspectionCommand("verify", "Check that a backup is complete and undamaged, without a cluster", verifyBackup),
		newBackupInspectionCommand("list", "Show the times that a backup can restore, from its manifest alone", listBackup),
		newBackupChangesCommand(),
	)
	return command
}

func formatManifest(manifest backup.Manifest) string {
	return fmt.Sprintf("backup %v of cluster %v as of %s: %s in %d files", manifest.BackupID, manifest.ClusterID,
		manifest.SnapshotTimestamp.ToTime().UTC().Format(time.RFC3339), formatTotals(manifest.Totals), manifest.FileCount)
}
